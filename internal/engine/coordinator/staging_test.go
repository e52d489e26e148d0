package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// startTwoShardCommit locks {0}hot and {1}cold, and commits a write of the first with secondWrite.
func startTwoShardCommit(c *Coordinator, hasQueue bool, secondWrite *pb.Write) *transaction {
	txn := beginTestTxn(c, makeBeginCall("{1}cold"))
	grantRequest(c, txn)
	txn.client.session.HandleCall(&pb.Call{Handle: 1, Operation: pb.Operation_OPERATION_LOCK_EXCLUSIVE, Keys: [][]byte{[]byte("{0}hot")}})
	c.locks.handleReply(&wire.LockReply{Wait: model.WaitID{Txn: txn.id, Request: txn.requests.nextNumber}, Token: 1, Values: []model.Value{{}}, HasQueue: hasQueue})
	txn.client.session.HandleCall(&pb.Call{
		Handle: 1, Operation: pb.Operation_OPERATION_COMMIT, TimeoutUs: testLimitMicroseconds, Writes: []*pb.Write{{Key: []byte("{0}hot")}, secondWrite},
	})
	return txn
}

func TestOnlySmallValidCommitsOfContendedRowsAreStaged(t *testing.T) {
	isStaged := func(hasQueue bool, key string, valueBytes int) bool {
		return startTwoShardCommit(newTestCoordinator(), hasQueue, &pb.Write{Key: []byte(key), Value: make([]byte, valueBytes)}).commit.isStaged
	}
	require.True(t, isStaged(true, "{1}cold", 1))
	require.False(t, isStaged(false, "{1}cold", 1))
	require.False(t, isStaged(true, "{1}unlocked", 1))
	require.False(t, isStaged(true, "{1}cold", maxStagedBytes))
}

func TestStagedCommitOutlivesItsLimit(t *testing.T) {
	c := newTestCoordinator()
	txn := startTwoShardCommit(c, true, &pb.Write{Key: []byte("{1}cold")})
	var outcomes []pb.Outcome
	txn.client.session.send = func(reply *pb.Reply) { outcomes = append(outcomes, reply.GetOutcome()) }
	advanceBy(c, testLimit+model.LimitGracePeriod+20*time.Millisecond)
	c.commits.handleReply(&wire.CommitReply{Txn: txn.id, Shard: 1, Status: wire.CommitVotedYes})
	c.commits.handleReply(&wire.CommitReply{Txn: txn.id, Shard: 0, Status: wire.CommitApplied})
	require.Equal(t, model.OutcomeCommitted, txn.lifecycle.outcome)
	require.Equal(t, []pb.Outcome{pb.Outcome_OUTCOME_UNKNOWN}, outcomes)
}

func TestReaderOfAnotherShardsStagedValueIsNotStagedBesideAQueue(t *testing.T) {
	for stagedIndex, expected := range []bool{true, false} {
		c, call := newTestCoordinator(), makeBeginCall("{0}hot")
		txn := beginTestTxn(c, call)
		for index, next := range []*pb.Call{
			{Handle: 1, Operation: pb.Operation_OPERATION_LOCK_SHARED, Keys: [][]byte{[]byte("{1}hot")}},
			{Handle: 1, Operation: pb.Operation_OPERATION_COMMIT, Writes: []*pb.Write{{Key: call.Keys[0]}}},
		} {
			reply := &wire.LockReply{Wait: model.WaitID{Txn: txn.id, Request: txn.requests.nextNumber}, Token: 1, Values: []model.Value{{}}, HasQueue: true}
			if index == stagedIndex {
				reply.Dependency = wire.MakeStagedDependency(0)
			}
			c.locks.handleReply(reply)
			txn.client.session.HandleCall(next)
		}
		require.Equal(t, expected, txn.commit.isStaged)
	}
}

func TestMemberOfAChainStagesAtTheRowThatItsSuccessorWaitsFor(t *testing.T) {
	ownKey, previousKey := []byte("{1}own"), []byte("{0}previous")
	for hasQueue, expectedKey := range map[bool][]byte{false: ownKey, true: previousKey} {
		c := newTestCoordinator()
		txn := beginTestTxn(c, makeBeginCall(string(ownKey)))
		grantRequest(c, txn)
		var contendedKey string
		txn.client.session.send = func(reply *pb.Reply) { contendedKey = string(reply.GetContendedKey()) }
		txn.client.session.HandleCall(&pb.Call{Handle: 1, Operation: pb.Operation_OPERATION_LOCK_EXCLUSIVE, Keys: [][]byte{previousKey}})
		c.admitter.handleWaiterNotice(1, &wire.WaiterNotice{Txn: txn.id, Key: wire.HashKey(ownKey)})
		c.locks.handleReply(&wire.LockReply{
			Wait: model.WaitID{Txn: txn.id, Request: txn.requests.nextNumber}, Token: 1, Values: []model.Value{{}}, Dependency: 1, HasQueue: hasQueue,
		})
		require.Equal(t, string(expectedKey), contendedKey)
		txn.client.session.HandleCall(&pb.Call{Handle: 1, Operation: pb.Operation_OPERATION_COMMIT, Writes: []*pb.Write{{Key: ownKey}, {Key: previousKey}}})
		require.Equal(t, !hasQueue, txn.commit.isStaged)
	}
}

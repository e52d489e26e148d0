package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// readerSet is a session whose transactions each hold a lock, and then need largeKey and accountKey in one call.
type readerSet struct {
	*Session
	largeValue []byte
	// rowSizes has the value sizes of the last reply to each handle.
	rowSizes map[uint64][]int
}

const largeKey, accountKey = "{0}large", "{1}account"

func startReaders(t *testing.T, readerCount int, makeCall func() *pb.Call) *readerSet {
	c, readers := newTestCoordinator(), &readerSet{largeValue: make([]byte, model.MaxValueBytes), rowSizes: map[uint64][]int{}}
	readers.Session = c.OpenSession(func(reply *pb.Reply) {
		require.Contains(t, []pb.Outcome{pb.Outcome_OUTCOME_UNSPECIFIED, pb.Outcome_OUTCOME_COMMITTED}, reply.GetOutcome(), reply.GetDetail())
		readers.rowSizes[reply.GetHandle()] = nil
		for _, row := range reply.GetRows() {
			readers.rowSizes[reply.GetHandle()] = append(readers.rowSizes[reply.GetHandle()], len(row.GetValue()))
		}
	})
	for handle := range uint64(readerCount) {
		first, second := makeBeginCall(fmt.Sprint("{1}own", handle)), makeCall()
		first.Handle, first.NoWait, second.Handle = handle, true, handle
		readers.HandleCall(first)
		txn := readers.txns.Get(handle)
		readers.grantKey(txn)
		readers.HandleCall(second)
		readers.grantKey(txn)
	}
	clear(readers.rowSizes)
	return readers
}

func (r *readerSet) confirmRoutes() {
	r.coordinator.Router.HandleLeaderInfo(2, &wire.LeaderInfo{Shard: 0, Epoch: 1})
	r.coordinator.Router.HandleLeaderInfo(3, &wire.LeaderInfo{Shard: 1, Epoch: 1})
}

// grantKey answers the pending lock request of txn, if it has one. In a round, shard 1 reports a conflict.
func (r *readerSet) grantKey(txn *transaction) {
	if txn.isTrying() {
		r.coordinator.locks.handleReply(&wire.LockReply{Wait: model.WaitID{Txn: txn.id, Request: txn.requests.nextNumber}, Shard: 1})
	}
	if txn.mayBeQueued() || txn.isTrying() {
		value := model.Value{Data: []byte("1"), Exists: true}
		if string(txn.call.getPendingKey()) == largeKey {
			value.Data = r.largeValue
		}
		r.coordinator.locks.handleReply(&wire.LockReply{Wait: model.WaitID{Txn: txn.id, Request: txn.requests.nextNumber}, Token: 1, Values: []model.Value{value}})
	}
}

// answerRequests grants one key to each transaction, or answers its commit requests.
func (r *readerSet) answerRequests() {
	c := r.coordinator
	for txn := range c.txns.listTxns {
		r.grantKey(txn)
		for _, shard := range txn.held.appendShards(nil) {
			reply := wire.CommitReply{Txn: txn.id, Shard: shard, Status: wire.CommitVotedYes}
			if shard == txn.commit.primary {
				reply.Status = wire.CommitApplied
			}
			c.commits.handleReply(&reply)
		}
	}
	r.confirmRoutes()
	c.Context.SetTime(c.Context.Now()+time.Millisecond, 1)
	c.Context.RunTimers()
}

func (r *readerSet) countStoredBytes() (byteCount int) {
	for txn := range r.coordinator.txns.listTxns {
		for _, value := range txn.call.values {
			byteCount += len(value.Data)
		}
	}
	return byteCount
}

func makeReadCall() *pb.Call {
	return &pb.Call{Operation: pb.Operation_OPERATION_LOCK_SHARED, Keys: [][]byte{[]byte(largeKey), []byte(accountKey)}}
}

func makeStepsCall(largeKind pb.StepKind) *pb.Call {
	return &pb.Call{Operation: pb.Operation_OPERATION_COMMIT_STEPS, Steps: []*pb.Step{
		{Kind: pb.StepKind_STEP_KIND_READ_FOR_UPDATE, Key: []byte(largeKey)}, {Kind: largeKind, Key: []byte(largeKey)},
		{Kind: pb.StepKind_STEP_KIND_ADD, Key: []byte(accountKey), Delta: 9},
	}}
}

func TestWaitingCallsStoreBoundedValues(t *testing.T) {
	const readerCount = 200
	for name, test := range map[string]struct {
		makeCall      func() *pb.Call
		expectedSizes []int
	}{
		"lock call":      {makeReadCall, []int{model.MaxValueBytes, 1}},
		"pipelined call": {func() *pb.Call { return makeStepsCall(pb.StepKind_STEP_KIND_READ) }, []int{model.MaxValueBytes, model.MaxValueBytes, 2}},
		"prepared ahead": {func() *pb.Call { return makeStepsCall(pb.StepKind_STEP_KIND_DELETE) }, []int{model.MaxValueBytes, 0, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			readers := startReaders(t, readerCount, test.makeCall)
			for range 10 * readerCount {
				require.LessOrEqual(t, readers.countStoredBytes(), memorybudget.ReadValues.GetBytes()+repetitionWindowBytes+model.MaxValueBytes)
				readers.answerRequests()
			}
			for handle := range uint64(readerCount) {
				require.Equal(t, test.expectedSizes, readers.rowSizes[handle])
			}
			require.Zero(t, readers.coordinator.txns.values.storedBytes)
			require.Zero(t, readers.coordinator.txns.values.repeatedBytes)
		})
	}
}

func TestPipelinedCallDoesNotCommitWhileItsReplyHasNoSpace(t *testing.T) {
	readers, isCongested := startReaders(t, 1, func() *pb.Call { return makeStepsCall(pb.StepKind_STEP_KIND_DELETE) }), true
	readers.DeferReadsWhile(func() bool { return isCongested })
	call := makeStepsCall(pb.StepKind_STEP_KIND_DELETE)
	call.Handle, call.Begin, call.NoWait, call.Steps = 1, true, true, call.Steps[:2]
	readers.HandleCall(call)
	for range 10 {
		readers.answerRequests()
	}
	require.NotContains(t, readers.rowSizes, call.Handle)
	isCongested = false
	require.False(t, readers.ResumeReads())
	readers.answerRequests()
	require.Equal(t, []int{model.MaxValueBytes, 0}, readers.rowSizes[call.Handle])
}

func TestRepeatedReadLogsEachLockOnce(t *testing.T) {
	readers, isCongested := startReaders(t, 1, makeReadCall), true
	readers.DeferReadsWhile(func() bool { return isCongested })
	readers.answerRequests()
	isCongested = false
	require.False(t, readers.ResumeReads())
	readers.answerRequests()
	readers.answerRequests()
	require.Len(t, readers.rowSizes, 1)
	var keys []string
	readers.txns.Get(0).held.grants.visitGrants(func(grant loggedGrant) { keys = append(keys, string(grant.key)) })
	require.Equal(t, []string{"{1}own0", largeKey, accountKey}, keys)
}

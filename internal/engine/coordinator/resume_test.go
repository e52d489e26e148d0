package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestInvalidResumeIsReportedAtTheNextCall(t *testing.T) {
	state, id := makeReplyStates(resumedID, 0, "{0}key")[0], resumedID.String()
	for _, test := range []struct {
		resume         *pb.Resume
		expectedDetail string
	}{
		{&pb.Resume{TxnId: "wrong", Generation: 1, State: state}, "resume.txn_id"},
		{&pb.Resume{TxnId: model.TxnID{Sequence: 1 << 63}.String(), Generation: 1, State: state}, "resume.txn_id"},
		{&pb.Resume{TxnId: id, State: state}, "resume.generation"},
		{&pb.Resume{TxnId: id, Generation: 256, State: state}, "resume.generation"},
		{&pb.Resume{TxnId: id, Generation: 1}, "resume.state"},
		{&pb.Resume{TxnId: id, Generation: 1, State: state[:len(state)-1]}, "resume.state"},
		{&pb.Resume{TxnId: id, Generation: 1, State: append(state, overflowMarker)}, "resume.state"},
	} {
		var replies []*pb.Reply
		c := newTestCoordinator()
		session := c.OpenSession(func(reply *pb.Reply) { replies = append(replies, reply.CloneVT()) })
		call := &pb.Call{Operation: pb.Operation_OPERATION_RESUME, Begin: true, Age: 1, Resume: test.resume}
		session.HandleCall(call)
		require.Empty(t, replies)
		session.HandleCall(&pb.Call{Operation: pb.Operation_OPERATION_COMMIT})
		require.Contains(t, replies[0].GetDetail(), test.expectedDetail)

		// The earlier node may have committed, so no refusal may deny that.
		call.Operation, call.Writes = pb.Operation_OPERATION_COMMIT, []*pb.Write{{Key: []byte("{0}key")}}
		session.HandleCall(call)
		require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, replies[1].GetOutcome())
		require.Zero(t, c.GetOpenCount())
	}
}

func TestResumedCommitWhoseWrittenShardHasAbortedIsNotInvalid(t *testing.T) {
	id, call := model.TxnID{Sequence: 1}, &pb.Call{Operation: pb.Operation_OPERATION_COMMIT, Begin: true, Age: 1}
	for _, key := range []string{"{0}key", "{1}key"} {
		call.Writes = append(call.Writes, &pb.Write{Key: []byte(key)})
	}
	call.Resume = &pb.Resume{TxnId: id.String(), Generation: 1, State: slices.Concat(makeReplyStates(id, 0, "{0}key", "{1}key")...)}
	var outcome pb.Outcome
	c := newTestCoordinator()
	c.OpenSession(func(reply *pb.Reply) { outcome = reply.GetOutcome() }).HandleCall(call)
	owner := c.txns.find(id).owner
	c.handleClaimReply(&wire.ClaimReply{Txn: id, Owner: owner, Shard: 0, Epoch: 1, Token: 1})
	c.handleClaimReply(&wire.ClaimReply{Txn: id, Owner: owner, Shard: 1, Epoch: 1})
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, outcome)
}

func TestResumeFromANodeWithAWrongClockIsRetryable(t *testing.T) {
	var received *pb.Reply
	newTestCoordinator().OpenSession(func(reply *pb.Reply) { received = reply.CloneVT() }).HandleCall(&pb.Call{
		Operation: pb.Operation_OPERATION_COMMIT, Begin: true, Age: 1,
		Resume: &pb.Resume{TxnId: model.TxnID{Sequence: 1 << 63}.String(), Generation: 1},
	})
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, received.GetOutcome())
	require.Equal(t, pb.Outcome_OUTCOME_LOCK_LOST, received.GetPresumedOutcome())
}

func TestOnlyTheFailureOfAnUnmovedTransactionIsCounted(t *testing.T) {
	for status, expected := range map[wire.LockStatus]model.Outcome{
		wire.LockNotOwner: model.OutcomeCanceled, wire.LockRestoring: model.OutcomeUnavailable,
	} {
		c := newTestCoordinator()
		c.locks.handleFailure(beginTestTxn(c, makeBeginCall("{0}a")), &wire.LockReply{Status: status}, nil)
		var expectedCounts [model.OutcomeCount]uint64
		expectedCounts[expected] = 1
		require.Equal(t, expectedCounts, c.txns.outcomeCounts)
	}
}

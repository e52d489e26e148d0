package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestRefusedResumeReportsTheCancelThatTheFirstShardHasRecorded(t *testing.T) {
	for status, expected := range map[wire.ClaimStatus]pb.Outcome{
		wire.ClaimCanceled: pb.Outcome_OUTCOME_CANCELED, wire.ClaimLockLost: pb.Outcome_OUTCOME_UNKNOWN,
	} {
		h := newResumeHarness()
		txn := h.startResume(makeCommitCall("{1}key"))
		h.handleClaimReply(&wire.ClaimReply{Txn: resumedID, Owner: txn.owner, Shard: 1, Epoch: 1, Status: wire.ClaimLockLost})
		require.Empty(t, h.replies)
		h.answerClaim(txn, status)
		require.Equal(t, expected, h.replies[0].GetOutcome())
	}
}

func TestIdleTimeoutIsRecordedWithoutRefusingARetry(t *testing.T) {
	c, call := newTestCoordinator(), makeBeginCall("{0}key")
	call.Resumable, call.IdleTimeoutUs = true, 1000
	txn := beginTestTxn(c, call)
	grantRequest(c, txn)
	advanceUntil(c, txn.lifecycle.hasEnded)
	require.Equal(t, model.OutcomeCanceled, txn.lifecycle.outcome)
	require.Contains(t, c.cancels.pending, wire.RevocationRequest{Txn: txn.id, AllowsRetry: true})
}

func TestRecordedCancelOutlastsASilentShardOfTheResumedCall(t *testing.T) {
	h := newResumeHarness()
	h.answerClaim(h.startResume(&pb.Call{Operation: pb.Operation_OPERATION_LOCK_SHARED, Keys: [][]byte{[]byte("{1}key")}}), wire.ClaimCanceled)
	advanceBy(h.Coordinator, h.Cluster.Timers.Unavailable)
	require.Len(t, h.replies, 1)
	require.Equal(t, pb.Outcome_OUTCOME_CANCELED, h.replies[0].GetOutcome())
}

func TestCancelIsConfirmedOnlyIfTheClientCanNameTheID(t *testing.T) {
	for name, test := range map[string]struct {
		// sequenceOffset is added to the start of the stream's range. The first call has no reserved ID if it is 0.
		sequenceOffset, renewalCount uint64
		hasSecondCall                bool
		expected                     model.Outcome
	}{
		"reserved ID":                  {sequenceOffset: 1, expected: model.OutcomeCanceled},
		"no reserved ID":               {expected: model.OutcomeUnknown},
		"expired ID":                   {sequenceOffset: 1, renewalCount: 4, expected: model.OutcomeUnknown},
		"no reserved ID, a later call": {hasSecondCall: true, expected: model.OutcomeCanceled},
	} {
		t.Run(name, func(t *testing.T) {
			c, call := newTestCoordinator(), makeBeginCall("{0}key")
			session := c.OpenSession(func(*pb.Reply) {})
			renewRange := func() uint64 {
				c.Context.ObserveTimestamp(c.Context.NextTimestamp() + model.Timestamp(2*maxReservedIDAge))
				return session.ReserveIDs().GetFirstSequence()
			}
			firstSequence := renewRange()
			session.HandleCall(&pb.Call{Handle: 2, Begin: true, Operation: pb.Operation_OPERATION_COMMIT, TxnSequence: firstSequence})
			for range test.renewalCount {
				renewRange()
			}
			if call.Resumable = true; test.sequenceOffset > 0 {
				call.TxnSequence = firstSequence + test.sequenceOffset
			}
			session.HandleCall(call)
			txn := session.txns.Get(call.GetHandle())
			advanceUntil(c, txn.lifecycle.isLocking)
			if grantRequest(c, txn); test.hasSecondCall {
				session.HandleCall(&pb.Call{Handle: 1, Operation: pb.Operation_OPERATION_LOCK_SHARED, Keys: [][]byte{[]byte("{0}other")}})
				grantRequest(c, txn)
			}
			var outcome model.Outcome
			c.CancelTxn(txn.id, func(reported model.Outcome) { outcome = reported })
			c.cancels.handleReply(&wire.RevocationReply{RevocationRequest: wire.RevocationRequest{Txn: txn.id}})
			require.Equal(t, test.expected, outcome)
		})
	}
}

func TestRollbackAnswersEachCallOnceAfterItsRevocation(t *testing.T) {
	var outcomes []pb.Outcome
	c, call := newTestCoordinator(), makeBeginCall("{0}key")
	call.Resumable = true
	txn := beginTestTxn(c, call)
	grantRequest(c, txn)
	txn.client.session.send = func(reply *pb.Reply) { outcomes = append(outcomes, reply.GetOutcome()) }
	for _, operation := range []pb.Operation{pb.Operation_OPERATION_ROLLBACK, pb.Operation_OPERATION_CANCEL, pb.Operation_OPERATION_COMMIT} {
		txn.client.session.HandleCall(&pb.Call{Handle: 1, Operation: operation})
	}
	require.Empty(t, outcomes)
	c.cancels.handleReply(&wire.RevocationReply{RevocationRequest: wire.RevocationRequest{Txn: txn.id, AllowsRetry: true}})
	require.Equal(t, []pb.Outcome{pb.Outcome_OUTCOME_ROLLED_BACK, pb.Outcome_OUTCOME_INVALID_ARGUMENT}, outcomes)
	require.Zero(t, txn.client.session.txns.Len())
}

func TestRetryNamesItsPreviousIDsOnEveryShard(t *testing.T) {
	c, call := newTestCoordinator(), makeBeginCall("{0}key")
	call.PreviousTxnIds = []string{resumedID.String()}
	txn := beginTestTxn(c, call)
	grantRequest(c, txn)
	txn.client.session.HandleCall(&pb.Call{Handle: 1, Operation: pb.Operation_OPERATION_LOCK_SHARED, Keys: [][]byte{[]byte("{1}key")}})
	require.Equal(t, []model.TxnID{resumedID}, c.locks.request.PreviousTxns)
}

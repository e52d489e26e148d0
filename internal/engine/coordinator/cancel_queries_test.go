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

func TestIdleTimeoutIsRecordedAsACancel(t *testing.T) {
	c, call := newTestCoordinator(), makeBeginCall("{0}key")
	call.Resumable, call.IdleTimeoutUs = true, 1000
	txn := beginTestTxn(c, call)
	grantRequest(c, txn)
	advanceUntil(c, txn.lifecycle.hasEnded)
	require.Equal(t, model.OutcomeCanceled, txn.lifecycle.outcome)
	require.Contains(t, c.cancels.pending, wire.RevocationRequest{Txn: txn.id})
}

func TestRecordedCancelOutlastsASilentShardOfTheResumedCall(t *testing.T) {
	h := newResumeHarness()
	h.answerClaim(h.startResume(&pb.Call{Operation: pb.Operation_OPERATION_LOCK_SHARED, Keys: [][]byte{[]byte("{1}key")}}), wire.ClaimCanceled)
	advanceBy(h.Coordinator, h.Cluster.Timers.Unavailable)
	require.Len(t, h.replies, 1)
	require.Equal(t, pb.Outcome_OUTCOME_CANCELED, h.replies[0].GetOutcome())
}

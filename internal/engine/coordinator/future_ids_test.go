package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func (h *resumeHarness) resumeFutureID() *transaction {
	id := model.TxnID{Sequence: uint64(time.Hour)}
	h.OpenSession(func(*pb.Reply) {}).HandleCall(&pb.Call{
		Operation: pb.Operation_OPERATION_RESUME, Begin: true, Age: 1,
		Resume: &pb.Resume{TxnId: id.String(), Generation: 1, State: makeReplyStates(id, 0, "{0}key")[0]},
	})
	return h.txns.find(id)
}

func TestResumeSucceedsOnANodeThatHasMissedAClockStep(t *testing.T) {
	h := newResumeHarness()
	txn := h.resumeFutureID()
	require.NotNil(t, txn)
	h.Context.ObserveTimestamp(model.Timestamp(txn.id.Sequence)) // The frame of the reply has the shard's Timestamp.
	h.handleClaimReply(&wire.ClaimReply{Txn: txn.id, Owner: txn.owner, Epoch: 1, Token: 1})
	require.True(t, txn.lifecycle.isIdle())
}

func TestResumeOfAnIDThatStaysInTheFutureFails(t *testing.T) {
	h := newResumeHarness()
	txn := h.resumeFutureID()
	advanceUntil(h.Coordinator, txn.lifecycle.hasEnded)
	require.Equal(t, model.OutcomeLockLost, txn.lifecycle.outcome)
}

package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestResumesAdvanceTheClockByABoundedTime(t *testing.T) {
	h := newResumeHarness()
	var txn *transaction
	var lockPoint model.Timestamp
	for generation := range uint32(10) {
		lockPoint = h.Context.NextTimestamp() + model.Timestamp(9*time.Second)
		state := makeReplyStates(resumedID, lockPoint, "{0}key")[0]
		h.OpenSession(func(*pb.Reply) {}).HandleCall(&pb.Call{
			Operation: pb.Operation_OPERATION_RESUME, Begin: true, Age: 1,
			Resume: &pb.Resume{TxnId: resumedID.String(), Generation: generation + 1, State: state},
		})
		txn = h.txns.find(resumedID)
		h.answerClaim(txn, wire.ClaimAccepted)
	}
	require.LessOrEqual(t, h.Context.NextTimestamp(), h.Context.GetAgreedTime()+model.Timestamp(2*loop.MaxWallClockOffset))

	advanceUntil(h.Coordinator, txn.lifecycle.isIdle)
	require.True(t, txn.lifecycle.isIdle())
	require.Greater(t, h.Context.NextTimestamp(), lockPoint)
}

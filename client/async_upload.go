package client

import (
	"context"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// sendPacedCall is sendLockingCall under the rules of Txn.paceFirstCall. A reservation costs a goroutine, so only a deadline justifies one.
func (t *AsyncTxn) sendPacedCall(call *pb.Call, routingKey string) {
	var pending *upload
	if deadline := t.state.options.DeadlineHint; t.upload == nil { // Otherwise a lost call begins again.
		pending = t.state.requestUpload(countValueBytes(call), deadline, !deadline.IsZero() && call.Operation != pb.Operation_OPERATION_COMMIT_STEPS)
	}
	if pending != nil && pending.admitted != nil {
		t.waitForUpload(pending, call.CloneVT(), routingKey)
		return
	}
	if pending != nil {
		pending.startTimeout()
		t.upload = t.state.keepReservation(pending)
	}
	t.sendLockingCall(call, routingKey)
}

// finishUpload takes the result of the last call.
func (t *AsyncTxn) finishUpload(err error) {
	t.upload.finishCall(err)
	t.upload = nil
}

func (t *AsyncTxn) chargeCommit(call *pb.Call) {
	t.upload = t.state.chargeCommit(countValueBytes(call))
}

// waitForUpload starts a goroutine, and sends the first call once pending is admitted.
func (t *AsyncTxn) waitForUpload(pending *upload, call *pb.Call, routingKey string) {
	ctx, cancel := context.WithCancel(context.Background())
	t.stopWaiting = cancel
	go func() {
		isAdmitted := pending.waitForAdmission(ctx, nil)
		t.pipeline.post(func() {
			switch {
			case ctx.Err() != nil && isAdmitted:
				pending.release()
			case ctx.Err() != nil: // Cancel has ended the call.
			case isAdmitted:
				t.stopWaitingForNode()
				t.upload = t.state.keepReservation(pending)
				t.sendLockingCall(call, routingKey)
			default:
				t.stopWaitingForNode()
				t.end(overloadError{uploadHorizon})
			}
		})
	}()
}

package client

import (
	"context"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// minPacedAsyncBytes spares the smaller calls of an AsyncTxn a mutex and two timers. Admission credits limit those.
const minPacedAsyncBytes = 16 << 10

// sendPacedCall is sendLockingCall under the rules of Txn.paceFirstCall.
func (t *AsyncTxn) sendPacedCall(call *pb.Call, routingKey string) {
	pending := t.requestUpload(call)
	switch {
	case pending == nil:
	case pending.admitted != nil:
		t.waitForUpload(pending, call.CloneVT(), routingKey)
		return
	default:
		pending.startTimeout()
		t.keepUpload(pending)
	}
	t.sendLockingCall(call, routingKey)
}

// requestUpload returns nil if call is exempt from waiting.
func (t *AsyncTxn) requestUpload(call *pb.Call) *upload {
	uploads, options := &t.state.client.uploads, &t.state.options
	if t.state.stream != nil {
		t.chargeCommit(call)
		return nil
	}
	if t.state.watchdog != nil || t.upload != nil {
		return nil
	}
	if byteCount := countValueBytes(call) + uploads.estimateReplyBytes(options.Class, options.DeadlineHint); byteCount >= minPacedAsyncBytes {
		return uploads.requestUpload(options.Class, byteCount, options.DeadlineHint)
	}
	commitBytes := uploads.getCommitBytes(options.Class)
	if commitBytes == 0 || options.DeadlineHint.IsZero() || call.Operation == pb.Operation_OPERATION_COMMIT_STEPS {
		return nil
	}
	reservation := uploads.requestUpload(options.Class, commitBytes, options.DeadlineHint)
	reservation.timeout = reservationTimeout
	return reservation
}

func (t *AsyncTxn) keepUpload(admitted *upload) {
	if admitted.timeout != reservationTimeout {
		t.upload = admitted
	} else {
		t.state.commitReservation = admitted
	}
}

// finishUpload takes the result of the last call.
func (t *AsyncTxn) finishUpload(err error) {
	if t.upload != nil {
		t.upload.finishCall(err)
		t.upload = nil
	}
}

// chargeCommit counts the values of a holder's call if they are large.
func (t *AsyncTxn) chargeCommit(call *pb.Call) {
	if byteCount := countValueBytes(call); byteCount >= minChargedCommitBytes {
		t.upload = t.state.chargeCommit(byteCount)
	}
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
				t.keepUpload(pending)
				t.sendLockingCall(call, routingKey)
			default:
				t.stopWaitingForNode()
				t.end(overloadError{uploadHorizon})
			}
		})
	}()
}

package client

import (
	"context"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

const (
	// minPacedCallBytes spares smaller first calls a mutex and two timers. Admission credits limit those.
	minPacedCallBytes = 16 << 10
	// minChargedCommitBytes may keep a commit in the client's output for so long that its node takes the client for a slow one, and admits more.
	minChargedCommitBytes = 64 << 10
	// reservationTimeout lets transactions that wait for a lock or for their program keep their rate.
	reservationTimeout = 250 * time.Millisecond
)

// requestUpload returns the use of an upload window by a call that takes locks, or nil. A first call also counts a large reply.
// If it is small, it reserves a commit like the recent large ones of its class. For an AsyncTxn, only a deadline justifies that wait's goroutine.
func (a *attempt) requestUpload(call *pb.Call) *upload {
	uploads, class, deadline, byteCount := &a.client.uploads, a.options.Class, a.options.DeadlineHint, countValueBytes(call)
	for _, key := range call.Keys {
		byteCount += len(key)
	}
	if a.stream != nil { // A holder must not wait behind new transactions.
		if isSmallLockCall := len(call.Steps) == 0 && byteCount < minChargedCommitBytes; isSmallLockCall {
			return nil
		}
		return a.chargeCommit(byteCount)
	}
	if a.watchdog != nil { // An upload window does not enforce the limit of a lock call.
		return nil
	}
	if byteCount += uploads.estimateReplyBytes(class, deadline); byteCount >= minPacedCallBytes {
		return uploads.requestUpload(class, byteCount, deadline)
	}
	if len(call.Steps) == 0 && (a.isBlocking || !deadline.IsZero()) {
		return uploads.requestReservation(class, deadline)
	}
	return nil
}

// useUpload takes the admitted result of requestUpload.
func (a *attempt) useUpload(admitted *upload) {
	if admitted == nil {
		return
	}
	if admitted.startTimeout(); admitted.isReservation {
		a.commitReservation = admitted
	} else {
		a.upload = admitted
	}
}

// waitForUpload sends the awaited call once pending is admitted.
func (a *attempt) waitForUpload(pending *upload, routingKey string) {
	a.startWait(func(ctx context.Context) error {
		if !pending.waitForAdmission(ctx) {
			return overloadError{uploadHorizon}
		}
		return nil
	}, func(err error) {
		if err != nil {
			a.end(nil, err)
			return
		}
		a.useUpload(pending)
		a.sendLockingCall(a.decodeCall(), routingKey)
	}, func(err error) {
		if err == nil {
			pending.release()
		}
	})
}

// chargeCommit replaces the reservation of a holder with the byteCount bytes of its commit. It returns nil for a small one.
func (a *attempt) chargeCommit(byteCount int) *upload {
	if byteCount < minChargedCommitBytes {
		a.client.uploads.recordSmallCommit(a.options.Class)
		return nil
	}
	defer a.releaseCommitReservation()
	return a.client.uploads.chargeCommit(a.options.Class, byteCount)
}

func (a *attempt) releaseCommitReservation() {
	if a.commitReservation != nil {
		a.commitReservation.release()
		a.commitReservation = nil
	}
}

package client

import (
	"cmp"
	"context"
	"time"
)

const (
	// minPacedCallBytes spares smaller first calls a mutex and two timers. Admission credits limit those.
	minPacedCallBytes = 16 << 10
	// minChargedCommitBytes may keep a commit in the client's output for so long that its node takes the client for a slow one, and admits more.
	minChargedCommitBytes = 64 << 10
	// reservationTimeout lets transactions that wait for a lock or for their program keep their rate.
	reservationTimeout = 250 * time.Millisecond
)

// requestUpload returns the use of an upload window by a call that takes locks and has byteCount bytes of keys and values, or nil.
// A first call also counts a large reply. If it is small and mayReserve is set, it reserves a commit like the last large one of its class.
func (t *Txn) requestUpload(byteCount int, deadline time.Time, mayReserve bool) *upload {
	uploads, class := &t.client.uploads, t.options.Class
	if t.stream != nil { // A holder must not wait behind new transactions.
		return t.chargeCommit(byteCount)
	}
	if t.watchdog != nil { // An upload window does not enforce the limit of a lock call.
		return nil
	}
	if byteCount += uploads.estimateReplyBytes(class, deadline); byteCount >= minPacedCallBytes {
		return uploads.requestUpload(class, byteCount, deadline)
	}
	if commitBytes := uploads.getCommitBytes(class); commitBytes > 0 && mayReserve {
		reservation := uploads.requestUpload(class, commitBytes, deadline)
		reservation.timeout = reservationTimeout
		return reservation
	}
	return nil
}

// keepReservation returns admitted, unless that is for the commit.
func (t *Txn) keepReservation(admitted *upload) (forCall *upload) {
	if admitted.timeout != reservationTimeout {
		return admitted
	}
	t.commitReservation = admitted
	return nil
}

// paceFirstCall runs runCall once the result of requestUpload is admitted.
func (t *Txn) paceFirstCall(ctx context.Context, byteCount int, runCall func() error) (err error) {
	t.options.setDefaultClass()
	if pending := t.requestUpload(byteCount, t.getDeadline(ctx), true); pending != nil {
		if !pending.waitForAdmission(ctx, t.getRunDone()) {
			return cmp.Or(t.getContextError(ctx), error(overloadError{uploadHorizon}))
		}
		pending = t.keepReservation(pending)
		defer func() { pending.finishCall(err) }()
	}
	return runCall()
}

func (t *Txn) getDeadline(ctx context.Context) time.Time {
	deadline := t.options.DeadlineHint
	if deadline.IsZero() {
		deadline, _ = ctx.Deadline()
	}
	return deadline
}

// runChargedCommit is runCommit, whose values count against the upload window if they are large.
func (t *Txn) runChargedCommit(ctx context.Context, rows []heldRow) (err error) {
	byteCount := 0
	for index := range rows {
		if rows[index].isWritten {
			byteCount += len(rows[index].row.Value)
		}
	}
	charged := t.chargeCommit(byteCount)
	defer func() { charged.finishCall(err) }()
	t.releaseCommitReservation()
	return t.runCommit(ctx, rows)
}

// chargeCommit replaces the reservation of a holder with the byteCount bytes of its commit. It returns nil for a small one.
func (t *Txn) chargeCommit(byteCount int) *upload {
	if byteCount < minChargedCommitBytes {
		return nil
	}
	defer t.releaseCommitReservation()
	return t.client.uploads.chargeCommit(t.options.Class, byteCount)
}

func (t *Txn) releaseCommitReservation() {
	if t.commitReservation != nil {
		t.commitReservation.release()
		t.commitReservation = nil
	}
}

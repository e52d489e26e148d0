package client

import (
	"context"
	"time"
)

const (
	// minChargedCommitBytes may keep a commit in the client's output for so long that its node takes the client for a slow one, and admits more.
	minChargedCommitBytes = 64 << 10
	// reservationTimeout lets transactions that wait for a lock or for their program keep their rate.
	reservationTimeout = 250 * time.Millisecond
)

// paceFirstCall runs runCall once the upload window of the transaction's class has room for
// its byteCount bytes of keys and values, for a large reply, and for a commit like the last large one of that class.
func (t *Txn) paceFirstCall(ctx context.Context, byteCount int, runCall func() error) error {
	if t.stream != nil { // A holder must not wait behind new transactions.
		if byteCount < minChargedCommitBytes {
			return runCall()
		}
		charged := t.chargeCommit(byteCount)
		err := runCall()
		charged.finishCall(err)
		return err
	}
	t.options.setDefaultClass()
	if t.watchdog != nil { // Only a node can enforce the limit of a lock call.
		return runCall()
	}
	uploads := &t.client.uploads
	if byteCount += uploads.estimateReplyBytes(t.options.Class, t.getDeadline(ctx)); byteCount >= minPacedBytes {
		pending := uploads.requestUpload(t.options.Class, byteCount, t.getDeadline(ctx))
		if err := t.waitForUpload(ctx, pending); err != nil {
			return err
		}
		err := runCall()
		pending.finishCall(err)
		return err
	}
	if commitBytes := uploads.getCommitBytes(t.options.Class); commitBytes > 0 {
		pending := uploads.requestUpload(t.options.Class, commitBytes, t.getDeadline(ctx))
		pending.timeout = reservationTimeout
		if err := t.waitForUpload(ctx, pending); err != nil {
			return err
		}
		t.commitReservation = pending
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

func (t *Txn) waitForUpload(ctx context.Context, pending *upload) error {
	if pending.waitForAdmission(ctx, t.getRunDone()) {
		return nil
	}
	if err := t.getContextError(ctx); err != nil {
		return err
	}
	return overloadError{uploadHorizon}
}

// runChargedCommit is runCommit, whose values count against the upload window if they are large.
func (t *Txn) runChargedCommit(ctx context.Context, rows []heldRow) (err error) {
	byteCount := 0
	for index := range rows {
		if rows[index].isWritten {
			byteCount += len(rows[index].row.Value)
		}
	}
	if byteCount >= minChargedCommitBytes {
		charged := t.chargeCommit(byteCount)
		defer func() { charged.finishCall(err) }()
	}
	t.releaseCommitReservation()
	return t.runCommit(ctx, rows)
}

// chargeCommit replaces the reservation of a holder with the byteCount bytes of its commit.
func (t *Txn) chargeCommit(byteCount int) *upload {
	defer t.releaseCommitReservation()
	return t.client.uploads.chargeCommit(t.options.Class, byteCount)
}

func (t *Txn) releaseCommitReservation() {
	if t.commitReservation != nil {
		t.commitReservation.release()
		t.commitReservation = nil
	}
}

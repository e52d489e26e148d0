package client

import (
	"context"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

const (
	// minChargedCommitBytes may keep a commit in the client's output for so long that its node takes the client for a slow one, and admits more.
	minChargedCommitBytes = 64 << 10
	// minAsyncPacedBytes spares the smaller calls of an AsyncTxn a mutex and two timers. The node's quotas limit those.
	minAsyncPacedBytes = 16 << 10
	// reservationTimeout lets transactions that wait for a lock or for their program keep their rate.
	reservationTimeout = 250 * time.Millisecond
)

// paceFirstCall runs runCall once the upload window of the transaction's class has room for
// its byteCount bytes of keys and values, and for a commit like the last large one of that class.
func (t *Txn) paceFirstCall(ctx context.Context, byteCount int, runCall func() error) error {
	if t.stream != nil { // A holder must not wait behind new transactions.
		return runCall()
	}
	t.options.setDefaultClass()
	if t.watchdog != nil { // Only a node can enforce the limit of a lock call.
		return runCall()
	}
	uploads := &t.client.uploads
	if byteCount >= minPacedBytes {
		pending := uploads.requestUpload(t.options.Class, byteCount)
		if err := t.waitForUpload(ctx, pending); err != nil {
			return err
		}
		err := runCall()
		pending.finishCall(err)
		return err
	}
	if commitBytes := uploads.getCommitBytes(t.options.Class); commitBytes > 0 {
		pending := uploads.requestUpload(t.options.Class, commitBytes)
		pending.timeout = reservationTimeout
		if err := t.waitForUpload(ctx, pending); err != nil {
			return err
		}
		t.commitReservation = pending
	}
	return runCall()
}

func (t *Txn) waitForUpload(ctx context.Context, pending *upload) error {
	deadline := t.options.DeadlineHint
	if deadline.IsZero() {
		deadline, _ = ctx.Deadline()
	}
	if pending.waitForAdmission(ctx, t.getRunDone(), deadline) {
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
		charged := t.client.uploads.chargeCommit(t.options.Class, byteCount)
		defer func() { charged.finishCall(err) }()
	}
	t.releaseCommitReservation()
	return t.runCommit(ctx, rows)
}

// tryUpload reports whether call may be sent now. Otherwise it sends a copy once the upload window has room, or ends the transaction.
func (t *AsyncTxn) tryUpload(call *pb.Call, routingKey string) bool {
	byteCount := countValueBytes(call)
	if t.state.stream != nil || t.state.watchdog != nil || t.upload != nil || byteCount < minAsyncPacedBytes {
		return true
	}
	pending, deadline := t.state.client.uploads.requestUpload(t.state.options.Class, byteCount), t.state.options.DeadlineHint
	if pending.admitted == nil {
		t.upload = pending
		return pending.waitForAdmission(context.Background(), nil, deadline)
	}
	ctx, cancel := context.WithCancel(context.Background())
	call, t.stopWaiting = call.CloneVT(), cancel
	go func() {
		isAdmitted := pending.waitForAdmission(ctx, nil, deadline)
		t.pipeline.post(func() {
			switch isEnded := ctx.Err() != nil; {
			case isEnded && isAdmitted:
				pending.release()
			case isEnded:
			case isAdmitted:
				t.stopWaitingForNode()
				t.upload = pending
				t.sendLockingCall(call, routingKey)
			default:
				t.stopWaitingForNode()
				t.end(overloadError{uploadHorizon})
			}
		})
	}()
	return false
}

func (t *Txn) releaseCommitReservation() {
	if t.commitReservation != nil {
		t.commitReservation.release()
		t.commitReservation = nil
	}
}

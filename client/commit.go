package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/failover"
)

// Commit applies the buffered writes atomically and releases the locks. Values that
// the transaction read are guaranteed to be consistent only if Commit returns nil.
//
// If the reply is lost, Commit looks up the outcome through any node. If that does
// not succeed before ctx ends or Options.OutcomeTimeout passes, it returns an
// *UnknownOutcomeError. After any other error nothing was committed by this call.
func (t *Txn) Commit(ctx context.Context) error { return t.commitRows(ctx, t.held.rows) }

// ValidateAndRollback discards the writes and releases the locks. It returns nil if no lock had
// been lost, so that the values read were consistent. Call it before reporting an error that
// depends on those values.
func (t *Txn) ValidateAndRollback(ctx context.Context) error { return t.commitRows(ctx, nil) }

// commitRows ends the transaction with a commit of those rows that it has written.
func (t *Txn) commitRows(ctx context.Context, rows []heldRow) error {
	if err := t.checkOpen(ctx); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.stream != nil {
		if err := t.runChargedCommit(ctx, rows); err != nil {
			return t.end(err)
		}
	}
	_ = t.end(ErrTxnDone)
	return nil
}

// Rollback discards the writes and releases the locks, even if ctx has ended. It
// does nothing if the transaction has ended. It cannot fail: if the node is
// unreachable, the locks end with the session.
func (t *Txn) Rollback(ctx context.Context) {
	if t.err != nil {
		return
	}
	if t.runContext != nil {
		_ = t.ValidateAndRollback(ctx) // RunTransaction reads the result from t.err.
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.resume.Disable()
	t.hasUnconfirmedRollback = t.stream != nil
	if t.stream != nil && t.sendRequest(ctx, newRequest(pb.Operation_OPERATION_ROLLBACK)) == nil {
		reply := t.waitForFinish(ctx)
		t.recordRollbackReply(reply)
		reply.ReturnToVTPool()
	}
	_ = t.end(ErrTxnDone)
}

func (t *Txn) newCommitRequest(ctx context.Context, rows []heldRow) (request *request, firstWriteKey string) {
	request = newRequest(pb.Operation_OPERATION_COMMIT)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		request.call.TimeoutUs = encodeTimeout(max(time.Until(deadline), 1))
	}
	for index := range rows {
		if held := &rows[index]; held.isWritten {
			firstWriteKey = request.addCommitWrite(held.key, held.row, firstWriteKey, t.contendedKey)
		}
	}
	return request, firstWriteKey
}

func (t *Txn) runCommit(ctx context.Context, rows []heldRow) error {
	request, firstWriteKey := t.newCommitRequest(ctx, rows)
	if err := t.sendRequest(ctx, request); err != nil {
		return err
	}
	reply := t.waitForFinish(ctx)
	for reply == nil {
		if request, _ = t.newCommitRequest(ctx, rows); !t.resumeWith(ctx, request) {
			break
		}
		reply = t.waitForFinish(ctx)
	}
	defer reply.ReturnToVTPool()
	switch {
	case reply.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED:
		return nil
	case failover.NeedsLookup(reply, firstWriteKey):
		err := t.resolveCommit(ctx, t.stream, firstWriteKey)
		if errors.Is(err, ErrLockLost) {
			return cmp.Or(t.getContextError(ctx), err)
		}
		return err
	default:
		return cmp.Or(t.getContextError(ctx), t.makeCommitError(reply))
	}
}

// makeCommitError converts the reply, or its loss, to a commit that has written nothing.
func (t *Txn) makeCommitError(reply *pb.Reply) error {
	switch {
	case reply == nil:
		return t.stream.connection.makeLossError(ErrUnavailable)
	case reply.Outcome == pb.Outcome_OUTCOME_UNKNOWN:
		return ErrUnavailable
	default:
		t.recordOutcomeReply(reply)
		return makeReplyError(reply)
	}
}

// waitForFinish returns the reply to a commit or rollback, or nil if it is lost or late.
// The grace period keeps most deadlines from causing an unknown outcome.
func (t *Txn) waitForFinish(ctx context.Context) *pb.Reply {
	if reply, isInterrupted := t.waitForReply(ctx.Done(), t.getRunDone()); !isInterrupted {
		return reply
	}
	return t.waitForLateReply(ctx)
}

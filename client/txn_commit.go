package client

import (
	"cmp"
	"context"
	"errors"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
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
	_, err := t.runCall(ctx, func() { t.attempt.startCommit(t.newCommitRequest(rows)) })
	return err
}

func (t *Txn) newCommitRequest(rows []heldRow) *request {
	request := newRequest(pb.Operation_OPERATION_COMMIT)
	for index := range rows {
		if held := &rows[index]; held.isWritten {
			request.addWrite(held.key, held.row, t.attempt.contendedKey)
		}
	}
	return request
}

// Rollback discards the writes and releases the locks, even if ctx has ended. It
// does nothing if the transaction has ended. It cannot fail: if the node is
// unreachable, the locks end with the session.
func (t *Txn) Rollback(ctx context.Context) {
	switch {
	case t.attempt.err != nil:
	case t.runContext != nil:
		_ = t.ValidateAndRollback(ctx) // RunTransaction reads the result from Err.
	default:
		t.discardAttempt(ctx)
	}
}

func (t *Txn) discardAttempt(ctx context.Context) { _, _ = t.runCall(ctx, t.attempt.startRollback) }

// RunSteps runs steps as one transaction, in one round trip. It retries like RunTransaction. See Txn.CommitSteps.
func (c *Client) RunSteps(ctx context.Context, options TxnOptions, steps ...Step) (rows []Row, err error) {
	err = c.RunTransaction(ctx, options, func(txn *Txn) (err error) {
		rows, err = txn.CommitSteps(ctx, steps)
		return err
	})
	return rows, err
}

// CommitSteps locks the rows of steps, runs the steps and commits, all in one round trip. It returns each
// step's row after that step, without the value of a Put, an Expect or an Increment. If a step fails, the error is
// a *ConditionError. Other errors are those of a lock call and of Commit, and ErrRowsLost.
// If its node fails before the commit, the call continues on another node.
//
// Rows are locked in the order of their first steps. Write the busiest row in the last step: it is then locked for
// microseconds. In another step it is locked for a round trip, once the Client has seen that it is contended.
func (t *Txn) CommitSteps(ctx context.Context, steps []Step, options ...LockOption) (rows []Row, err error) {
	if err := cmp.Or(
		t.checkOpen(ctx), t.attempt.options.validate(), mergeLockOptions(options).checkBlocking(), checkSteps(steps), checkStepTotals(steps, &t.held, t.lockCount, t.writeBytes),
	); err != nil {
		return nil, err
	}
	for index := range steps {
		if steps[index].getLockMode() == Exclusive {
			t.held.markUpgrades([]string{steps[index].Key})
			t.markPrefixUpgrades(steps[index].Key)
		}
	}
	t.attempt.options.setDefaultClass()
	rows, err = t.runCall(ctx, func() { t.attempt.startSteps(t.newCommitRequest(t.held.rows), steps, mergeLockOptions(options)) })
	t.hasCommittedSteps = err == nil || errors.Is(err, ErrRowsLost)
	return rows, err
}

package client

import (
	"context"
	"errors"
)

// runAttempt runs body and ends the transaction. It returns an error or continues
// a panic of body only if that cannot be the result of inconsistent reads.
func (t *Txn) runAttempt(ctx context.Context, body func(*Txn) error) (err error) {
	t.runContext = ctx
	hasReturned := false
	defer func() {
		if hasReturned {
			return
		}
		t.attempt.hasPanicked = true
		t.Rollback(ctx)
		// A panic that is not recovered keeps its stack trace.
		if t.shouldRetry() && recover() != nil {
			err = t.Err()
		}
	}()
	err = body(t)
	hasReturned = true
	switch {
	case t.hasCommittedSteps:
		return err
	case err == nil:
		return t.Commit(ctx)
	case t.Err() == nil && t.lockCount == 0:
		t.discardAttempt(ctx)
		return err
	default:
		t.Rollback(ctx)
		return t.chooseError(ctx, err)
	}
}

// chooseError returns bodyErr, or the error that ended the transaction before its reads were validated.
func (t *Txn) chooseError(ctx context.Context, bodyErr error) error {
	isValidated := t.isValidated()
	reportsFailure := errors.Is(bodyErr, t.Err()) || errors.Is(bodyErr, ctx.Err()) && !errors.Is(t.Err(), ErrOutcomeUnknown)
	// One durable row is consistent in itself, and a conflict is as valid a result as a row.
	followsConflict := isConflict(t.Err()) && t.lockCount <= 1 && !t.attempt.isProvisional
	if isValidated || reportsFailure || followsConflict {
		return bodyErr
	}
	return t.Err()
}

func (t *Txn) isValidated() bool {
	return errors.Is(t.Err(), ErrTxnDone) || errors.Is(t.Err(), ErrConditionFailed)
}

// releaseWhenRunEnds cancels the transaction when the context of RunTransaction ends, even if body is blocked. It must follow each grant.
func (t *Txn) releaseWhenRunEnds() {
	if t.stopRelease == nil && t.getRunDone() != nil {
		t.stopRelease = context.AfterFunc(t.runContext, func() {
			t.runCallback(func() { t.attempt.cancel(makeContextError(t.runContext), cancelConfirmationTimeout) })
		})
	}
}

// getRunDone returns the Done channel of the context of RunTransaction, or nil.
func (t *Txn) getRunDone() <-chan struct{} {
	if t.runContext == nil {
		return nil
	}
	return t.runContext.Done()
}

// getContextError returns nil until ctx, the context of a call, or that of RunTransaction has ended.
func (t *Txn) getContextError(ctx context.Context) error {
	switch {
	case ctx.Err() != nil:
		return makeContextError(ctx)
	case t.runContext != nil && t.runContext.Err() != nil:
		return makeContextError(t.runContext)
	default:
		return nil
	}
}

// collectUpgradedKeys returns t.exclusiveKeys, and the keys that this attempt upgraded or tried to.
func (t *Txn) collectUpgradedKeys() map[string]bool {
	keys := t.exclusiveKeys
	for index := range t.held.rows {
		if held := &t.held.rows[index]; held.isUpgradeRequested {
			if keys == nil {
				keys = map[string]bool{}
			}
			keys[held.key] = true
		}
	}
	return keys
}

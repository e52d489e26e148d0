package client

import (
	"cmp"
	"context"
	"errors"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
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
		t.hasPanicked = true
		t.Rollback(ctx)
		// A panic that is not recovered keeps its stack trace.
		if t.shouldRetry() && recover() != nil {
			err = t.err
		}
	}()
	err = body(t)
	hasReturned = true
	switch {
	case t.hasCommittedSteps:
		return err
	case err == nil:
		return t.Commit(ctx)
	case t.err == nil && t.lockCount == 0:
		_ = t.end(ErrTxnDone)
		return err
	default:
		t.Rollback(ctx)
		return t.chooseError(ctx, err)
	}
}

// chooseError returns bodyErr, or the error that ended the transaction before its reads were validated.
func (t *Txn) chooseError(ctx context.Context, bodyErr error) error {
	isValidated := t.isValidated()
	reportsFailure := errors.Is(bodyErr, t.err) || errors.Is(bodyErr, ctx.Err()) && !errors.Is(t.err, ErrOutcomeUnknown)
	// One durable row is consistent in itself, and a conflict is as valid a result as a row.
	followsConflict := isConflict(t.err) && t.lockCount <= 1 && !t.isProvisional
	if isValidated || reportsFailure || followsConflict {
		return bodyErr
	}
	return t.err
}

func (t *Txn) isValidated() bool {
	return errors.Is(t.err, ErrTxnDone) || errors.Is(t.err, ErrConditionFailed)
}

// releaseWhenRunEnds cancels the transaction when the context of RunTransaction
// ends, even if body is blocked. The transaction must be bound to a stream.
func (t *Txn) releaseWhenRunEnds() {
	if t.getRunDone() != nil {
		stream, handle := t.stream, t.handle
		t.stopRelease = context.AfterFunc(t.runContext, func() { stream.sendCancel(handle) })
	}
}

// waitForRoutes is pool.waitForRoutes, but also ends with the context of RunTransaction.
func (t *Txn) waitForRoutes(ctx context.Context, accept func(*routes) bool) error {
	if accept(t.client.pool.routes.Load()) {
		return nil
	}
	waitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	if t.runContext != nil {
		defer context.AfterFunc(t.runContext, cancel)()
	}
	if err := t.client.pool.waitForRoutes(waitContext, accept); err != nil {
		return cmp.Or(t.getContextError(ctx), err)
	}
	return nil
}

// mayFollowCancel reports whether a cancel can cause outcome. A call that the cancel has overtaken is invalid,
// and one that its abandonment or lookup has overtaken has lost its locks. A cancel that no shard confirms ends as UNAVAILABLE.
func mayFollowCancel(outcome pb.Outcome) bool {
	return outcome == pb.Outcome_OUTCOME_CANCELED || outcome == pb.Outcome_OUTCOME_INVALID_ARGUMENT || outcome == pb.Outcome_OUTCOME_LOCK_LOST ||
		outcome == pb.Outcome_OUTCOME_UNAVAILABLE
}

// explainRefusal returns the error of the ended context if reply may be the effect of releaseWhenRunEnds.
func (t *Txn) explainRefusal(ctx context.Context, reply *pb.Reply) error {
	if !mayFollowCancel(reply.GetOutcome()) {
		return nil
	}
	return t.getContextError(ctx)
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

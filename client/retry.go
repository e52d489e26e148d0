package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	defaultMaxAttempts = 20
	// First retry delays. A conflict ends within a transaction's duration; a fault takes longer.
	conflictBackoff = time.Millisecond
	faultBackoff    = 20 * time.Millisecond
	maxBackoff      = time.Second
	// maxRetryAfter bounds a node's hint, which assumes that a stalled holder never finishes.
	maxRetryAfter = 5 * time.Second
)

// RunTransaction runs body in a transaction and commits it if body returns nil.
// body must not call Commit, but may end with CommitSteps. When ctx ends, the locks are released at once.
//
// If body fails or panics, its writes are discarded and its reads are validated. If
// a lock was lost, the reads may be inconsistent, so ErrLockLost replaces the error
// or panic. Likewise, the error of a failed call replaces one that does not wrap it.
//
// After an error for which IsRetryable is true, it runs body again with the same
// age, after a randomized exponential backoff, up to TxnOptions.MaxAttempts times in
// all. So body must have no effects outside the transaction. The caller's own lock
// limits are retried only with TxnOptions.RetryLockLimits, and a commit whose outcome
// is unknown never is. After a deadlock, reads lock in exclusive mode the keys that
// an earlier attempt upgraded.
//
// All calls on a client share a retry budget, which attempts that the cluster serves
// refill. A retry that exceeds it waits longer, and uses no attempt. Retries
// after a deadlock, and the first after a fault, are exempt.
func (c *Client) RunTransaction(ctx context.Context, options TxnOptions, body func(*Txn) error) error {
	schedule := retrySchedule{budget: c.retryBudget, attempt: 1, maxAttempts: cmp.Or(options.MaxAttempts, defaultMaxAttempts)}
	var exclusiveKeys map[string]bool
	options.AcceptProvisional = true
	previous := c.failedAttempts.takeAttempts(options.Age)
	var txn *Txn
	defer func() { c.failedAttempts.addAttempts(txn.Age(), txn.attempt.previous) }() // The caller may retry with that age, also after a panic.
	for {
		txn = c.newTxn(options, previous)
		txn.exclusiveKeys, txn.attempt.isRetriedByClient = exclusiveKeys, true
		err := txn.runAttempt(ctx, body)
		options.Age, previous = txn.Age(), txn.attempt.previous
		if txn.isValidated() {
			c.retryBudget.CreditServedAttempt(schedule.isCharged)
			return err
		}
		if !txn.shouldRetry() {
			return err
		}
		if isRetried, waitErr := schedule.waitForRetry(ctx, c.pool.ctx.Done(), txn.Err()); !isRetried {
			return cmp.Or(waitErr, err)
		}
		if errors.Is(txn.Err(), ErrDeadlock) {
			exclusiveKeys = txn.collectUpgradedKeys()
		}
	}
}

func (t *Txn) shouldRetry() bool {
	return IsRetryable(t.Err()) && (t.attempt.options.RetryLockLimits || !t.attempt.hasReachedLockLimit)
}

// retrySchedule decides when one call of RunTransaction makes its next attempt.
type retrySchedule struct {
	budget               *RetryBudget
	attempt, maxAttempts int
	backoffCount         int
	hasRetriedFault      bool
	// isCharged means that the budget paid for the current attempt.
	isCharged bool
}

// waitForRetry waits until the attempt that ended with cause may be retried, or none remains. It returns ErrClosed once closed is ready.
func (s *retrySchedule) waitForRetry(ctx context.Context, closed <-chan struct{}, cause error) (isRetried bool, err error) {
	// One failed node ends many transactions at once, and each victim lets another transaction
	// proceed. Neither is a sign of overload.
	isExempt := errors.Is(cause, ErrDeadlock) || isFault(cause) && !s.hasRetriedFault
	s.isCharged, s.hasRetriedFault = !isExempt, s.hasRetriedFault || isFault(cause)
	if s.attempt >= s.maxAttempts {
		return false, nil
	}
	s.attempt++
	// Spreading the retries over the whole hint keeps the backlog from running empty before they arrive.
	hint := rand.N(min(GetRetryAfter(cause), maxRetryAfter) + 1)
	for ; ; hint = 0 {
		s.backoffCount++
		if err := sleep(ctx, closed, max(hint, drawBackoff(chooseBackoff(cause), s.backoffCount))); err != nil {
			return false, err
		}
		if isExempt || s.budget.ChargeRetry() {
			return true, nil
		}
	}
}

func chooseBackoff(err error) time.Duration {
	if outcome := model.Outcome(GetOutcome(err)); outcome == model.OutcomeUnavailable || outcome == model.OutcomeOverloaded {
		return faultBackoff
	}
	return conflictBackoff
}

// drawBackoff returns 50 to 100% of firstDelay, doubled for each attempt after the first.
func drawBackoff(firstDelay time.Duration, attempt int) time.Duration {
	const maxDoublings = 16
	delay := min(firstDelay<<min(attempt-1, maxDoublings), maxBackoff)
	return delay/2 + rand.N(delay/2)
}

func waitForBackoff(ctx context.Context, firstDelay time.Duration, attempt int) error {
	return sleep(ctx, nil, drawBackoff(firstDelay, attempt))
}

func sleep(ctx context.Context, closed <-chan struct{}, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return makeContextError(ctx)
	case <-closed:
		return ErrClosed
	}
}

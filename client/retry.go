package client

import (
	"cmp"
	"context"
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
)

// RunTransaction runs body in a transaction and commits it if body returns nil.
// If body fails or panics, the transaction is rolled back. body must not call Commit.
//
// After an error for which IsRetryable is true, it runs body again with the same
// age, after a randomized exponential backoff, up to TxnOptions.MaxAttempts times in
// all. So body must have no effects outside the transaction. A commit whose outcome
// is unknown is never run again.
func (c *Client) RunTransaction(ctx context.Context, options TxnOptions, body func(*Txn) error) error {
	maxAttempts := cmp.Or(options.MaxAttempts, defaultMaxAttempts)
	for attempt := 1; ; attempt++ {
		txn := c.Begin(options)
		err := txn.runAttempt(ctx, body)
		if !IsRetryable(err) || !IsRetryable(txn.err) || attempt >= maxAttempts {
			return err
		}
		if err := waitForBackoff(ctx, chooseBackoff(err), attempt); err != nil {
			return err
		}
		options.Age = txn.Age()
	}
}

func (t *Txn) runAttempt(ctx context.Context, body func(*Txn) error) error {
	defer t.Rollback(ctx)
	if err := body(t); err != nil {
		return err
	}
	return t.Commit(ctx)
}

func chooseBackoff(err error) time.Duration {
	if outcome := model.Outcome(GetOutcome(err)); outcome == model.OutcomeUnavailable || outcome == model.OutcomeOverloaded {
		return faultBackoff
	}
	return conflictBackoff
}

// waitForBackoff sleeps for 50 to 100% of firstDelay, doubled for each attempt after the first.
func waitForBackoff(ctx context.Context, firstDelay time.Duration, attempt int) error {
	const maxDoublings = 16
	delay := min(firstDelay<<min(attempt-1, maxDoublings), maxBackoff)
	select {
	case <-time.After(delay/2 + rand.N(delay/2)):
		return nil
	case <-ctx.Done():
		return makeCanceledError(ctx)
	}
}

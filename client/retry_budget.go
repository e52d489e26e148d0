package client

import (
	"sync/atomic"

	"golang.org/x/time/rate"
)

const (
	// A client may always retry at minRetriesPerSecond, and maxRetryBurst times at once.
	minRetriesPerSecond = 10
	maxRetryBurst       = 100

	// Further retries cost credits. A retry that is served earns more than it cost,
	// so a backlog of retries drains exponentially once the cluster has recovered.
	creditsPerRetry         = 10
	creditsPerServedAttempt = 1
	creditsPerServedRetry   = 2 * creditsPerRetry
	maxCredits              = maxRetryBurst * creditsPerRetry
)

// RetryBudget limits a client's retries in proportion to the attempts that the
// cluster serves, so that they cannot multiply the load on a cluster that serves few.
// RunTransaction applies it. It is safe for concurrent use.
type RetryBudget struct {
	minimum *rate.Limiter
	credits atomic.Int64
}

func newRetryBudget() *RetryBudget {
	return &RetryBudget{minimum: rate.NewLimiter(minRetriesPerSecond, maxRetryBurst)}
}

func (b *RetryBudget) addCredits(credits int64) {
	if b.credits.Load() < maxCredits {
		b.credits.Add(credits)
	}
}

// RetryBudget returns the budget for retry loops around Begin or an AsyncTxn.
func (c *Client) RetryBudget() *RetryBudget { return c.retryBudget }

// CreditServedAttempt records an attempt that the cluster served. isCharged means that ChargeRetry allowed it.
func (b *RetryBudget) CreditServedAttempt(isCharged bool) {
	if isCharged {
		b.addCredits(creditsPerServedRetry)
	} else {
		b.addCredits(creditsPerServedAttempt)
	}
}

// ChargeRetry reports whether the budget allows one more retry. Otherwise the caller backs off again.
func (b *RetryBudget) ChargeRetry() bool {
	if b.credits.Add(-creditsPerRetry) >= 0 {
		return true
	}
	b.credits.Add(creditsPerRetry)
	return b.minimum.Allow()
}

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

// retryBudget limits a client's retries in proportion to the attempts that the
// cluster serves, so that they cannot multiply the load on a cluster that serves few.
type retryBudget struct {
	minimum *rate.Limiter
	credits atomic.Int64
}

func newRetryBudget() *retryBudget {
	return &retryBudget{minimum: rate.NewLimiter(minRetriesPerSecond, maxRetryBurst)}
}

func (b *retryBudget) addCredits(credits int64) {
	if b.credits.Load() < maxCredits {
		b.credits.Add(credits)
	}
}

// chargeRetry reports whether the budget allows one more retry.
func (b *retryBudget) chargeRetry() bool {
	if b.credits.Add(-creditsPerRetry) >= 0 {
		return true
	}
	b.credits.Add(creditsPerRetry)
	return b.minimum.Allow()
}

package bench

import (
	"math/rand/v2"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Delays before a second attempt. They double with each further attempt.
const (
	conflictBackoff     = time.Millisecond
	faultBackoff        = 50 * time.Millisecond
	maxBackoff          = time.Second
	maxBackoffDoublings = 10

	// An overload lasts as long as its backlog, which is longer than a failover.
	overloadBackoff    = 500 * time.Millisecond
	maxOverloadBackoff = 4 * time.Second
)

// scheduleRetry follows an attempt that has ended with a retryable code.
func (e *execution) scheduleRetry() {
	if e.transaction.RetryExclusive && e.record.Outcome == model.OutcomeDeadlock {
		e.strengthenUpgradedLocks()
	}
	e.runAfter(drawBackoff(e.record.Outcome, e.countUsedAttempts()), e.startRetry)
}

func (e *execution) countUsedAttempts() int { return len(e.attempts) + e.skippedRetryCount }

// startRetry skips a retry after a refusal if it exceeds the client's budget. The last
// attempt always runs, because the transaction's result is that of an attempt.
func (e *execution) startRetry() {
	cluster, hasBudget := e.loop.target.(clusterTarget)
	isLast := e.isAbandoned || e.loop.isInterrupted || e.countUsedAttempts()+1 >= e.transaction.MaxAttempts
	e.isRetryCharged = hasBudget && e.record.Outcome == model.OutcomeOverloaded && e.handleFinalRead == nil && !isLast
	if e.isRetryCharged && !cluster.client.RetryBudget().ChargeRetry() {
		e.skippedRetryCount++
		e.scheduleRetry()
		return
	}
	e.startAttempt(e.txn.Age())
}

func (e *execution) creditRetryBudget() {
	if cluster, hasBudget := e.loop.target.(clusterTarget); hasBudget && !isFaultOutcome(e.record.Outcome) {
		cluster.client.RetryBudget().CreditServedAttempt(e.isRetryCharged)
	}
}

// strengthenUpgradedLocks gives each shared lock step the mode of the attempt's last request for its row.
func (e *execution) strengthenUpgradedLocks() {
	for index := range e.transaction.Steps {
		if step := &e.transaction.Steps[index]; step.Mode == model.Shared {
			if last := e.record.findLock(step.Key); last != nil {
				step.Mode = step.Mode.Combine(last.Mode)
			}
		}
	}
}

func drawBackoff(outcome model.Outcome, attemptCount int) time.Duration {
	delay, maxDelay := conflictBackoff, maxBackoff
	if outcome == model.OutcomeOverloaded {
		delay, maxDelay = overloadBackoff, maxOverloadBackoff
	} else if isFaultOutcome(outcome) {
		delay = faultBackoff
	}
	delay = min(delay<<min(attemptCount-1, maxBackoffDoublings), maxDelay)
	return delay/2 + rand.N(delay/2)
}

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

	// A refusal costs a saturated node packets too. The load generator has no retry budget, so it waits longer instead.
	overloadBackoff    = 500 * time.Millisecond
	maxOverloadBackoff = 4 * time.Second
)

// scheduleRetry follows an attempt that has ended with a retryable code.
func (e *execution) scheduleRetry() {
	if e.transaction.RetryExclusive && e.record.Outcome == model.OutcomeDeadlock {
		e.strengthenUpgradedLocks()
	}
	e.runAfter(drawBackoff(e.record.Outcome, len(e.attempts)), func() { e.startAttempt(e.txn.Age()) })
}

// strengthenUpgradedLocks gives each shared lock step the mode of the attempt's last request for its row.
func (e *execution) strengthenUpgradedLocks() {
	for index := range e.transaction.Steps {
		if step := &e.transaction.Steps[index]; step.Mode == model.Shared {
			if last := e.record.findLock(step.Key); last != nil {
				step.Mode = last.Mode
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

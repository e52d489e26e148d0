package model

import "time"

// LimitGracePeriod is how long a coordinator still waits for a silent shard after the caller's limit has passed.
// A long round trip extends it. It affects no safety: only the shard confirms the end of a wait that may be in a cycle.
const LimitGracePeriod = 260 * time.Millisecond

// Outcome says how a call or a transaction ended. The numbers are those of the public API.
type Outcome uint8

// Outcome codes. OutcomeOpen means that the call succeeded and the transaction continues.
const (
	OutcomeOpen Outcome = iota
	OutcomeCommitted
	OutcomeRolledBack
	OutcomeDeadlock
	OutcomeLockTimeout
	OutcomeLockNotAvailable
	OutcomeCanceled
	OutcomeUnavailable
	OutcomeLockLost
	OutcomeOverloaded
	OutcomeUnknown
	OutcomeInvalidArgument
	OutcomeConditionFailed

	// OutcomeCount is the number of outcome codes.
	OutcomeCount
)

var outcomeNames = [OutcomeCount]string{
	"OPEN", "COMMITTED", "ROLLED_BACK", "DEADLOCK", "LOCK_TIMEOUT", "LOCK_NOT_AVAILABLE",
	"CANCELED", "UNAVAILABLE", "LOCK_LOST", "OVERLOADED", "OUTCOME_UNKNOWN", "INVALID_ARGUMENT", "CONDITION_FAILED",
}

// String returns the code as results files, logs and metrics spell it.
func (o Outcome) String() string {
	if o >= OutcomeCount {
		return "UNDEFINED"
	}
	return outcomeNames[o]
}

// IdleTimeoutDetail begins the detail of an OutcomeCanceled that the idle timeout has caused. The timeout follows it.
const IdleTimeoutDetail = "the transaction made no call within its idle timeout of "

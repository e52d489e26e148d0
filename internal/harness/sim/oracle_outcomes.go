package sim

import (
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// checkOutcome checks P8 and P9: the client's own request, a deadlock or a fault must explain the outcome.
func (a *attempt) checkOutcome() {
	v := a.locks.victims[a.Txn]
	a.countOutcome(v != nil)
	switch a.Outcome {
	case model.OutcomeDeadlock:
		if v == nil {
			a.reportViolation(verify.P8, "%s ended as DEADLOCK, but no shard aborted it", a.Txn)
		} else if !v.evidence.isDurable() || v.certificate.String() != a.CertificateID {
			a.reportViolation(verify.P2, "%s received certificate %s, which names no durable abort record",
				a.Txn, a.CertificateID)
		}
	case model.OutcomeUnavailable, model.OutcomeLockLost:
		if !a.isEndedByLookup() && !a.isEndedByFailedCancel() && a.plan.mode != ModeUnreliable &&
			!a.newFaultScope(a.beginTime-config.MaxBreakTime).affectsAttempt(a) {
			a.reportViolation(verify.P9, "%s ended as %s without a fault", a.Txn, a.Outcome)
		}
	default:
		if !a.isOutcomeRequested() {
			a.reportViolation(verify.P9, "%s ended as %s, which its client did not request", a.Txn, a.Outcome)
		} else if v != nil && a.Outcome != model.OutcomeCanceled {
			a.reportViolation(verify.P8, "victim %s ended as %s", a.Txn, a.Outcome)
		}
	}
}

func (a *attempt) isOutcomeRequested() bool {
	switch last := &a.Locks[len(a.Locks)-1]; a.Outcome {
	case model.OutcomeCommitted:
		return a.Finish == history.FinishCommit
	case model.OutcomeConditionFailed:
		return a.pipeline.absentKey != "" || len(a.Increments) > 0
	case model.OutcomeRolledBack:
		return a.Finish == history.FinishRollback
	case model.OutcomeCanceled:
		return a.isCanceled || a.operatorCancelCount > 0
	case model.OutcomeLockNotAvailable:
		return !last.Granted && last.NoWait
	case model.OutcomeLockTimeout:
		return !last.Granted && last.Timeout > 0 &&
			float64(a.EndTime-last.StartTime)*(1+config.MaxClockDrift) >= float64(last.Timeout)
	case model.OutcomeInvalidArgument:
		return a.mayExceedReadLimit()
	case model.OutcomeOverloaded:
		return !a.Locks[0].Granted && a.rows.lastGrants[a.Txn] == 0
	default:
		return false
	}
}

package sim

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify"
)

// checkNoWaitConflict checks the holder that a LOCK_NOT_AVAILABLE reply names. Unless a fault
// silenced the holder's coordinator, its client must not have known its outcome before the call.
func (a *attempt) checkNoWaitConflict(holder model.TxnID) {
	endTime, hasEnded := a.attemptEndTimes[holder]
	scope := a.newFaultScope(a.beginTime - config.MaxBreakTime)
	switch {
	case holder == model.TxnID{}:
		a.reportViolation(verify.P9, "the no-wait conflict of %s names no holder", a.Txn)
	case !hasEnded || a.plan.mode == ModeUnreliable || scope.affectsAttempt(a) || scope.affectsTxn(holder):
	case endTime < a.Locks[len(a.Locks)-1].StartTime:
		hasFailedResume := slices.ContainsFunc(a.rows.ended, func(other *attempt) bool { // as in TestNoWaitCallWaitsForAFailedResumeThatTheFirstNodeHasMissed
			return other.Txn == holder && other.resume.GetGeneration() > 0 && other.Outcome != model.OutcomeCommitted
		})
		a.reportClassifiedViolation(verify.P9, hasFailedResume, "the no-wait call of %s conflicted with %s, which had ended before the call", a.Txn, holder)
	}
}

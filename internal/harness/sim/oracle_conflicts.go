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
		isKnownIssue := slices.ContainsFunc(a.rows.ended, func(other *attempt) bool {
			return other.Txn == holder && other.hasUnreportedFailedResume()
		})
		a.reportClassifiedViolation(verify.P9, isKnownIssue, "the no-wait call of %s conflicted with %s, which had ended before the call", a.Txn, holder)
	}
}

// hasUnreportedFailedResume reports whether the attempt failed after a resume that differed from its call, or of which
// a fault may have kept its first node from learning, as in TestNoWaitCallWaitsForAFailedResumeThatTheFirstNodeHasMissed.
func (a *attempt) hasUnreportedFailedResume() bool {
	if a.resume.GetGeneration() == 0 || a.Outcome == model.OutcomeCommitted {
		return false
	}
	scope := a.newFaultScope(a.beginTime - config.MaxBreakTime)
	return a.resume.hasMismatch || scope.isGlobal || scope.faultyNodes[a.coordinatorNode.id]
}

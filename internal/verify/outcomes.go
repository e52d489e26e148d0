package verify

import (
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
)

func newOutcomeViolation(promise Promise, attempt *history.Attempt, format string, arguments ...any) *finding {
	return newViolation(promise, []model.TxnID{attempt.Txn}, "%s (label %q) ended as %s at %d us, but %s",
		attempt.Txn, attempt.Label, attempt.Outcome, attempt.EndTime, fmt.Sprintf(format, arguments...))
}

// checkOutcome checks P8 and P9: the client, a deadlock or a fault must explain how attempt ended.
func (v *verifier) checkOutcome(attempt *history.Attempt, file *historyFile) *finding {
	isFailure := attempt.Outcome != model.OutcomeCommitted && attempt.Outcome != model.OutcomeUnknown
	if isFailure && v.clients.isLoggedAsCommitted(attempt.Txn) {
		return newOutcomeViolation(P5, attempt, "a shard committed it")
	}
	victim := v.victims[attempt.Txn]
	switch attempt.Outcome {
	case model.OutcomeDeadlock:
		return v.checkDeadlockOutcome(attempt, victim)
	case model.OutcomeUnavailable, model.OutcomeLockLost, model.OutcomeUnknown:
		if attempt.Outcome == model.OutcomeUnavailable && slices.ContainsFunc(attempt.Locks, isOverdue) {
			return nil
		}
		return v.checkFaultOutcome(attempt, file)
	case model.OutcomeCanceled: // a canceled call returns before it can learn that it is a victim
		if !slices.ContainsFunc(attempt.Locks, func(call history.LockCall) bool { return call.Canceled }) &&
			!v.survey.canceledTxns[attempt.Txn] {
			return newOutcomeViolation(P9, attempt, "neither the client nor an operator canceled it")
		}
		return nil
	}
	switch {
	case victim == nil:
		return checkRequestedOutcome(attempt)
	case attempt.Outcome == model.OutcomeCommitted:
		return newOutcomeViolation(P5, attempt, "it is the victim of deadlock %s", victim.getCertificateID())
	default:
		return newOutcomeViolation(P8, attempt, "it is the victim of deadlock %s", victim.getCertificateID())
	}
}

func checkRequestedOutcome(attempt *history.Attempt) *finding {
	hasCall := func(matches func(history.LockCall) bool) bool { return slices.ContainsFunc(attempt.Locks, matches) }
	switch outcome := attempt.Outcome; {
	case outcome == model.OutcomeCommitted && attempt.Finish != history.FinishCommit:
		return newOutcomeViolation(P8, attempt, "the client did not call commit")
	case outcome == model.OutcomeRolledBack && attempt.Finish != history.FinishRollback:
		return newOutcomeViolation(P9, attempt, "the client did not call rollback")
	case outcome == model.OutcomeOverloaded && hasCall(func(call history.LockCall) bool { return call.Granted }):
		return newOutcomeViolation(P9, attempt, "it had already been granted a lock")
	case outcome == model.OutcomeLockNotAvailable &&
		!hasCall(func(call history.LockCall) bool { return !call.Granted && call.NoWait }):
		return newOutcomeViolation(P8, attempt, "its last call was not a no-wait request")
	case outcome == model.OutcomeLockTimeout && !hasCall(hasTimedOut):
		return newOutcomeViolation(P9, attempt, "no timeout that the client set had passed")
	case outcome == model.OutcomeOpen || outcome >= model.OutcomeCount:
		return newOutcomeViolation(P8, attempt, "code %d does not end a transaction", outcome)
	}
	return nil
}

func hasTimedOut(call history.LockCall) bool { return call.Timeout > 0 && hasFailedAfter(call, call.Timeout) }

// isOverdue reports whether call had no answer within the client's own limit and the grace period.
// The limit then ends it as UNAVAILABLE, because a slow node cannot be told from a paused one.
func isOverdue(call history.LockCall) bool {
	grace := model.LimitGracePeriod.Microseconds()
	return call.NoWait && hasFailedAfter(call, grace) || call.Timeout > 0 && hasFailedAfter(call, call.Timeout+grace)
}

func hasFailedAfter(call history.LockCall, microseconds int64) bool {
	return !call.Granted && float64(call.EndTime-call.StartTime+1) >= float64(microseconds)*(1-config.MaxClockDrift)
}

func (v *verifier) checkFaultOutcome(attempt *history.Attempt, file *historyFile) *finding {
	var members scope
	members.addCoordinator(attempt.Txn)
	for index := range attempt.Locks {
		members.addShard(model.FindShard(attempt.Locks[index].Key, file.header.ShardCount))
	}
	period := interval{
		attempt.StartTime*microsecond + file.clock.shift - recoveryMargin, attempt.EndTime*microsecond + file.clock.shift,
	}
	isHostUncertain := file.clock.uncertainty > 0
	// A node that stops closes its client connections before its log.
	isDisconnected := attempt.Outcome != model.OutcomeLockLost && v.faults.isStopping(members.nodes[0], period.end)
	if !isHostUncertain && (isDisconnected || v.faults.isAffected(members, period)) {
		return nil
	}
	// A node whose log is missing may have crashed, and so may all nodes at the end of unclosed logs.
	mayLackEvidence := v.survey.hasLoss(model.Timestamp(max(0, period.start)), model.Timestamp(period.end)) ||
		v.survey.hasClockConflict && len(v.survey.losses) > 0 ||
		!v.hasFaultSchedule && v.report.TornTails.Streams > 0 && period.end > v.survey.end.time+v.clockTolerance
	return newOutcomeViolation(P9, attempt, "no fault affected its coordinator, node %d, or its shards %v",
		members.nodes[0], members.shards[:min(len(members.shards), maxListedShards)]).
		markUnverifiedIf(mayLackEvidence).markClockUncertainIf(isHostUncertain || v.survey.hasUncertainClock(period))
}

const maxListedShards = 16

func (v *verifier) checkDeadlockOutcome(attempt *history.Attempt, victim *victim) *finding {
	switch {
	case victim == nil:
		id, err := model.ParseCertificateID(attempt.CertificateID)
		return newOutcomeViolation(P8, attempt, "no shard recorded its abort").markUnverifiedIf(err == nil &&
			v.survey.mayLackRecords(id.DecidedAt))
	case attempt.CertificateID != victim.getCertificateID().String():
		return newOutcomeViolation(P2, attempt, "the error names certificate %q, and the abort record %s",
			attempt.CertificateID, victim.getCertificateID())
	case hashMembers(attempt.Cycle) != victim.cycleHash:
		return newOutcomeViolation(P2, attempt, "the cycle in the error differs from that of the abort record")
	case victim.certificateHash == 0 && !victim.mayLackCertifyRecord():
		return newOutcomeViolation(P2, attempt, "no replica applied certificate %s", attempt.CertificateID).
			markUnverifiedIf(v.survey.hasLoss(victim.decided.timestamp, maxTimestamp))
	case victim.certificateHash == 0:
		v.lostCertificateCount.Add(1)
	}
	return nil
}

// mayLackCertifyRecord reports whether the resolver's log is torn soon after the abort. Certify records are not synced.
func (v *victim) mayLackCertifyRecord() bool {
	resolver := v.decided.stream.process
	return !resolver.isClosed && resolver.lastTime-v.decided.time < recoveryMargin
}

package verify

import (
	"slices"
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/lockreplay"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
	"github.com/edgechase/edgechase/internal/verify/survey"
)

// outcomeChecker compares the outcomes in the histories with the logs. It is safe for concurrent use.
type outcomeChecker struct {
	survey   *survey.Survey
	replay   *lockreplay.Replay
	findings *findings.Collection
	survival []report.FaultSurvival
	// lostCertificateCount becomes TornTails.Certificates.
	lostCertificateCount atomic.Int64
}

func (c *outcomeChecker) checkAttempt(file *source.HistoryFile, attempt *history.Attempt) {
	countSurvival(c.survival, attempt, c.survey.Clocks.GetHostClock(file).Shift/steady.Microsecond)
	if f := c.checkOutcome(attempt, file); f != nil {
		c.findings.AddAt(steady.ConvertToTimestamp(c.getLifetime(attempt, file).End), f)
	}
}

func newOutcomeViolation(promise Promise, attempt *history.Attempt, format string, arguments ...any) *findings.Finding {
	f := findings.NewViolation(promise, []model.TxnID{attempt.Txn}, "%s (label %q) ended as %s at %d us, but "+format,
		append([]any{attempt.Txn, attempt.Label, attempt.Outcome, attempt.EndTime}, arguments...)...)
	f.Symptom = "ended as " + attempt.Outcome.String()
	return f
}

// checkOutcome checks P8 and P9: the client, a deadlock or a fault must explain how attempt ended.
func (c *outcomeChecker) checkOutcome(attempt *history.Attempt, file *source.HistoryFile) *findings.Finding {
	if hashes := attempt.Request.ResultHashes; len(hashes) > 0 && slices.Min(hashes) != slices.Max(hashes) {
		return newOutcomeViolation(P5, attempt, "a repetition of request %q got another result", attempt.Request.Key)
	}
	isFailure := attempt.Outcome != model.OutcomeCommitted && attempt.Outcome != model.OutcomeUnknown
	if isFailure && c.survey.Clients.IsLoggedAsCommitted(attempt.Txn) {
		return newOutcomeViolation(P5, attempt, "a shard committed it")
	}
	if c.survey.ConfirmedCancels[attempt.Txn] && (attempt.Outcome == model.OutcomeCommitted || c.survey.Clients.IsLoggedAsCommitted(attempt.Txn)) {
		return newOutcomeViolation(P5, attempt, "it committed although an operator's cancel succeeded")
	}
	isResumed := attempt.ResumeNode != 0 || c.survey.IsResumed(attempt.Txn)
	if attempt.Outcome == model.OutcomeLockLost && isResumed && c.survey.CanceledTxns[attempt.Txn] && !c.survey.ConfirmedCancels[attempt.Txn] {
		return nil // The resume overtook a cancel, which released locks and then failed.
	}
	victim := c.replay.FindVictim(attempt.Txn)
	switch attempt.Outcome {
	case model.OutcomeDeadlock:
		return c.checkDeadlockOutcome(attempt, victim)
	case model.OutcomeUnavailable, model.OutcomeLockLost, model.OutcomeUnknown:
		return c.checkFaultOutcome(attempt, file)
	case model.OutcomeCanceled: // a canceled call returns before it can learn that it is a victim
		if !slices.ContainsFunc(attempt.Locks, func(call history.LockCall) bool { return call.Canceled }) &&
			!c.survey.CanceledTxns[attempt.Txn] {
			return newOutcomeViolation(P9, attempt, "neither the client nor an operator canceled it")
		}
		return nil
	}
	switch {
	case attempt.Outcome == model.OutcomeOverloaded && c.isRefusedAfterFirstLock(attempt, file.Header.ShardCount):
		return newOutcomeViolation(P9, attempt, "the first shard of its call had granted it a lock")
	case victim == nil:
		return checkRequestedOutcome(attempt)
	case attempt.Outcome == model.OutcomeCommitted:
		return newOutcomeViolation(P5, attempt, "it is the victim of deadlock %s", victim.GetCertificateID())
	default:
		return newOutcomeViolation(P8, attempt, "it is the victim of deadlock %s", victim.GetCertificateID())
	}
}

// isRefusedAfterFirstLock finds grants that the client did not see. A call locks in its given order or in that of the
// shards, and may try later shards in advance. Those grants do not count, because it never waits with them.
func (c *outcomeChecker) isRefusedAfterFirstLock(attempt *history.Attempt, shardCount int) bool {
	var shards []model.ShardID
	for index := range attempt.Locks {
		shards = append(shards, model.FindShard(attempt.Locks[index].Key, shardCount))
	}
	return len(shards) > 0 && c.replay.WasRefusedAsHolder(attempt.Txn, shards[0]) && c.replay.WasRefusedAsHolder(attempt.Txn, slices.Min(shards))
}

func checkRequestedOutcome(attempt *history.Attempt) *findings.Finding {
	hasCall := func(matches func(history.LockCall) bool) bool { return slices.ContainsFunc(attempt.Locks, matches) }
	switch outcome := attempt.Outcome; {
	case outcome == model.OutcomeCommitted && attempt.Finish != history.FinishCommit:
		return newOutcomeViolation(P8, attempt, "the client did not call commit")
	case outcome == model.OutcomeConditionFailed && !attempt.IsPipelined:
		return newOutcomeViolation(P8, attempt, "the client sent no condition")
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

func hasTimedOut(call history.LockCall) bool {
	return !call.Granted && call.Timeout > 0 && float64(call.EndTime-call.StartTime+1) >= float64(call.Timeout)*(1-config.MaxClockDrift)
}

// getLifetime returns the start and the end of attempt on the reference clock.
func (c *outcomeChecker) getLifetime(attempt *history.Attempt, file *source.HistoryFile) steady.Interval {
	shift := c.survey.Clocks.GetHostClock(file).Shift
	return steady.Interval{Start: attempt.StartTime*steady.Microsecond + shift, End: attempt.EndTime*steady.Microsecond + shift}
}

func (c *outcomeChecker) checkFaultOutcome(attempt *history.Attempt, file *source.HistoryFile) *findings.Finding {
	var members survey.Scope
	members.AddCoordinator(attempt.Txn)
	if attempt.ResumeNode != 0 {
		members.Nodes = append(members.Nodes, attempt.ResumeNode)
	}
	c.survey.AddLostWriters(&members, attempt.Txn)
	for index := range attempt.Locks {
		members.AddShard(model.FindShard(attempt.Locks[index].Key, file.Header.ShardCount))
	}
	period := c.getLifetime(attempt, file)
	period.Start -= survey.RecoveryMargin
	isHostUncertain := c.survey.Clocks.GetHostClock(file).Uncertainty > 0
	// A node that stops closes its client connections before its log.
	isDisconnected := attempt.Outcome != model.OutcomeLockLost && c.survey.Faults.IsStopping(members.Nodes[0], period.End)
	if !isHostUncertain && (isDisconnected || c.survey.Faults.IsAffected(members, period)) {
		return nil
	}
	f := newOutcomeViolation(P9, attempt, "no fault affected its coordinator, node %d, or its shards %v",
		members.Nodes[0], members.Shards[:min(len(members.Shards), maxListedShards)])
	if isHostUncertain {
		return f.MarkClockUncertainIf(true)
	}
	return c.survey.DowngradeIfFaultIsPossible(f, period)
}

const maxListedShards = 16

func (c *outcomeChecker) checkDeadlockOutcome(attempt *history.Attempt, victim *lockreplay.Victim) *findings.Finding {
	switch {
	case victim == nil:
		id, err := model.ParseCertificateID(attempt.CertificateID)
		return newOutcomeViolation(P8, attempt, "no shard recorded its abort").MarkUnverifiedIf(err == nil &&
			c.survey.MayLackRecords(id.DecidedAt))
	case attempt.CertificateID != victim.GetCertificateID().String():
		return newOutcomeViolation(P2, attempt, "the error names certificate %q, and the abort record %s",
			attempt.CertificateID, victim.GetCertificateID())
	case !victim.HasCycle(attempt.Cycle, attempt.OmittedMemberCount):
		return newOutcomeViolation(P2, attempt, "the cycle in the error differs from that of the abort record")
	case victim.CertificateHash == 0 && !mayLackCertifyRecord(victim.Decided):
		return newOutcomeViolation(P2, attempt, "no replica applied certificate %s", attempt.CertificateID).
			MarkUnverifiedIf(c.survey.HasLoss(victim.Decided.Timestamp, steady.MaxTimestamp))
	case victim.CertificateHash == 0:
		c.lostCertificateCount.Add(1)
	}
	return nil
}

// mayLackCertifyRecord reports whether the resolver's log is torn soon after the abort. Certify records are not synced.
func mayLackCertifyRecord(decided source.Instant) bool {
	resolver := decided.Stream.Process
	return !resolver.IsClosed && resolver.LastTime-decided.Time < survey.RecoveryMargin
}

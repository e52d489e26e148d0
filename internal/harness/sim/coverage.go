package sim

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// Counter names an event or a race that the simulation must reach.
type Counter string

// Coverage counts how often each Counter was reached.
type Coverage map[Counter]uint64

var declaredCounters []Counter

func declareCounter(name Counter) Counter {
	declaredCounters = append(declaredCounters, name)
	return name
}

var (
	counterAborts                = declareCounter("abort: all")
	counterTracedAborts          = declareCounter("abort: cycle of more than 8 members")
	counterUpgradeAborts         = declareCounter("abort: victim is an upgrader")
	counterMultiShardAborts      = declareCounter("abort: victim holds locks on several shards")
	counterAbortsDuringFaults    = declareCounter("abort: during a fault")
	counterStoppedLeaderAborts   = declareCounter("abort: an edge's leader has crashed or is paused")
	counterCanceledVictims       = declareCounter("abort: raced with the victim's cancel")
	counterUnreportedVictims     = declareCounter("abort: a fault hid it from the client")
	counterDeferredWithdrawals   = declareCounter("pin: deferred a cancel or timeout")
	counterDeferredCloses        = declareCounter("pin: deferred the close of a table")
	counterExpiredPins           = declareCounter("pin: expired")
	counterFencedCommits         = declareCounter("fence: its transaction committed")
	counterRecoveredFences       = declareCounter("failover: fence restored")
	counterRecoveredPrepares     = declareCounter("failover: prepared transaction restored")
	counterDeposedLeaderRecords  = declareCounter("failover: old leader ran after the new epoch opened")
	counterReclaimedLocks        = declareCounter("failover: lock reclaimed")
	counterEarlyReleases         = declareCounter("early release: all")
	counterLostReads             = declareCounter("early release: a write was read and then lost")
	counterLostStagedReads       = declareCounter("early release: a staged commit was read and then aborted")
	counterPreparedVictims       = declareCounter("pipeline: a prepared transaction was a victim")
	counterLookedUpPipelines     = declareCounter("pipeline: a lookup found the commit")
	counterRepeatedPipelines     = declareCounter("pipeline: a lost call began again")
	counterNamedPrimaries        = declareCounter("pipeline: the client named the primary")
	counterDelegatedCommits      = declareCounter("pipeline: the primary staged a commit with its last grant")
	counterDeletes               = declareCounter("write: delete committed")
	counterLargeValues           = declareCounter("write: large value committed")
	counterReturnedLocks         = declareCounter("try: locks returned after a conflict")
	counterPartialReturns        = declareCounter("try: a lock returned while others on its shard remained")
	counterPassingGrants         = declareCounter("convoy: a new request passed a writer")
	counterPassingWaits          = declareCounter("convoy: a queued request passed a writer")
	counterResumedCommits        = declareCounter("resume: the transaction committed")
	counterResumedVictims        = declareCounter("resume: the transaction was a victim")
	counterResumedCommitCalls    = declareCounter("resume: a commit was in flight")
	counterResumedPipelinedCalls = declareCounter("resume: a pipelined call was in flight")
	counterSuspendedCalls        = declareCounter("resume: a pipelined call was suspended")
	counterMovedWaits            = declareCounter("handover: wait moved")
	counterMovedFences           = declareCounter("handover: fence moved")
	counterMovedPrepares         = declareCounter("handover: prepared transaction moved")
	counterMovedVictims          = declareCounter("handover: abort record not yet durable")
	counterOutOfOrderGrants      = declareCounter("queue: cycle ended by an out-of-order grant")
	counterPromotions            = declareCounter("queue: survivor promoted")
	counterLostFrames            = declareCounter("network: frame lost")
	counterDuplicatedFrames      = declareCounter("network: frame duplicated")
	counterReorderedFrames       = declareCounter("network: frame reordered within its link")
	counterLostRecords           = declareCounter("event log: unsynced record lost")
	counterRotations             = declareCounter("event log: rotated")
	counterRetainedEntries       = declareCounter("replication: entry read from the retained log")
	counterSnapshots             = declareCounter("replication: snapshot installed")
	counterMembershipChanges     = declareCounter("replication: membership change applied")
	counterRebuilds              = declareCounter("replication: replica rebuilt on another node")
	counterUnavailableReplies    = declareCounter("reply: a shard was unavailable")
	counterUnknownReplies        = declareCounter("reply: a commit's outcome was unknown")
	counterAdmissionDelays       = declareCounter("admission: a loop delayed a transaction")
	counterVerifiedRuns          = declareCounter("run: also checked by verify")
)

func getOutcomeCounter(outcome model.Outcome) Counter { return Counter("outcome: " + outcome.String()) }
func getLookupCounter(outcome model.Outcome) Counter  { return Counter("lookup: " + outcome.String()) }

// ListUnreached returns the counters that are zero.
func (c Coverage) ListUnreached() []Counter {
	required := slices.Clone(declaredCounters)
	for _, kind := range faultKinds {
		required = append(required, kind.getCounter())
	}
	for outcome := model.OutcomeCommitted; outcome <= model.OutcomeOverloaded; outcome++ {
		required = append(required, getOutcomeCounter(outcome))
	}
	required = append(required, getOutcomeCounter(model.OutcomeConditionFailed))
	required = append(required, getLookupCounter(model.OutcomeCommitted), getLookupCounter(model.OutcomeLockLost))
	return slices.DeleteFunc(required, func(counter Counter) bool { return c[counter] > 0 })
}

func (c Coverage) addCounts(other Coverage) {
	for counter, count := range other {
		c[counter] += count
	}
}

func (c Coverage) incrementIf(isReached bool, counter Counter) {
	if isReached {
		c[counter]++
	}
}

func (c Coverage) addEngineStats(stopped *engine.Engine) {
	replicationStats := stopped.Replication().GetStats()
	c[counterRetainedEntries] += replicationStats.RetainedEntriesRead
	c[counterSnapshots] += replicationStats.SnapshotsInstalled
	c[counterMembershipChanges] += replicationStats.MembershipChanges
	c[counterRebuilds] += replicationStats.RebuildsStarted
	c[counterDemotions] += replicationStats.Demotions
	c[counterSkippedVoters] += replicationStats.VotersSkipped
	c[counterIssuedTokens] += replicationStats.RestartTokensIssued
	c[counterUsedTokens] += replicationStats.RestartTokensUsed
	c[counterTokenMismatches] += replicationStats.RestartTokenMismatches
	stats := stopped.GetStats()
	c[counterRefusedIncrements] += stats.RefusedIncrements
	c[counterDelegatedCommits] += stats.DelegatedCommits
	c[counterOutOfOrderGrants] += stats.OutOfOrderGrants
	c.incrementIf(stats.Admission.AdmissionDelay > 0, counterAdmissionDelays)
}

func (o *lockOracle) countRaces(table *trueTable, record *eventlog.Record) {
	followsUnpin := record.Timestamp == table.lastUnpin+1
	switch record.Type {
	case eventlog.Unpin:
		table.lastUnpin = record.Timestamp
		o.coverage.incrementIf(record.Expired, counterExpiredPins)
	case eventlog.Withdraw:
		wait := findEntry(table.waits, record.Txn)
		o.coverage.incrementIf(followsUnpin && wait != nil && wait.wasPinned, counterDeferredWithdrawals)
	case eventlog.Pin:
		if wait := findEntry(table.waits, record.Txn); wait != nil {
			wait.wasPinned = true
		}
	case eventlog.TableClose:
		o.coverage.incrementIf(followsUnpin, counterDeferredCloses)
		o.coverage.incrementIf(record.Subtype == eventlog.TableCloseHandedOver && table.lastAbort.sink == table.leader &&
			!table.lastAbort.isDurable(), counterMovedVictims)
	case eventlog.Prepare:
		o.preparedTxns[record.Txn] = true
	case eventlog.Abort:
		o.coverage.incrementIf(o.preparedTxns[record.Txn], counterPreparedVictims)
		table.lastAbort = recordLocation{table.leader, record.Timestamp}
	case eventlog.Release:
		o.coverage.incrementIf(record.Subtype == eventlog.ReleaseReturned && o.plan.workload.noWaitPercent == 0, counterReturnedLocks)
		o.coverage.incrementIf(record.Outcome == model.OutcomeCommitted && table.fences[record.Txn], counterFencedCommits)
	case eventlog.Cancel:
		o.coverage.incrementIf(record.IsLostRead(), counterLostStagedReads)
	case eventlog.Promote:
		o.coverage[counterPromotions]++
	default:
	}
}

func (o *lockOracle) countCarriedRecord(record *eventlog.Record) {
	isFailover, isHandover := o.restatement.table == nil, o.restatement.isHandover
	o.coverage.incrementIf(isFailover && record.Type == eventlog.Fence, counterRecoveredFences)
	o.coverage.incrementIf(isFailover && record.Type == eventlog.Prepare, counterRecoveredPrepares)
	if isHandover {
		o.traits.addTrait(record.Txn, traitHandedOver)
	}
	o.coverage.incrementIf(isHandover && record.Type == eventlog.Wait, counterMovedWaits)
	o.coverage.incrementIf(isHandover && record.Type == eventlog.Fence, counterMovedFences)
	o.coverage.incrementIf(isHandover && record.Type == eventlog.Prepare, counterMovedPrepares)
}

func (o *lockOracle) countAbort(v *victim, waits []*lockEntry) {
	const maxUntracedMembers = 8
	o.coverage[counterAborts]++
	o.coverage.incrementIf(len(waits) > maxUntracedMembers, counterTracedAborts)
	o.coverage.incrementIf(len(waits) > 0 && waits[0].isUpgrade(), counterUpgradeAborts)
	o.coverage.incrementIf(len(v.tables) > 1, counterMultiShardAborts)
	o.coverage.incrementIf(o.faults.activeCount > 0, counterAbortsDuringFaults)
	o.coverage.incrementIf(slices.ContainsFunc(waits, func(wait *lockEntry) bool {
		return wait.evidence.sink.hasCrashed || wait.evidence.sink.isPaused
	}), counterStoppedLeaderAborts)
}

func (a *attempt) countOutcome(isVictim bool) {
	a.coverage[getOutcomeCounter(a.Outcome)]++
	a.coverage.incrementIf(a.IsPipelined && a.LockPoint == 0 && a.Outcome == model.OutcomeCommitted, counterLookedUpPipelines)
	a.coverage.incrementIf(a.resume.GetGeneration() > 0 && a.Outcome == model.OutcomeCommitted, counterResumedCommits)
	a.coverage.incrementIf(a.resume.GetGeneration() > 0 && isVictim, counterResumedVictims)
	a.coverage.incrementIf(isVictim && a.isCanceled, counterCanceledVictims)
	a.coverage.incrementIf(isVictim && !a.isCanceled && a.Outcome != model.OutcomeDeadlock, counterUnreportedVictims)
}

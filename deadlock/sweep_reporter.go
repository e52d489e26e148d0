package deadlock

import (
	"slices"
	"time"
)

// sweepReporter answers one sweepRequest, with one sweepReport for each batch of work.
type sweepReporter struct {
	env       *environment
	graph     *lockGraph
	claims    *claimTable
	sweep     sweepID
	startedAt time.Duration
	// cutoff, unless zero, excludes the waits that were added after it.
	cutoff time.Duration
	// The work that remains, from last to first: the locks of waiters, then locks, then the rest of current.
	waiters []TxnID
	locks   []*vertex
	current *vertex
	holders []TxnID
	waits   []*waitState
	// minAddedAt excludes the waits of current that an earlier request has reported.
	minAddedAt time.Duration
	// isStarted is set once holders and waits have been taken from current.
	isStarted bool
}

func (r *sweepReporter) sendReports() {
	report := &sweepReport{sweep: r.sweep, shard: r.env.shard}
	delay := r.fillReport(report)
	report.isExhaustive = report.isLast && r.hasClaimedAllLocks()
	if report.isLast || report.hasOlderSweep || len(report.locks) > 0 {
		r.env.send(r.sweep.shard, report)
	}
	if delay > 0 {
		r.env.schedule(delay, func() { r.env.queueJob(1, r.sendReports) })
	} else if !report.isLast {
		r.env.queueJob(1, r.sendReports)
	}
}

func (r *sweepReporter) hasClaimedAllLocks() bool {
	for _, lock := range r.graph.vertices {
		if !lock.suspension.wasClaimedBy(r.sweep) {
			return false
		}
	}
	return true
}

// fillReport does one batch of work, and returns how long the next must wait for a lock's budget.
func (r *sweepReporter) fillReport(report *sweepReport) time.Duration {
	for workCount := 0; workCount < maxEntriesPerBatch && !report.isLast; workCount++ {
		switch {
		case r.current != nil:
			if delay := r.current.budgets.reports.getDelay(r.env.host.Now()); delay > 0 && r.current.suspension.reportedAt == 0 {
				return delay
			}
			workCount += r.describeCurrentLock(report)
		case len(r.locks) > 0:
			r.claimNextLock(report)
		case len(r.waiters) > 0:
			workCount += r.findLocksOfNextWaiter()
		default:
			report.isLast = true
		}
	}
	return 0
}

func (r *sweepReporter) findLocksOfNextWaiter() (keyCount int) {
	keys := r.graph.listHeldKeys(r.waiters[0])
	r.waiters = r.waiters[1:]
	for _, key := range keys {
		if lock := r.graph.vertices[key]; lock != nil && !lock.suspension.wasClaimedBy(r.sweep) {
			r.locks = append(r.locks, lock)
		}
	}
	return len(keys)
}

func (r *sweepReporter) claimNextLock(report *sweepReport) {
	lock := r.locks[0]
	r.locks = r.locks[1:]
	switch claim, isClaimed := r.claims.findClaim(lock); {
	case isClaimed && claim == r.sweep && lock.suspension.reportedAt != 0 && lock.suspension.reportedAt < r.startedAt:
		r.current, r.isStarted = lock, false
	case lock.suspension.wasClaimedBy(r.sweep) || !lock.isContended():
	case isClaimed && claim.isOlderThan(r.sweep):
		report.hasOlderSweep, report.olderSweep = true, claim
	default:
		r.claims.claimLock(lock, r.sweep)
		r.current, r.isStarted = lock, false
		if len(r.waiters) > 0 && r.hasClaimedAllLocks() {
			r.waiters = nil
		}
	}
}

func (r *sweepReporter) describeCurrentLock(report *sweepReport) (entryCount int) {
	lock := r.current
	if !lock.isContended() || lock.suspension.claim != r.sweep { // Either may have changed since the last batch.
		if lock.isContended() && lock.suspension.claim.isOlderThan(r.sweep) {
			report.hasOlderSweep, report.olderSweep = true, lock.suspension.claim
		}
		r.current = nil
		return 0
	}
	described := reportedLock{rankedLock: rankedLock{number: lock.id.number, rank: lock.rank}}
	if !r.isStarted {
		r.startCurrentLock()
	}
	if len(r.waits) > 0 && !r.env.host.HoldsLocks(lock.firstHolder) { // It has ended since the last batch.
		r.graph.listHolders(lock)
	}
	described.holders = takeBatch(&r.holders, maxEntriesPerBatch/2)
	waits := takeBatch(&r.waits, maxEntriesPerBatch/2)
	for _, wait := range waits {
		if r.isReported(wait) {
			described.waits = append(described.waits, reportedWait{
				member: r.graph.describeMember(wait), heldShards: wait.HeldShards,
				isCompatible: !wait.IsUpgrade && !r.graph.hasConflict(wait, lock.firstHolder),
			})
		}
	}
	report.locks = append(report.locks, described)
	if len(r.holders) == 0 && len(r.waits) == 0 {
		r.current = nil
	}
	return len(described.holders) + len(waits)
}

// isReported excludes a transaction that holds no lock, because no edge leads to its wait.
func (r *sweepReporter) isReported(wait *waitState) bool {
	isInInterval := wait.addedAt >= r.minAddedAt && (r.cutoff == 0 || wait.addedAt <= r.cutoff)
	isLosingUpgrader := wait.IsUpgrade && wait != wait.vertex.upgraders.best // It needs no plan.
	return isInInterval && !isLosingUpgrader && len(wait.HeldShards) > 0 && wait.isPending() && !r.graph.isPresumedVictim(wait)
}

func (r *sweepReporter) startCurrentLock() {
	lock := r.current
	s := &lock.suspension
	r.isStarted, r.holders, r.waits, r.minAddedAt = true, nil, slices.Clone(lock.waits), s.reportedAt
	if s.reportedAt == 0 {
		r.holders = slices.Clone(r.graph.listHolders(lock))
		lock.budgets.reports.addExpense(r.env.host.Now(), getReportCost(len(r.holders)+len(r.waits)))
	}
	s.needsSweep, s.reportedAt = s.needsSweep && r.cutoff != 0, r.env.host.Now()
}

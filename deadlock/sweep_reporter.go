package deadlock

import (
	"slices"
	"time"
)

// sweepReporter answers one sweepRequest, with one sweepReport for each batch of work.
type sweepReporter struct {
	detector *Detector
	sweep    sweepID
	// The work that remains, from last to first: the locks of waiters, then locks, then the rest of current.
	waiters []TxnID
	locks   []*vertex
	current *vertex
	holders []TxnID
	waits   []*waitState
	// firstHolder is any holder of current. All holders have the same mode.
	firstHolder TxnID
	// isStarted is set once holders and waits have been taken from current.
	isStarted bool
}

func (r *sweepRequest) deliver(d *Detector) {
	reporter := &sweepReporter{detector: d, sweep: r.sweep, waiters: r.waiters}
	for _, number := range r.roots {
		if lock := d.sweptVertices[number]; lock != nil {
			reporter.locks = append(reporter.locks, lock)
		}
	}
	reporter.sendReports()
}

func (r *sweepReporter) sendReports() {
	d := r.detector
	report := &sweepReport{sweep: r.sweep, shard: d.options.Shard}
	delay := r.fillReport(report)
	if report.isLast || report.hasOlderSweep || len(report.locks) > 0 {
		d.send(r.sweep.shard, report)
	}
	if !report.isLast {
		d.schedule(delay, r.sendReports)
	}
}

// fillReport does one batch of work, and returns the delay before the next.
func (r *sweepReporter) fillReport(report *sweepReport) time.Duration {
	for workCount := 0; workCount < maxBatchSize && !report.isLast; workCount++ {
		switch {
		case r.current != nil:
			if delay := r.current.budgets.reports.getDelay(r.detector.host.Now()); delay > 0 && !r.isStarted {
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
	return yieldDelay
}

func (r *sweepReporter) findLocksOfNextWaiter() (keyCount int) {
	keys := r.detector.listHeldKeys(r.waiters[0])
	r.waiters = r.waiters[1:]
	for _, key := range keys {
		if lock := r.detector.vertices[key]; lock != nil && lock.suspension.claim != r.sweep {
			r.locks = append(r.locks, lock)
		}
	}
	return len(keys)
}

func (r *sweepReporter) claimNextLock(report *sweepReport) {
	lock := r.locks[0]
	r.locks = r.locks[1:]
	switch claim, isClaimed := r.detector.findClaim(lock); {
	case claim == r.sweep || !lock.isContended():
	case isClaimed && claim.isOlderThan(r.sweep):
		report.hasOlderSweep, report.olderSweep = true, claim
	default:
		r.detector.claimLock(lock, r.sweep)
		r.current, r.isStarted = lock, false
	}
}

func (r *sweepReporter) describeCurrentLock(report *sweepReport) (entryCount int) {
	d, lock := r.detector, r.current
	if !lock.isContended() || lock.suspension.claim != r.sweep { // Either may have changed since the last batch.
		if lock.isContended() && lock.suspension.claim.isOlderThan(r.sweep) {
			report.hasOlderSweep, report.olderSweep = true, lock.suspension.claim
		}
		r.current = nil
		return 0
	}
	described := reportedLock{rankedLock: rankedLock{number: lock.id.number, rank: lock.rank}, isContinuation: r.isStarted}
	if !r.isStarted {
		r.startCurrentLock()
	}
	described.holders = takeBatch(&r.holders)
	waits := takeBatch(&r.waits)
	for _, wait := range waits {
		// A transaction that holds no lock is the target of no edge.
		if len(wait.HeldShards) > 0 && d.isPending(wait) && !d.isPresumedVictim(wait) {
			_, hasConflict := d.host.DescribeEdge(wait.ID, r.firstHolder)
			described.waits = append(described.waits,
				reportedWait{member: d.describeMember(wait), heldShards: wait.HeldShards, isCompatible: !hasConflict && !wait.IsUpgrade})
		}
	}
	report.locks = append(report.locks, described)
	if len(r.holders) == 0 && len(r.waits) == 0 {
		r.current = nil
	}
	return len(described.holders) + len(waits)
}

func (r *sweepReporter) startCurrentLock() {
	d, lock := r.detector, r.current
	r.isStarted, r.holders, r.waits = true, slices.Clone(d.listHolders(lock)), slices.Clone(lock.waits)
	if len(r.holders) > 0 {
		r.firstHolder = r.holders[0]
	}
	lock.budgets.reports.addExpense(d.host.Now(), getReportCost(len(r.holders)+len(r.waits)))
	lock.suspension.needsSweep = false
}

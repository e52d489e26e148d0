package verify

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// breakLimit is the limit of P3.
const breakLimit = 2 * second

// cycle represents all cycles whose newest wait is steps[0].wait. They formed
// together, and no more can follow, because a waiting transaction gains no lock.
// When the representative breaks, another replaces it, until none is left.
type cycle struct{ steps []dependency }

func (c *cycle) isLate() bool { return c.steps[0].wait.isReportedLate }

func listMembers(steps []dependency) (members []model.TxnID) {
	for _, step := range steps {
		members = append(members, step.wait.txn)
	}
	return members
}

// getScope returns the members' coordinators and the shards where they wait.
func getScope(steps []dependency) (members scope) {
	for _, step := range steps {
		members.addCoordinator(step.wait.txn)
		members.addShard(step.wait.lock.table.shard)
	}
	return members
}

// getPeriod returns the interval, on the clock of end, from the last wait of steps until end.
func getPeriod(steps []dependency, end instant) interval {
	age := int64(maxTime)
	for _, step := range steps {
		age = min(age, getElapsed(step.wait.started, end))
	}
	return interval{end.time - max(0, age), end.time}
}

// getLongestPeriod is getPeriod, extended by the uncertainty of the offsets between the clocks of end and of the waits.
func getLongestPeriod(steps []dependency, end instant) interval {
	period := getPeriod(steps, end)
	if slices.ContainsFunc(steps,
		func(step dependency) bool { return step.wait.started.stream.process.group == end.stream.process.group }) {
		return period
	}
	return interval{period.start, end.getLatestTime()}
}

func (g *waitGraph) listOpenCycles() []*cycle {
	return slices.SortedFunc(maps.Keys(g.openCycles), func(a, b *cycle) int {
		return cmp.Compare(a.steps[0].wait.sequence, b.steps[0].wait.sequence)
	})
}

// trackCycle registers a cycle that closing closes, and reports whether there is one.
func (g *waitGraph) trackCycle(closing *waitEdge) bool {
	steps := g.findCycle(closing, nil)
	if steps == nil {
		return false
	}
	c := &cycle{steps: steps}
	g.openCycles[c] = true
	for _, step := range steps {
		if cycles := step.wait.cycles; len(cycles) == cap(cycles) {
			step.wait.cycles = slices.DeleteFunc(cycles, func(other *cycle) bool { return !g.openCycles[other] })
		}
		step.wait.cycles = append(step.wait.cycles, c)
	}
	return true
}

// breakCycles closes the cycles through wait, or only those that also use hold if it
// is not nil. Call it before the edge is removed, and replaceCycles afterwards.
func (g *waitGraph) breakCycles(wait *waitEdge, hold *holdEdge, at instant) (broken []*cycle) {
	for _, c := range wait.cycles {
		if g.openCycles[c] && (hold == nil ||
			slices.ContainsFunc(c.steps, func(step dependency) bool { return step.hold == hold })) {
			g.checkCycleAge(c, at)
			delete(g.openCycles, c)
			broken = append(broken, c)
		}
	}
	return broken
}

func (g *waitGraph) replaceCycles(broken []*cycle, at instant, cause endCause) {
	for _, c := range broken {
		switch period := getPeriod(c.steps, at); {
		case g.trackCycle(c.steps[0].wait):
		case cause == endedByAbort: // closeAbort measures it
		case c.isLate():
			g.unbrokenCycles = append(g.unbrokenCycles, unbrokenCycle{c, period, cause})
		default:
			g.victimlessLifetimes.addDuration(cause.String(), period.getDuration())
		}
	}
}

// finishOpenCycle checks a cycle that exists at the end of the logs. A fault that heals
// later does not explain it, because a cluster that misses the cycle may write no further record.
func (g *waitGraph) finishOpenCycle(c *cycle) {
	period := getPeriod(c.steps, g.survey.end)
	if g.isAfterStart(period.start) {
		return
	}
	g.checkCycleAge(c, g.survey.end)
	isAffectedAt := func(time int64) bool { return g.faults.isAffected(getScope(c.steps), interval{time, time}) }
	if !c.isLate() && isAffectedAt(period.end) && isAffectedAt(maxTime) {
		g.victimlessLifetimes.addDuration(endedByFault.String(), period.getDuration())
		return
	}
	g.unbrokenCycles = append(g.unbrokenCycles, unbrokenCycle{c, period, endedByFault})
	if !c.isLate() {
		g.findings.add(newUnverified(P3, listMembers(c.steps),
			"the logs end %s after a cycle of %d transactions formed, before it was broken",
			time.Duration(period.getDuration()), len(c.steps)))
	}
}

// checkCycleAge checks P3 for the cycles that c represents, which exist until at.
func (g *waitGraph) checkCycleAge(c *cycle, at instant) {
	period := getLongestPeriod(c.steps, at)
	// No message may have linked the clocks of a cycle that was never detected.
	if slices.ContainsFunc(c.steps, func(step dependency) bool { return step.wait.started.stream.process != at.stream.process }) {
		period.start += g.clockTolerance
	}
	if c.isLate() || period.getDuration() <= breakLimit {
		return
	}
	g.reportIfLate(c.steps, getScope(c.steps), period, at)
	if c.isLate() {
		return
	}
	// A fault affects the representative, but there may be another cycle among reachable members.
	recent := interval{period.end - breakLimit - 1, period.end}
	steps := g.findCycle(c.steps[0].wait, func(wait *waitEdge) bool {
		return !g.faults.isAffected(getScope([]dependency{{wait: wait}}), recent)
	})
	if steps != nil {
		g.reportIfLate(steps, getScope(steps), period, at)
	}
}

// reportIfLate reports a cycle that existed during period, until end, if its members
// were reachable for longer than breakLimit. The graph knows only contended locks,
// so the review adds the other shards where the transactions hold locks.
func (g *waitGraph) reportIfLate(steps []dependency, members scope, period interval, end instant) {
	if period.getDuration() <= breakLimit {
		return
	}
	period.end = end.getLatestTime()
	reachableTime := g.faults.getLongestReachableTime(members, period)
	if reachableTime <= breakLimit {
		return
	}
	closing := slices.MaxFunc(steps, func(a, b dependency) int { return cmp.Compare(a.wait.sequence, b.wait.sequence) }).wait
	if closing.isReportedLate {
		return
	}
	closing.isReportedLate = true
	f := newViolation(P3, listMembers(steps), "a cycle of %d transactions, closed by %s on shard %d at timestamp %d, lasted at least %s while its members were reachable",
		len(steps), closing.txn, closing.lock.table.shard, closing.since,
		time.Duration(min(reachableTime, end.time-period.start)))
	f.review = func(f *finding, e *evidence) {
		for _, txn := range f.Transactions {
			for _, record := range e.transactions[txn].records {
				if record.Type == eventlog.Grant && record.Timestamp < end.timestamp {
					members.addShard(record.Shard)
				}
			}
		}
		if g.faults.getLongestReachableTime(members, period) <= breakLimit {
			f.severity, closing.isAttributedToFault = severitySuspect, true
		}
	}
	isClockUncertain := g.survey.hasUncertainClock(period) ||
		slices.ContainsFunc(steps, func(step dependency) bool { return step.wait.isStartUncertain })
	g.findings.add(f.markUnverifiedIf(g.survey.hasLoss(closing.since, end.timestamp)).markClockUncertainIf(isClockUncertain))
}

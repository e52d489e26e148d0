package lockreplay

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/clocks"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
	"github.com/edgechase/edgechase/internal/verify/survey"
)

// breakLimit is the limit of P3.
const breakLimit = 2 * steady.Second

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

func findClosingWait(steps []dependency) *waitEdge {
	return slices.MaxFunc(steps, func(a, b dependency) int { return cmp.Compare(a.wait.sequence, b.wait.sequence) }).wait
}

// getScope returns the members' coordinators and the shards where they wait.
func getScope(steps []dependency) (members survey.Scope) {
	members.IsCycle = true
	for _, step := range steps {
		members.AddCoordinator(step.wait.txn)
		members.AddShard(step.wait.lock.table.Shard)
	}
	return members
}

// getPeriod returns the interval, on the clock of end, from the last wait of steps until end.
func getPeriod(steps []dependency, end source.Instant) steady.Interval {
	age := int64(steady.MaxTime)
	for _, step := range steps {
		age = min(age, clocks.GetElapsed(step.wait.started, end))
	}
	return steady.Interval{Start: end.Time - max(0, age), End: end.Time}
}

// getLongestPeriod is getPeriod, extended by the uncertainty of the offsets between the clocks of end and of the waits.
func getLongestPeriod(steps []dependency, end source.Instant) steady.Interval {
	period := getPeriod(steps, end)
	if slices.ContainsFunc(steps,
		func(step dependency) bool { return step.wait.started.Stream.Process.Group == end.Stream.Process.Group }) {
		return period
	}
	return steady.Interval{Start: period.Start, End: end.GetLatestTime()}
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
func (g *waitGraph) breakCycles(wait *waitEdge, hold *holdEdge, at source.Instant) (broken []*cycle) {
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

func (g *waitGraph) replaceCycles(broken []*cycle, at source.Instant, cause endCause) {
	for _, c := range broken {
		switch period := getPeriod(c.steps, at); {
		case g.trackCycle(c.steps[0].wait):
		case cause == endedByAbort: // closeAbort measures it
		case !g.findings.IsChecked(c.steps[0].wait.since, at.Timestamp):
		case c.isLate():
			g.unbrokenCycles = append(g.unbrokenCycles, unbrokenCycle{c, period, cause})
		default:
			g.victimlessLifetimes.addDuration(cause.String(), period.GetDuration())
		}
	}
}

// finishOpenCycle checks a cycle that exists at the end of the logs. A fault that heals
// later does not explain it, because a cluster that misses the cycle may write no further record.
func (g *waitGraph) finishOpenCycle(c *cycle) {
	period := getPeriod(c.steps, g.survey.End)
	if g.survey.IsAfterStart(period.Start) || !g.findings.IsChecked(c.steps[0].wait.since, steady.MaxTimestamp) {
		return
	}
	g.checkCycleAge(c, g.survey.End)
	isAffectedAt := func(time int64) bool {
		return g.survey.Faults.IsAffected(getScope(c.steps), steady.Interval{Start: time, End: time})
	}
	if !c.isLate() && isAffectedAt(period.End) && isAffectedAt(steady.MaxTime) {
		g.victimlessLifetimes.addDuration(endedByFault.String(), period.GetDuration())
		return
	}
	g.unbrokenCycles = append(g.unbrokenCycles, unbrokenCycle{c, period, endedByFault})
	if !c.isLate() {
		g.findings.Add(findings.NewUnverified(report.P3, listMembers(c.steps),
			"the logs end %s after a cycle of %d transactions formed, before it was broken",
			time.Duration(period.GetDuration()), len(c.steps)))
	}
}

// checkCycleAge checks P3 for the cycles that c represents, which exist until at.
func (g *waitGraph) checkCycleAge(c *cycle, at source.Instant) {
	period := getLongestPeriod(c.steps, at)
	if c.isLate() || period.GetDuration() <= breakLimit {
		return
	}
	// No message may have linked the clocks of a cycle that was never detected.
	var clockError int64
	if slices.ContainsFunc(c.steps, func(step dependency) bool { return step.wait.started.Stream.Process != at.Stream.Process }) {
		clockError = g.survey.Input.ClockTolerance
	}
	g.reportIfLate(c.steps, getScope(c.steps), period, at, clockError)
	if c.isLate() {
		return
	}
	// A fault affects the representative, but there may be another cycle among reachable members.
	recent := steady.Interval{Start: period.End - breakLimit - 1, End: period.End}
	steps := g.findCycle(c.steps[0].wait, func(wait *waitEdge) bool {
		return !g.survey.Faults.IsAffected(getScope([]dependency{{wait: wait}}), recent)
	})
	if steps != nil {
		g.reportIfLate(steps, getScope(steps), period, at, clockError)
	}
}

// reportIfLate reports a cycle that existed during period, until end, if its members
// were reachable for longer than breakLimit. The graph knows only contended locks,
// so the review adds the other shards where the transactions hold locks.
// A cycle that is late only if period starts less than clockError later is unverified.
func (g *waitGraph) reportIfLate(steps []dependency, members survey.Scope, period steady.Interval, end source.Instant, clockError int64) {
	if period.GetDuration() <= breakLimit {
		return
	}
	period.End = end.GetLatestTime()
	lifetime, reachableTime := getLongestPeriod(steps, end).GetDuration(), g.survey.Faults.GetLongestReachableTime(members, period)
	if reachableTime <= breakLimit {
		g.excuseCycle(steps, end, lifetime, g.survey.Faults.DescribeLongestOutage(members, period))
		return
	}
	closing := findClosingWait(steps)
	certainPeriod := steady.Interval{Start: period.Start + clockError, End: period.End}
	isCertain := g.survey.Faults.GetLongestReachableTime(members, certainPeriod) > breakLimit
	if closing.isReportedLate || closing.isPossiblyLate && !isCertain {
		return
	}
	closing.isReportedLate, closing.isPossiblyLate = isCertain, true
	f := findings.NewViolation(report.P3, listMembers(steps),
		"a cycle of %d transactions, closed by %s on shard %d at timestamp %d, lasted at least %s while its members were reachable",
		len(steps), closing.txn, closing.lock.table.Shard, closing.since,
		time.Duration(min(reachableTime, end.Time-period.Start)))
	f.Review = func(f *findings.Finding, e *findings.Evidence) {
		if !isCertain && closing.isReportedLate {
			f.Severity = findings.SeveritySuspect // A later finding replaces it.
			return
		}
		f.Symptom = "longest phase " + findLongestPhase(e, closing, f.Transactions, end.Timestamp)
		for _, txn := range f.Transactions {
			for shard, grantedAt := range e.Transactions[txn].FirstGrants {
				if grantedAt < end.Timestamp {
					members.AddShard(shard)
				}
			}
		}
		if g.survey.Faults.GetLongestReachableTime(members, period) <= breakLimit {
			f.Severity, closing.isAttributedToFault = findings.SeveritySuspect, true
			g.excuseCycle(steps, end, lifetime, g.survey.Faults.DescribeLongestOutage(members, period))
		}
	}
	isClockUncertain := !isCertain || g.survey.Clocks.HasUncertainClock(period) ||
		slices.ContainsFunc(steps, func(step dependency) bool { return step.wait.isStartUncertain })
	g.findings.AddDuring(closing.since, end.Timestamp,
		f.MarkUnverifiedIf(g.survey.HasLoss(closing.since, end.Timestamp)).MarkClockUncertainIf(isClockUncertain))
}

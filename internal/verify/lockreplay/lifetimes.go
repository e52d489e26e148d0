package lockreplay

import (
	"slices"

	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/steady"
	"github.com/edgechase/edgechase/internal/verify/survey"
)

// samples holds durations by the name of their distribution.
type samples map[string][]int64

// newBucketedSamples returns samples in which every bucket is present.
func newBucketedSamples() samples {
	s := make(samples)
	for _, name := range report.ListBucketNames() {
		s[name] = nil
	}
	return s
}

func (s samples) addDuration(name string, duration int64) {
	s[name] = append(s[name], max(0, duration))
}

func (s samples) addCycle(memberCount int, duration int64) {
	for _, bucket := range report.LifetimeBuckets {
		if bucket.MinMembers <= memberCount && memberCount <= bucket.MaxMembers {
			s.addDuration(bucket.Name, duration)
		}
	}
}

func (s samples) computeDistributions() map[string]report.Distribution {
	distributions := make(map[string]report.Distribution, len(s))
	for name, durations := range s {
		slices.Sort(durations)
		getPercentile := func(percent int) float64 {
			if len(durations) == 0 {
				return 0
			}
			return convertToMilliseconds(durations[(len(durations)*percent+99)/100-1])
		}
		distributions[name] = report.Distribution{
			Count: len(durations), P50: getPercentile(50), P90: getPercentile(90), P99: getPercentile(99), Max: getPercentile(100),
		}
	}
	return distributions
}

func convertToMilliseconds(duration int64) float64 {
	return float64(duration/steady.Microsecond) / 1000
}

func (g *waitGraph) addLifetime(memberCount int, members survey.Scope, period steady.Interval) {
	g.lifetimes.addCycle(memberCount, period.GetDuration())
	g.report.CycleSamples = append(g.report.CycleSamples,
		report.CycleSample{StartTime: period.Start, MemberCount: memberCount, Milliseconds: convertToMilliseconds(period.GetDuration())})
	if g.survey.Faults.IsAffected(members, period) {
		return
	}
	g.unaffectedLifetimes.addCycle(memberCount, period.GetDuration())
	if g.survey.Faults.IsRecovering(period.Start) {
		g.recoveryLifetimes.addCycle(memberCount, period.GetDuration())
	}
}

// unbrokenCycle is a cycle without a victim that counts as unbroken unless the review excuses it.
type unbrokenCycle struct {
	*cycle
	period steady.Interval
	cause  endCause
}

func (g *waitGraph) summarizeLifetimes() {
	for _, c := range g.unbrokenCycles {
		if c.steps[0].wait.isAttributedToFault {
			g.victimlessLifetimes.addDuration(c.cause.String(), c.period.GetDuration())
			continue
		}
		g.report.UnbrokenCycles++
		g.addLifetime(len(c.steps), getScope(c.steps), c.period)
	}
	g.report.CycleLifetimes = g.lifetimes.computeDistributions()
	g.report.UnaffectedCycleLifetimes = g.unaffectedLifetimes.computeDistributions()
	g.report.RecoveryCycleLifetimes = g.recoveryLifetimes.computeDistributions()
	g.report.VictimlessCycleLifetimes = g.victimlessLifetimes.computeDistributions()
	g.report.CyclePhases = g.phases.computeDistributions()
	g.summarizeExcuses()
}

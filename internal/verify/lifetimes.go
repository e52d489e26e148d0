package verify

import (
	"math"
	"slices"
)

// Distribution summarizes durations in milliseconds. Percentiles are exact, by nearest rank.
type Distribution struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// CycleSample is the lifetime of one cycle, which closed at StartTime in Unix nanoseconds.
type CycleSample struct {
	StartTime    int64
	MemberCount  int
	Milliseconds float64
}

// lifetimeBuckets are the ranges of cycle lengths.
var lifetimeBuckets = []struct {
	name                   string
	minMembers, maxMembers int
}{
	{"all", 0, math.MaxInt}, {"2", 2, 2}, {"2-6", 2, 6}, {"7-99", 7, 99}, {"100-499", 100, 499}, {"500+", 500, math.MaxInt},
}

func listBucketNames() (names []string) {
	for _, bucket := range lifetimeBuckets {
		names = append(names, bucket.name)
	}
	return names
}

// samples holds durations by the name of their distribution.
type samples map[string][]int64

// newBucketedSamples returns samples in which every bucket is present.
func newBucketedSamples() samples {
	s := make(samples)
	for _, name := range listBucketNames() {
		s[name] = nil
	}
	return s
}

func (s samples) addDuration(name string, duration int64) {
	s[name] = append(s[name], max(0, duration))
}

func (s samples) addCycle(memberCount int, duration int64) {
	for _, bucket := range lifetimeBuckets {
		if bucket.minMembers <= memberCount && memberCount <= bucket.maxMembers {
			s.addDuration(bucket.name, duration)
		}
	}
}

func (s samples) computeDistributions() map[string]Distribution {
	distributions := make(map[string]Distribution, len(s))
	for name, durations := range s {
		slices.Sort(durations)
		getPercentile := func(percent int) float64 {
			if len(durations) == 0 {
				return 0
			}
			return convertToMilliseconds(durations[(len(durations)*percent+99)/100-1])
		}
		distributions[name] = Distribution{
			len(durations), getPercentile(50), getPercentile(90), getPercentile(99), getPercentile(100),
		}
	}
	return distributions
}

func convertToMilliseconds(duration int64) float64 { return float64(duration/microsecond) / 1000 }

func (g *waitGraph) addLifetime(memberCount int, members scope, period interval) {
	g.lifetimes.addCycle(memberCount, period.getDuration())
	g.report.CycleSamples = append(g.report.CycleSamples,
		CycleSample{period.start, memberCount, convertToMilliseconds(period.getDuration())})
	if !g.faults.isAffected(members, period) {
		g.unaffectedLifetimes.addCycle(memberCount, period.getDuration())
	}
}

// unbrokenCycle is a cycle without a victim that counts as unbroken unless the review excuses it.
type unbrokenCycle struct {
	*cycle
	period interval
	cause  endCause
}

// summarizeLifetimes fills in the report's distributions. It runs after the review of the findings.
func (g *waitGraph) summarizeLifetimes() {
	for _, c := range g.unbrokenCycles {
		if c.steps[0].wait.isAttributedToFault {
			g.victimlessLifetimes.addDuration(c.cause.String(), c.period.getDuration())
			continue
		}
		g.report.UnbrokenCycles++
		g.addLifetime(len(c.steps), getScope(c.steps), c.period)
	}
	g.report.CycleLifetimes = g.lifetimes.computeDistributions()
	g.report.UnaffectedCycleLifetimes = g.unaffectedLifetimes.computeDistributions()
	g.report.VictimlessCycleLifetimes = g.victimlessLifetimes.computeDistributions()
	g.report.CyclePhases = g.phases.computeDistributions()
}

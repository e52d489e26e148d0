package main

import (
	"fmt"
	"time"
)

// maxExampleCount bounds the violations that a report describes for each rule.
const maxExampleCount = 5

// report is the result of a check.
type report struct {
	OK bool `json:"ok"`
	// Outcomes counts transactions by scenario kind and outcome code.
	Outcomes map[string]map[string]int `json:"outcomes"`
	// Coverage counts the facts that were checked, to expose a run that proves little.
	Coverage map[string]int `json:"coverage"`
	// CycleLifetimes are measured at the client, and exclude the time under faults.
	CycleLifetimes  map[string]float64  `json:"cycle_lifetime_ms"`
	ViolationCounts map[string]int      `json:"violation_counts"`
	Violations      map[string][]string `json:"violations"`
}

// checker compares a recording with the promises.
type checker struct {
	scenarios    []*scenario
	faults       faultSchedule
	recoveryTime time.Duration
	// hasSharedClock means that the nodes ran on the recorder's machine.
	hasSharedClock bool

	attempts     []*attempt
	indexByLabel map[string]int
	report       report
}

// checkRecording applies every rule. A fault excuses errors until recoveryTime after its end.
func checkRecording(scenarios []*scenario, faults faultSchedule, recoveryTime time.Duration, hasSharedClock bool) report {
	c := &checker{
		scenarios: scenarios, faults: faults, recoveryTime: recoveryTime, hasSharedClock: hasSharedClock, indexByLabel: map[string]int{},
		report: report{
			Outcomes: map[string]map[string]int{}, Coverage: map[string]int{}, CycleLifetimes: map[string]float64{},
			ViolationCounts: map[string]int{}, Violations: map[string][]string{},
		},
	}
	for _, s := range scenarios {
		if c.report.Outcomes[s.Kind] == nil {
			c.report.Outcomes[s.Kind] = map[string]int{}
		}
		for _, a := range s.Attempts {
			c.report.Outcomes[s.Kind][a.Outcome]++
			c.indexByLabel[a.Label] = len(c.attempts)
			c.attempts = append(c.attempts, a)
			c.checkOutcome(a)
			c.checkLookup(a)
		}
		if s.Group != nil {
			c.checkGroup(s)
		}
		c.checkVictimCount(s)
		c.checkPlannedCycle(s)
	}
	c.checkVersions()
	c.checkFinalRead()
	c.checkMutualExclusion()
	c.checkDeadlocks()
	c.checkFeeds()
	c.report.OK = len(c.report.Violations) == 0
	return c.report
}

func (c *checker) addViolation(rule, format string, arguments ...any) {
	c.report.ViolationCounts[rule]++
	if c.report.ViolationCounts[rule] <= maxExampleCount {
		c.report.Violations[rule] = append(c.report.Violations[rule], fmt.Sprintf(format, arguments...))
	}
}

func (c *checker) isInFaultWindow(a *attempt) bool {
	return c.faults.overlapsInterval(a.getStart(), a.End, c.recoveryTime)
}

// checkAcyclic reports a cycle of order, whose first vertices are the indexes of c.attempts.
func (c *checker) checkAcyclic(rule string, order graph) {
	const maxLabelCount = 20
	var labels []string
	for _, vertex := range order.findCycle() {
		if vertex < len(c.attempts) {
			labels = append(labels, c.attempts[vertex].Label)
		}
	}
	if len(labels) > 0 {
		c.addViolation(rule, "%d transactions must each precede the next: %q",
			len(labels), labels[:min(len(labels), maxLabelCount)])
	}
}

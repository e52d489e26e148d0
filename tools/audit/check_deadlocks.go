package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/edgechase/edgechase/client"
)

// maxCycleLifetime is the limit of P3.
const maxCycleLifetime = 2 * time.Second

// checkVictimCount compares the number of DEADLOCK outcomes with the bounds of the plan.
func (c *checker) checkVictimCount(s *scenario) {
	victimCount, minVictims := 0, s.MinVictims
	var label string
	for _, a := range s.Attempts {
		label = a.Label
		if a.Outcome == deadlock {
			victimCount++
		} else if a.hasFaultOutcome() || a.Outcome == overloaded {
			minVictims = 0 // checkOutcome decides whether this abort was justified.
		}
	}
	if victimCount < minVictims || victimCount > s.MaxVictims {
		c.addViolation("P1/P4 victim count", "the %q scenario of %q has %d victims; expected %d to %d",
			s.Kind, label, victimCount, minVictims, s.MaxVictims)
	}
}

// checkPlannedCycle requires that some wait of a deliberate cycle ends in time, whatever its outcome.
func (c *checker) checkPlannedCycle(s *scenario) {
	if s.MinVictims == 0 || len(s.Attempts) == 0 {
		return
	}
	c.report.Coverage["planned cycles"]++
	lastStart, firstEnd := timestamp(0), infiniteTime
	for _, a := range s.Attempts {
		lastStart = max(lastStart, a.getLastCall().Start)
		firstEnd = min(firstEnd, a.getLastCall().End)
	}
	if lifetime := c.faults.measureHealthyTime(lastStart, firstEnd); lifetime > maxCycleLifetime {
		c.addViolation("P3 unbroken cycle", "all %d members of the %q scenario of %q waited from %d, for %v without a fault",
			len(s.Attempts), s.Kind, s.Attempts[0].Label, lastStart, lifetime)
	}
}

// checkDeadlocks compares the cycle of each DEADLOCK error with the records of its members.
func (c *checker) checkDeadlocks() {
	abortOrder := make(graph, len(c.attempts))
	var lifetimes []time.Duration
	for victimIndex, victim := range c.attempts {
		if victim.Outcome != deadlock {
			continue
		}
		c.report.Coverage["reported cycles"]++
		members, err := c.resolveMembers(victim)
		var closeTime timestamp
		if err == nil {
			closeTime, err = findCloseTime(victim.Deadlock.Cycle, members)
		}
		if err != nil {
			c.addViolation("P1 false cycle", "victim %q (%q): %v", victim.Label, victim.TxnID, err)
			continue
		}
		if c.hasSharedClock {
			c.checkReleaseOrder(victim, members)
			c.checkDecisionTime(victim, members)
		}
		for _, member := range members[1:] {
			// The cycle was intact at this abort, so any other victim in it was aborted later.
			abortOrder.addEdge(victimIndex, c.indexByLabel[member.Label])
			if member.Priority < victim.Priority || member.Priority == victim.Priority && member.Age > victim.Age {
				c.addViolation("wrong victim", "%q was aborted, but %q has a lower priority or is younger",
					victim.Label, member.Label)
			}
		}
		lifetime := c.faults.measureHealthyTime(closeTime, victim.getLastCall().End)
		lifetimes = append(lifetimes, lifetime)
		if lifetime > maxCycleLifetime {
			c.addViolation("P3 late victim", "%q (%q) was in a cycle of %d from %d, for %v without a fault",
				victim.Label, victim.TxnID, len(members), closeTime, lifetime)
		}
	}
	c.checkAcyclic("P4 victims share a cycle", abortOrder)
	c.summarizeLifetimes(lifetimes)
}

func (c *checker) summarizeLifetimes(lifetimes []time.Duration) {
	if len(lifetimes) == 0 {
		return
	}
	slices.Sort(lifetimes)
	for name, percentile := range map[string]int{"p50": 50, "p99": 99, "max": 100} {
		c.report.CycleLifetimes[name] = float64(lifetimes[(len(lifetimes)-1)*percentile/100].Microseconds()) / 1000
	}
}

// resolveMembers returns the records of the transactions that the error of victim names.
func (c *checker) resolveMembers(victim *attempt) ([]*attempt, error) {
	if victim.Deadlock == nil || victim.Deadlock.CertificateID == "" ||
		len(victim.Deadlock.Cycle) < 2 || victim.Deadlock.Cycle[0].Label != victim.Label {
		return nil, errors.New("expected a certificate ID and at least 2 members, the victim first")
	}
	var members []*attempt
	for _, reported := range victim.Deadlock.Cycle {
		index, ok := c.indexByLabel[reported.Label]
		member := c.attempts[index]
		if !ok || member.TxnID != reported.TxnID || member.Priority != reported.Priority || slices.Contains(members, member) {
			return nil, fmt.Errorf("member %v is repeated or matches no recorded transaction", reported)
		}
		members = append(members, member)
	}
	return members, nil
}

// findCloseTime returns when the recorder had sent every wait and received every grant of cycle.
// It fails if an edge was never requested, or if the edges cannot have existed at one instant.
func findCloseTime(cycle []client.CycleMember, members []*attempt) (closeTime timestamp, err error) {
	lastStart, firstEnd := timestamp(0), infiniteTime
	for index, edge := range cycle {
		waiter, holder := members[index], members[(index+1)%len(members)]
		waitIndex := waiter.findWait(edge)
		grantIndex := slices.IndexFunc(holder.Calls, func(call *lockCall) bool {
			return call.hasKey(edge.Key) && call.isGranted() && (call.IsExclusive || waitIndex >= 0 && waiter.Calls[waitIndex].IsExclusive)
		})
		if waitIndex < 0 || grantIndex < 0 || index == 0 && waiter.Calls[waitIndex].isGranted() {
			return 0, fmt.Errorf("member %v has no such wait, or %q has no conflicting grant", edge, holder.Label)
		}
		wait, grant := waiter.Calls[waitIndex], holder.Calls[grantIndex]
		lastStart = max(lastStart, wait.Start, grant.Start)
		closeTime = max(closeTime, wait.Start, grant.End)
		// After a fault outcome, the wait can outlast the call.
		if wait.isGranted() || !waiter.hasFaultOutcome() {
			firstEnd = min(firstEnd, wait.End)
		}
	}
	if firstEnd < lastStart {
		return 0, fmt.Errorf("one wait ended at %d, before another call of the cycle began at %d", firstEnd, lastStart)
	}
	return closeTime, nil
}

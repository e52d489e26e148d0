package main

import (
	"strconv"
	"strings"
)

// parseDecisionTime reads the cluster's time of an abort from its certificate ID, SHARD-HEXADECIMAL_NANOSECONDS.
func parseDecisionTime(victim *attempt) (decisionTime timestamp, isValid bool) {
	if victim.Deadlock == nil {
		return 0, false
	}
	_, text, _ := strings.Cut(victim.Deadlock.CertificateID, "-")
	nanoseconds, err := strconv.ParseInt(text, 16, 64)
	return timestamp(nanoseconds / 1000), err == nil
}

// checkDecisionTime requires that no member had left the cycle of victim when it was aborted. It needs the nodes on the recorder's clock.
// A restart can advance the cluster's time, so aborts in a fault window are skipped.
func (c *checker) checkDecisionTime(victim *attempt, members []*attempt) {
	decisionTime, isValid := parseDecisionTime(victim)
	if !isValid {
		c.addViolation("P1 false cycle", "victim %q has the malformed certificate ID %q", victim.Label, victim.Deadlock.CertificateID)
		return
	}
	if c.isInFaultWindow(victim) {
		return
	}
	c.report.Coverage["timed decisions"]++
	for _, member := range members[1:] {
		if abortTime, isVictim := parseDecisionTime(member); isVictim && abortTime < decisionTime {
			c.addViolation("P4 cycle was already broken", "%q was aborted %v after member %q", victim.Label, decisionTime.sub(abortTime), member.Label)
		}
		// A canceled call returns before its wait has ended.
		if end := member.getLastCall().End; end < decisionTime && member.Outcome != canceled && !member.hasFaultOutcome() {
			c.addViolation("P1 cycle had ended", "%q was aborted %v after the last lock call of member %q had returned",
				victim.Label, decisionTime.sub(end), member.Label)
		}
	}
}

package main

import "time"

// checkOutcome requires a cause for every abort other than DEADLOCK: a request or a fault.
func (c *checker) checkOutcome(a *attempt) {
	if !c.isInFaultWindow(a) {
		c.report.Coverage["transactions outside fault windows"]++
	}
	if !c.isOutcomeJustified(a) {
		c.addViolation("P8/P9 unjustified outcome", "%q (%q) ended as %q at %d, after %v: %q",
			a.Label, a.TxnID, a.Outcome, a.End, a.End.sub(a.getStart()), a.Error)
	}
}

func (c *checker) isOutcomeJustified(a *attempt) bool {
	call := a.getLastCall()
	// Clock rates may differ by 2%.
	hasExpired := func(limit time.Duration) bool { return limit > 0 && call.End >= call.Start.add(limit*98/100) }
	switch a.Outcome {
	case committed, rolledBack, deadlock:
		return true
	case lockTimeout:
		return hasExpired(call.Timeout)
	case canceled:
		return a.IsDisconnected || hasExpired(call.CancelDelay)
	case lockNotAvailable:
		return call.IsNoWait
	case overloaded:
		return !a.Calls[0].isGranted()
	default:
		return a.hasFaultOutcome() && (a.IsDisconnected || c.isInFaultWindow(a))
	}
}

// checkLookup requires that every lookup is answered, and agrees with an outcome that was known.
func (c *checker) checkLookup(a *attempt) {
	if a.LookupOutcome == "" && a.Outcome != outcomeUnknown {
		return
	}
	c.report.Coverage["lookups of "+a.Outcome+" answered "+a.LookupOutcome]++
	if a.LookupOutcome != committed && a.LookupOutcome != lockLost {
		c.addViolation("P5 unresolved outcome", "the lookup of %q (%q) was never answered", a.Label, a.TxnID)
	} else if a.isCommitted() != (a.LookupOutcome == committed) {
		c.addViolation("P5 wrong lookup", "%q (%q) ended as %q, but its lookup returned %q",
			a.Label, a.TxnID, a.Outcome, a.LookupOutcome)
	}
}

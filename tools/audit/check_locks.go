package main

import (
	"cmp"
	"slices"
)

// holdInterval is a period during which a transaction certainly held a lock.
type holdInterval struct {
	label       string
	start, end  timestamp
	isExclusive bool
}

// checkMutualExclusion requires that conflicting hold intervals do not overlap.
func (c *checker) checkMutualExclusion() {
	for key, intervals := range c.collectHoldIntervals() {
		slices.SortFunc(intervals, func(a, b holdInterval) int { return cmp.Compare(a.start, b.start) })
		var holders []holdInterval
		for _, next := range intervals {
			holders = slices.DeleteFunc(holders, func(holder holdInterval) bool { return holder.end <= next.start })
			for _, holder := range holders {
				if holder.label != next.label && (holder.isExclusive || next.isExclusive) {
					c.addViolation("P6 conflicting locks", "%q and %q both held %q at %d",
						holder.label, next.label, key, next.start)
				}
			}
			holders = append(holders, next)
		}
	}
}

// collectHoldIntervals returns, by key, the periods from a grant's reply to the start of the transaction's
// last call. In a fault window, only a commit proves that the lock was not lost earlier.
func (c *checker) collectHoldIntervals() map[string][]holdInterval {
	intervals := map[string][]holdInterval{}
	for _, a := range c.attempts {
		if !a.isCommitted() && c.isInFaultWindow(a) {
			continue
		}
		end := cmp.Or(a.FinishStart, a.getLastCall().Start)
		for _, call := range a.Calls {
			for _, key := range call.Keys[:len(call.Versions)] {
				c.report.Coverage["hold intervals"]++
				intervals[key] = append(intervals[key], holdInterval{a.Label, call.End, end, call.IsExclusive})
			}
		}
	}
	return intervals
}

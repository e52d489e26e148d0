package main

import (
	"slices"
	"strings"

	"github.com/edgechase/edgechase/client"
)

// checkGroup applies the rules that need no feed.
func (c *checker) checkGroup(s *scenario) {
	g := s.Group
	for _, o := range g.Operations {
		c.report.Outcomes[s.Kind][o.Outcome]++
		c.checkOperationOutcome(o)
		c.checkReplies(o)
		if o.Outcome == deadlock {
			c.checkGroupCycle(g, o)
		}
	}
	if !g.getFinalRead().isCommitted() || g.getFinalRead().hasWrites() {
		c.addViolation("incomplete recording", "group %q has no final read", g.Name)
	}
	c.checkSerialOrder(g)
}

func (g *group) getFinalRead() *operation { return g.Operations[len(g.Operations)-1] }

func (g *group) findOperation(label string) *operation {
	if index := slices.IndexFunc(g.Operations, func(o *operation) bool { return o.Label == label }); index >= 0 {
		return g.Operations[index]
	}
	return nil
}

// checkOperationOutcome requires a known outcome, and a request or a fault as the cause of each abort other than DEADLOCK.
func (c *checker) checkOperationOutcome(o *operation) {
	isInFaultWindow := c.faults.overlapsInterval(o.Start, o.End, c.recoveryTime)
	if c.faults.hasStartInInterval(o.Start, o.End) {
		c.report.Coverage[o.API+" operations open at the start of a fault"]++
	}
	var isJustified bool
	switch o.Outcome {
	case committed, conditionFailed, deadlock:
		isJustified = true
	case overloaded:
		isJustified = !slices.ContainsFunc(o.Actions, func(a action) bool { return a.HasResult })
	case canceled:
		isJustified = o.CancelDelay > 0
	case outcomeUnknown:
		isJustified = o.CancelDelay > 0 || isInFaultWindow
		c.report.Coverage["unknown operations resolved as "+o.LookupOutcome]++
		if o.LookupOutcome != committed && o.LookupOutcome != lockLost {
			c.addViolation("P5 unresolved outcome", "the outcome of %q (%q) stayed unknown", o.Label, o.TxnID)
		}
	case unavailable, lockLost, snapshotExpired:
		isJustified = isInFaultWindow
	}
	if !isJustified {
		c.addViolation("P8/P9 unjustified outcome", "%s operation %q (%q) ended as %q at %d, after %v: %q",
			o.API, o.Label, o.TxnID, o.Outcome, o.End, o.End.sub(o.Start), o.Error)
	}
}

// checkReplies requires that all calls with one idempotency key get the result of the first, which only one of them gets as its own.
func (c *checker) checkReplies(o *operation) {
	firstIndex := slices.IndexFunc(o.Replies, func(r reply) bool { return r.isFinal() })
	originalCount := 0
	for _, r := range o.Replies {
		switch {
		case r.Outcome == outcomeUnknown:
			if r.End < r.Start.add(r.Timeout) && !c.faults.overlapsInterval(r.Start, r.End, c.recoveryTime) {
				c.addViolation("P8/P9 unjustified outcome", "a call of %q failed at %d, before its timeout: %q", o.Label, r.End, r.Error)
			}
		case r.HasOtherSteps:
			c.report.Coverage["reused idempotency keys"]++
			if r.Outcome != keyReused {
				c.addViolation("idempotency key reused", "a call of %q with other steps ended as %q", o.Label, r.Outcome)
			}
		case !r.isFinal() || r.Outcome != o.Replies[firstIndex].Outcome || r.Digest != o.Replies[firstIndex].Digest:
			c.addViolation("idempotent results differ", "the calls of %q got %+v", o.Label, o.Replies)
		case r.IsRepeated:
			c.report.Coverage["repeated results"]++
		default:
			if originalCount++; originalCount > 1 || r.Start > o.Replies[firstIndex].End {
				c.addViolation("idempotent call not marked as repeated", "the calls of %q got %+v", o.Label, o.Replies)
			}
		}
	}
}

// checkGroupCycle requires that each member of a victim's cycle is an operation of g that had begun, and that names the row or prefix of its wait.
func (c *checker) checkGroupCycle(g *group, victim *operation) {
	c.report.Coverage["reported cycles of operations"]++
	if victim.Deadlock == nil || len(victim.Deadlock.Cycle) < 2 || victim.Deadlock.Cycle[0].Label != victim.Label {
		c.addViolation("P1 false cycle", "victim %q (%q): expected at least 2 members, the victim first", victim.Label, victim.TxnID)
		return
	}
	for _, edge := range victim.Deadlock.Cycle {
		if member := g.findOperation(edge.Label); member == nil || member.Start > victim.End || !member.mayWaitFor(edge) {
			c.addViolation("P1 false cycle", "victim %q (%q): member %v has no such wait", victim.Label, victim.TxnID, edge)
		}
	}
}

func (o *operation) mayWaitFor(edge client.CycleMember) bool {
	return o.API != snapshotAPI && slices.ContainsFunc(slices.Concat(o.AbortedActions, o.Actions), func(a action) bool {
		return a.Key == edge.Key || edge.IsPrefix && strings.HasPrefix(a.Key, edge.Key)
	})
}

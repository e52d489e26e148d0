package main

import (
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/client"
)

// checkReleaseOrder checks P7 where a client can: a victim's lock on a stopped shard is not released, so the member that waits for the victim must keep waiting.
// While all shards serve, a row that is still held and one whose fence has yet to end give the same replies. It needs the nodes on the recorder's clock.
func (c *checker) checkReleaseOrder(victim *attempt, members []*attempt) {
	edge, waiter := victim.Deadlock.Cycle[len(members)-1], members[len(members)-1]
	wait := waiter.Calls[waiter.findWait(edge)]
	decisionTime, _ := parseDecisionTime(victim)
	for _, f := range c.faults {
		heldKey := victim.findHeldKey(f.stopsShardOf)
		if heldKey == "" || decisionTime < f.Start || decisionTime > f.getEnd() {
			continue
		}
		c.report.Coverage["victims with a lock on a stopped shard"]++
		if wait.isGranted() && wait.End < f.getEnd() {
			c.addViolation("P7 early regrant", "%q got %q from victim %q at %d, while the shard of the victim's key %q was stopped",
				waiter.Label, edge.Key, victim.Label, wait.End, heldKey)
		}
	}
}

// findWait returns the index of the call that requested edge, or -1.
func (a *attempt) findWait(edge client.CycleMember) int {
	return slices.IndexFunc(a.Calls, func(call *lockCall) bool {
		// A writer waits for a prefix in a mode that is not exclusive.
		return call.hasKey(edge.Key) && (call.IsExclusive == edge.Exclusive || edge.IsPrefix && call.IsExclusive)
	})
}

// findHeldKey returns the first granted key that matches, or "".
func (a *attempt) findHeldKey(matches func(key string) bool) string {
	for _, call := range a.Calls {
		if index := slices.IndexFunc(call.Keys, matches); index >= 0 && call.isGranted() {
			return call.Keys[index]
		}
	}
	return ""
}

// stopsShardOf is false for a key without a decimal tag, whose shard only a hash would give.
func (f *fault) stopsShardOf(key string) bool {
	if len(f.StoppedShards) == 0 {
		return false
	}
	var tag int
	_, err := fmt.Sscanf(key, "{%d}", &tag)
	return err == nil && slices.Contains(f.StoppedShards, tag%f.ShardCount)
}

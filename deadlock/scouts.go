package deadlock

import (
	"slices"
	"time"
)

// Probes leave jumps only behind them, so a cycle of under a hundred members takes almost one hop for each. On a slow
// network that is too long. There, each wait sends a scout: a probe without a rank that only collects a jump of minJumpHops.

const (
	// minSlowRoundTrip is the least argument of Detector.SetRoundTrip that enables scouts.
	minSlowRoundTrip = 40 * time.Millisecond
	// scoutCost limits the scouts of all Detectors of a Scheduler. A wait beyond that budget gets none.
	scoutCost = time.Millisecond
)

// SetRoundTrip reports the usual round trip between shards. It is optional. From 40 ms on,
// each wait of a transaction that holds locks may cost about ten more messages, and long cycles take fewer hops.
func (d *Detector) SetRoundTrip(roundTrip time.Duration) {
	wasSlow := d.env.roundTrip >= minSlowRoundTrip
	if d.env.roundTrip = roundTrip; wasSlow || roundTrip < minSlowRoundTrip || d.env.isClosed {
		return
	}
	txns := slices.SortedFunc(d.graph.waits.Keys, TxnID.Compare)
	for _, txn := range txns {
		d.chaser.launchScout(d.graph.waits.Get(txn))
	}
}

// scheduleScout waits for a round trip, so that the later waits of a cycle that closes at once have arrived.
func (c *chaser) scheduleScout(wait *waitState) {
	if c.env.roundTrip >= minSlowRoundTrip && len(wait.HeldShards) > 0 {
		c.env.schedule(c.env.roundTrip, func() { c.launchScout(wait) })
	}
}

func (c *chaser) launchScout(wait *waitState) {
	scouts, now := &c.env.options.Scheduler.scouts, c.env.host.Now()
	if wait.isPending() && len(wait.HeldShards) > 0 && wait.jump == nil && scouts.getDelay(now) == 0 {
		scouts.addExpense(now, scoutCost)
		c.handleScout(probePath{}, wait)
	}
}

// handleScout continues a scout that has arrived through wait. It ends at a shared lock, and on a short cycle.
func (c *chaser) handleScout(path probePath, wait *waitState) {
	if slices.ContainsFunc(path.members, func(m member) bool { return m.wait == wait.ID }) {
		return
	}
	path = c.graph.extendPath(path, wait)
	if start := path.members[0]; len(path.members) > minJumpHops {
		c.env.send(start.shard, &jump{wait: start.wait, members: path.members[1:]})
	} else if lock := wait.vertex; !lock.isWidelyShared() && len(c.graph.listHolders(lock)) == 1 {
		scout := probe{origin: lock.id, source: lock.id, path: path, role: roleScout, needsLocation: true}
		c.probes.sendProbes(lock, scout, []TxnID{lock.firstHolder})
	}
}

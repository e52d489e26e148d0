package deadlock

import (
	"maps"
	"slices"
)

const (
	// minHopsForLocation is the path length from which a lock asks where its holders wait.
	// Edges that far down a chain are probed repeatedly, which repays the extra message.
	minHopsForLocation = 2
	// minEvictionSize is the size up to which a locationCache is never searched for released holders.
	minEvictionSize = 16
)

// locationCache says where holders wait, so that probes can skip their coordinators.
type locationCache struct {
	entries map[TxnID]waitLocation
	// liveCount is the number of entries after the last eviction.
	liveCount int
}

func (c *locationCache) hasShard(shard ShardID) (exists bool) {
	for _, location := range c.entries {
		exists = exists || location.shard == shard
	}
	return exists
}

// deliver also evicts the entries of released holders, in amortized constant time.
// Evicting each at its release would cost every transaction a lookup.
func (l *waitLocation) deliver(d *Detector) {
	if len(d.vertices) == 0 {
		return
	}
	c := &d.locations
	c.entries[l.wait.Txn] = *l
	if len(c.entries) > 2*c.liveCount+minEvictionSize {
		maps.DeleteFunc(c.entries, func(holder TxnID, _ waitLocation) bool { return !d.host.HoldsLocks(holder) })
		c.liveCount = len(c.entries)
	}
}

// admitFanOut reports whether lock may probe its holders now. If not, it suspends lock.
func (d *Detector) admitFanOut(lock *vertex) bool {
	if lock.holderCount == 0 {
		d.listHolders(lock)
	}
	if lock.suspension.isSuspended || lock.sharedFanOutCount >= lock.getMaxSharedFanOuts() || lock.budgets.fanOuts.getDelay(d.host.Now()) > 0 {
		d.suspendProbes(lock)
		return false
	}
	return true
}

// fanOut is probeHolders at the expense of the lock's budget.
func (d *Detector) fanOut(lock *vertex, template probe) {
	d.probeHolders(lock, template)
	lock.budgets.fanOuts.addExpense(d.host.Now(), lock.getFanOutCost())
	if lock.holderCount > 1 {
		lock.sharedFanOutCount++
	}
}

// probeHolders sends a copy of template along every edge that may leave lock, its source.
func (d *Detector) probeHolders(lock *vertex, template probe) {
	assertInvariant(!lock.suspension.isSuspended, "a suspended lock sends a probe")
	assertInvariant(template.getRank() == lock.rank, "a probe does not carry the rank of its source")
	lock.highestOriginRank = template.originRank
	holders := d.listHolders(lock)
	template.isBranched = template.isBranched || len(holders) > 1
	template.needsLocation = template.hopCount >= minHopsForLocation && !lock.isWidelyShared()
	if len(holders) > maxMessagesPerBatch {
		holders = slices.Clone(holders)
	}
	d.sendProbes(lock, template, holders)
}

func (d *Detector) sendProbes(lock *vertex, template probe, holders []TxnID) {
	for _, holder := range takeBatch(&holders, maxMessagesPerBatch) {
		location, isKnown := d.locations.entries[holder]
		if wait := d.waits.Get(holder); wait != nil {
			if wait.vertex == lock {
				continue // See upgraders.
			}
			location, isKnown = waitLocation{wait: wait.ID, shard: d.options.Shard}, true
		}
		next := template
		template.role = max(template.role, roleTrailing)
		if isKnown {
			next.target, next.route = location.wait, routeDirect
			d.send(location.shard, &next)
		} else {
			next.target, next.route = WaitID{Txn: holder}, routeViaCoordinator
			d.host.SendToCoordinator(Message{&next})
		}
	}
	if len(holders) > 0 {
		nextTemplate, remaining := template, holders // Only these copies escape to the heap.
		d.queueJob(1, func() { d.sendProbes(lock, nextTemplate, remaining) })
	}
}

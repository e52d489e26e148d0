package deadlock

import (
	"maps"
	"slices"
	"time"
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

// probeSender sends a probe from a lock to the wait of each of its holders.
type probeSender struct {
	env       *environment
	graph     *lockGraph
	locations locationCache
}

// addLocation also evicts the entries of released holders, in amortized constant time.
// Evicting each at its release would cost every transaction a lookup.
func (s *probeSender) addLocation(l *waitLocation) {
	if len(s.graph.vertices) == 0 {
		return
	}
	c := &s.locations
	c.entries[l.wait.Txn] = *l
	if len(c.entries) > 2*c.liveCount+minEvictionSize {
		maps.DeleteFunc(c.entries, func(holder TxnID, _ waitLocation) bool { return !s.env.host.HoldsLocks(holder) })
		c.liveCount = len(c.entries)
	}
}

// fanOut is probeHolders at the expense of the lock's budget.
func (s *probeSender) fanOut(lock *vertex, template probe) {
	s.probeHolders(lock, template)
	lock.budgets.fanOuts.addExpense(s.env.host.Now(), lock.getFanOutCost())
	if lock.holderCount > 1 {
		lock.sharedFanOutCount++
	}
	if lock.isWidelyShared() {
		s.env.options.Scheduler.wideProbes.addExpense(s.env.host.Now(), time.Duration(min(lock.holderCount, maxWideHolders))*wideProbeCost)
	}
}

// probeHolders sends a copy of template along every edge that may leave lock, its source.
func (s *probeSender) probeHolders(lock *vertex, template probe) {
	assertInvariant(!lock.suspension.isSuspended, "a suspended lock sends a probe")
	assertInvariant(template.getRank() == lock.rank, "a probe does not carry the rank of its source")
	lock.highestOriginRank = template.originRank
	holders := s.graph.listHolders(lock)
	template.isBranched = template.isBranched || len(holders) > 1
	template.needsLocation = template.hopCount >= minHopsForLocation && !lock.isWidelyShared()
	if len(holders) > maxMessagesPerBatch {
		holders = slices.Clone(holders)
	}
	s.sendProbes(lock, template, holders)
}

func (s *probeSender) sendProbes(lock *vertex, template probe, holders []TxnID) {
	for _, holder := range takeBatch(&holders, maxMessagesPerBatch) {
		location, isKnown := s.locations.entries[holder]
		if wait := s.graph.waits.Get(holder); wait != nil {
			if wait.vertex == lock {
				continue // See upgraders.
			}
			location, isKnown = waitLocation{wait: wait.ID, shard: s.env.shard}, true
		}
		next := template
		template.role = max(template.role, roleTrailing)
		if isKnown {
			next.target, next.route = location.wait, routeDirect
			s.env.send(location.shard, &next)
		} else {
			next.target, next.route = WaitID{Txn: holder}, routeViaCoordinator
			s.env.host.SendToCoordinator(Message{&next})
		}
	}
	if len(holders) > 0 {
		nextTemplate, remaining := template, holders // Only these copies escape to the heap.
		s.env.queueJob(1, func() { s.sendProbes(lock, nextTemplate, remaining) })
	}
}

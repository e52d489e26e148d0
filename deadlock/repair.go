package deadlock

import (
	"maps"
	"slices"
)

// minRepairInterval merges the repairs that a series of link resets or leader changes requests.
const minRepairInterval = budgetWindow / 2

// repairer repeats the probes that may have been lost, in one repair at a time.
type repairer struct {
	env    *environment
	graph  *lockGraph
	probes *probeSender
	// isActive is set from the start of a repair until minRepairInterval after its last probe.
	isActive bool
	// isRequested is set if another repair must follow.
	isRequested bool
}

func (r *repairer) repair() {
	clear(r.probes.locations.entries)
	if r.isActive {
		r.isRequested = true
	} else if len(r.graph.vertices) > 0 {
		r.isActive = true
		r.repairLocks(slices.Sorted(maps.Keys(r.graph.vertices)))
	}
}

func (r *repairer) repairShard(shard ShardID) {
	if shard == r.env.shard || r.probes.locations.hasShard(shard) {
		r.repair()
	}
}

// repairHolder skips a suspended lock, which probes all its holders when it resumes.
func (r *repairer) repairHolder(txn TxnID) {
	delete(r.probes.locations.entries, txn)
	for _, key := range slices.Clone(r.graph.listHeldKeys(txn)) {
		if lock := r.graph.vertices[key]; lock != nil && !lock.suspension.isSuspended {
			template := lock.makeProbe()
			lock.highestOriginRank, template.isBranched = template.originRank, lock.holderCount > 1
			r.probes.sendProbes(lock, template, []TxnID{txn})
		}
	}
}

// repairLocks probes from the locks of keys. It leaves their budgets alone, so that a repair causes no sweep.
func (r *repairer) repairLocks(keys []string) {
	for workCount := 0; len(keys) > 0 && workCount < maxMessagesPerBatch; keys = keys[1:] {
		workCount++
		if lock := r.graph.vertices[keys[0]]; lock != nil && !lock.suspension.isSuspended {
			r.probes.probeHolders(lock, lock.makeProbe())
			workCount += lock.holderCount
		}
	}
	if len(keys) > 0 {
		r.env.queueJob(1, func() { r.repairLocks(keys) })
		return
	}
	r.env.schedule(minRepairInterval, func() {
		isRequested := r.isRequested
		r.isActive, r.isRequested = false, false
		if isRequested {
			r.repair()
		}
	})
}

func (r *repairer) repairPeriodically() {
	r.env.schedule(max(r.env.options.RepairInterval, minRepairInterval), func() {
		r.repair()
		r.repairPeriodically()
	})
}

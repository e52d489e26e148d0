package deadlock

import (
	"maps"
	"slices"
)

// minRepairInterval merges the repairs that a series of link resets or leader changes requests.
const minRepairInterval = budgetWindow / 2

// repairState limits a Detector to one repair at a time.
type repairState struct {
	// isActive is set from the start of a repair until minRepairInterval after its last probe.
	isActive bool
	// isRequested is set if another repair must follow.
	isRequested bool
}

// Repair probes again from every contended lock. Call it after messages from this
// shard may have been lost. Each probe stops after one edge unless one was.
func (d *Detector) Repair() {
	clear(d.locations.entries)
	if d.repair.isActive {
		d.repair.isRequested = true
	} else if len(d.vertices) > 0 {
		d.repair.isActive = true
		d.repairLocks(slices.Sorted(maps.Keys(d.vertices)))
	}
}

// RepairShard is Repair for the case that only messages to shard may have been lost.
func (d *Detector) RepairShard(shard ShardID) {
	if shard == d.options.Shard || d.locations.hasShard(shard) {
		d.Repair()
	}
}

// repairLocks probes from the locks of keys. It leaves their budgets alone, so that a repair causes no sweep.
func (d *Detector) repairLocks(keys []string) {
	for workCount := 0; len(keys) > 0 && workCount < maxMessagesPerBatch; keys = keys[1:] {
		workCount++
		if lock := d.vertices[keys[0]]; lock != nil && !lock.suspension.isSuspended {
			d.probeHolders(lock, lock.makeProbe())
			workCount += lock.holderCount
		}
	}
	if len(keys) > 0 {
		d.queueJob(1, func() { d.repairLocks(keys) })
		return
	}
	d.schedule(minRepairInterval, func() {
		isRequested := d.repair.isRequested
		d.repair = repairState{}
		if isRequested {
			d.Repair()
		}
	})
}

func (d *Detector) repairPeriodically() {
	d.schedule(max(d.options.RepairInterval, minRepairInterval), func() {
		d.Repair()
		d.repairPeriodically()
	})
}

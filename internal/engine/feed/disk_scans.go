package feed

import "slices"

// maxDiskScans of an event loop hold blocks of the retained log, about 2 MiB each.
const maxDiskScans = 8

// diskScans bounds the memory of the scans that read from the disk. A scan keeps its blocks for its next request, unless another needs the slot.
type diskScans struct {
	// holders are ordered from the least recently used, and waiters from the oldest.
	holders, waiters []*scan
}

func removeScan(scans []*scan, removed *scan) []*scan {
	return slices.DeleteFunc(scans, func(other *scan) bool { return other == removed })
}

// tryAcquire gives c a slot, or else continues its request once there may be one.
func (d *diskScans) tryAcquire(c *scan) bool {
	if index := slices.Index(d.holders, c); index >= 0 {
		d.holders = append(slices.Delete(d.holders, index, index+1), c)
		return true
	}
	if !slices.Contains(d.waiters, c) {
		d.waiters = append(d.waiters, c)
	}
	if first := slices.IndexFunc(d.waiters, func(waiter *scan) bool { return waiter.request != nil }); d.waiters[first] != c {
		return false
	}
	if len(d.holders) == maxDiskScans {
		// A block that nobody has used is not dropped, so that each read from a slow disk advances its scan.
		idle := slices.IndexFunc(d.holders, func(holder *scan) bool { return holder.request == nil && !holder.awaitsBlock })
		if idle < 0 {
			return false
		}
		d.holders[idle].log, d.holders[idle].usesDisk = nil, false
		d.holders = slices.Delete(d.holders, idle, idle+1)
	}
	d.holders, d.waiters = append(d.holders, c), removeScan(d.waiters, c)
	d.wakeWaiter()
	return true
}

func (d *diskScans) release(c *scan) {
	d.holders, d.waiters = removeScan(d.holders, c), removeScan(d.waiters, c)
	d.wakeWaiter()
}

// wakeWaiter must be called when a holder or a waiter has answered its request.
func (d *diskScans) wakeWaiter() {
	if first := slices.IndexFunc(d.waiters, func(waiter *scan) bool { return waiter.request != nil }); first >= 0 {
		d.waiters[first].scheduleRead(0)
	}
}

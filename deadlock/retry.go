package deadlock

import (
	"slices"
	"time"
)

// A failed candidate is retried after minRetryDelay, doubled up to maxRetryDoublings times.
const (
	minRetryDelay     = 250 * time.Microsecond
	maxRetryDoublings = 9
)

// rejectCandidate tells the origin, where the last member waits, that its candidate is stale.
func (d *Detector) rejectCandidate(members []member) {
	if len(members) > 0 {
		last := members[len(members)-1]
		d.send(last.shard, &rejection{wait: last.wait})
	}
}

func (r *rejection) deliver(d *Detector) {
	if wait := d.findWait(r.wait); wait != nil {
		if index := slices.IndexFunc(wait.resolutions, func(suspected *resolution) bool { return !suspected.isDeclared }); index >= 0 {
			d.finishResolution(wait.resolutions[index], false)
		}
	}
	d.retryDetection(r.wait, false)
}

// retryDetection runs when a candidate has ended. The edge by which its probe returned is still
// out of rank order, and may be part of another cycle.
func (d *Detector) retryDetection(id WaitID, isBroken bool) {
	wait := d.findWait(id)
	if wait == nil {
		return
	}
	if !isBroken {
		if len(wait.resolutions) == 0 {
			wait.presumedVictimUntil = 0
		}
		d.rebuildJump(wait)
	}
	if wait.Floor < wait.vertex.rank {
		return
	}
	lock := wait.vertex
	if isBroken {
		lock.failureCount = 0
		d.restoreRankOrder(wait, yieldDelay)
		return
	}
	d.scheduleRetry(wait, minRetryDelay<<lock.failureCount)
	lock.failureCount = min(lock.failureCount+1, maxRetryDoublings)
}

func (d *Detector) scheduleRetry(wait *waitState, delay time.Duration) {
	d.host.Schedule(delay, func() { d.retryIfPending(wait) })
}

func (d *Detector) retryIfPending(wait *waitState) {
	if !d.isClosed && wait.isPending() {
		d.restoreRankOrder(wait, 0)
	}
}

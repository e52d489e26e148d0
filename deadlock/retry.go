package deadlock

import (
	"time"
)

// A failed candidate is retried after minRetryDelay, doubled up to maxRetryDoublings times.
const (
	minRetryDelay     = 250 * time.Microsecond
	maxRetryDoublings = 9
)

// presumedVictimTimeout is how long the search ignores a wait that is about to be aborted.
const presumedVictimTimeout = 250 * time.Millisecond

// retrier restarts the search from a wait whose candidate cycle has ended, or may have been lost.
type retrier struct {
	env    *environment
	graph  *lockGraph
	chaser *chaser
}

// rejectCandidate tells the origin, where the last member waits, that its candidate is stale.
func (r *retrier) rejectCandidate(members []member) {
	if len(members) > 0 {
		last := members[len(members)-1]
		r.env.send(last.shard, &rejection{wait: last.wait})
	}
}

// retryDetection runs when a candidate has ended. The edge by which its probe returned is still
// out of rank order, and may be part of another cycle.
func (r *retrier) retryDetection(id WaitID, isBroken bool) {
	wait := r.graph.findWait(id)
	if wait == nil {
		return
	}
	if !isBroken {
		if len(wait.resolutions) == 0 {
			wait.presumedVictimUntil = 0
		}
		r.rebuildJump(wait)
	}
	if wait.Floor < wait.vertex.rank {
		return
	}
	lock := wait.vertex
	if isBroken {
		lock.failureCount = 0
		r.chaser.restoreRankOrder(wait, yieldDelay)
		return
	}
	r.scheduleRetry(wait, minRetryDelay<<lock.failureCount)
	lock.failureCount = min(lock.failureCount+1, maxRetryDoublings)
}

func (r *retrier) scheduleRetry(wait *waitState, delay time.Duration) {
	r.env.host.Schedule(delay, func() { r.retryIfPending(wait) })
}

func (r *retrier) retryIfPending(wait *waitState) {
	if !r.env.isClosed && wait.isPending() {
		r.chaser.restoreRankOrder(wait, 0)
	}
}

// presumeVictim makes probes and sweeps ignore wait, because every cycle through it is about to be broken.
// The presumption ends when the resolution fails, or at a timeout from its start: a resolution
// that waits for an unreachable shard must not hide another cycle through the same wait.
func (r *retrier) presumeVictim(wait *waitState) {
	if !r.graph.isPresumedVictim(wait) {
		wait.presumedVictimUntil = r.env.host.Now() + presumedVictimTimeout
		wait.presumptionTimer = r.env.timeouts.startTimeout(presumedVictimTimeout, func() { r.retryIfPending(wait) })
	}
}

package admission

import (
	"time"

	"github.com/edgechase/edgechase/internal/engine/loop"
)

// surgePacer reverses the slow start of a surging table while the event loop is behind its input. The surge then
// waits at its own gate, and not in the queues that all tables share.
type surgePacer struct {
	demand  *demand
	getLoad func() loop.Load
	// peakDelayedCount is 0 unless a surge has caused the gate's backlog, which can outlast it.
	peakDelayedCount int
	// growthTime is for how long that backlog has grown while the table was throttled.
	growthTime time.Duration
}

// shouldThrottle must be called at each tick of an open gate that delays transactions.
func (p *surgePacer) shouldThrottle(now time.Duration, delayedCount int) bool {
	if now >= p.demand.throttledUntil {
		p.growthTime = 0
	}
	if p.demand.isSurging() && delayedCount > p.peakDelayedCount {
		p.peakDelayedCount = delayedCount
		p.growthTime += tickInterval
	}
	if p.peakDelayedCount == 0 || p.getLoad() == loop.LoadNormal {
		return false
	}
	p.demand.markThrottled(now)
	return true
}

func (p *surgePacer) endBacklog() { p.peakDelayedCount = 0 }

// isExhausted reports whether the surge has outlasted a burst, so that its backlog would grow without bound.
func (p *surgePacer) isExhausted(now time.Duration) bool {
	return p.growthTime > maxBurstDuration && now < p.demand.throttledUntil
}

package admission

import (
	"time"

	"github.com/edgechase/edgechase/internal/engine/loop"
)

// surgePacer pauses the slow start of a surging table while the event loop is behind its input. The surge then
// waits at its own gate, and not in the queues that all tables share. It starts as fast as its transactions end.
type surgePacer struct {
	demand  *demand
	getLoad func() loop.Load
	// pausedTime is the sum of the pauses since the table became throttled.
	pausedTime time.Duration
}

// tryPause runs at each tick of a slow start, and reports whether its limit must stay as it is.
func (p *surgePacer) tryPause(now time.Duration) bool {
	if !p.demand.isSurging() || p.getLoad() == loop.LoadNormal {
		return false
	}
	if now >= p.demand.throttledUntil {
		p.pausedTime = 0
	}
	p.pausedTime += tickInterval
	p.demand.markThrottled(now)
	return true
}

// isExhausted reports whether the surge has outlasted a burst. Delaying further arrivals would only add to its backlog.
func (p *surgePacer) isExhausted(now time.Duration) bool {
	return p.pausedTime > maxBurstDuration && now < p.demand.throttledUntil
}

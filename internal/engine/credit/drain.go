package credit

import (
	"time"

	"github.com/edgechase/edgechase/internal/engine/loop"
)

// A drain divides a window by drainDivisor for drainTripCount round trips, or for minDrainDuration.
// Shorter or shallower drains let the baselines of competing senders rise with their own queue.
const (
	drainDivisor     = 8
	drainTripCount   = 3
	minDrainDuration = 30 * time.Millisecond
	maxDrainDuration = baselinePeriod * 7 / 8
)

// drain shrinks all full windows of the cluster at the start of each baselinePeriod. A standing queue would otherwise become the baseline.
type drain struct {
	// expiry is one baselinePeriod after the window was last full. A window with spare credit builds no queue.
	expiry   time.Duration
	duration time.Duration
	// endTime follows the last time at which the drain was active.
	endTime time.Duration
}

func (d *drain) recordFullWindow(now time.Duration) { d.expiry = now + baselinePeriod }

// mayHaveMetQueue reports whether a transfer was sent through a full window, and after the last drain.
func (d *drain) mayHaveMetQueue(sendTime, now time.Duration) bool {
	return now < d.expiry && sendTime >= d.endTime
}

func (d *drain) isActive(context *loop.Context, roundTrip time.Duration) bool {
	// Timestamps agree among nodes that exchange messages, even if their wall clocks do not.
	if context.Now() < d.expiry && time.Duration(context.NextTimestamp())%baselinePeriod < d.duration {
		d.endTime = context.Now() + 1
		return true
	}
	// A queue needs one round trip to drain and a sample needs another, or its delay would become the baseline.
	d.duration = max(min(max(drainTripCount*roundTrip, minDrainDuration), baselinePeriod/3), min(2*roundTrip, maxDrainDuration))
	return false
}

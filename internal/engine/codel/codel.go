// Package codel tells overload from the queue that a pause or a burst leaves, which drains by itself.
//
// Pauses do not become rarer when less is admitted. If they marked transactions,
// the windows of a cluster with noisy machines would shrink while all its resources were idle.
package codel

import (
	"time"

	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// Interval is how long a queue must stay above wire.TargetQueueDelay before it marks.
	Interval = 5 * wire.TargetQueueDelay
	// A queue that shrinks by minDrainedDelay in that time shows that its resource has a tenth of its time to spare.
	minDrainedDelay = Interval / 10
	// The delay that a mark reports grows by at most 1/agePerDelay of the time for which its queue has stood.
	agePerDelay = 10
)

// Filter follows the delay of one queue. Like CoDel, it looks at the lowest delay of each Interval, and not at the peak.
type Filter struct {
	// startTime and intervalEnd are 0 while the delay is at most wire.TargetQueueDelay.
	startTime, intervalEnd     time.Duration
	minDelay, previousMinDelay time.Duration
	isStanding                 bool
}

// WeighDelay returns the weight of the mark for a transaction that meets delay, or 0.
//
// Only heavy marks can limit a class of which few transactions reach a saturated resource.
// But among many resources one is always slow for a moment, so a queue earns them only by lasting.
func (f *Filter) WeighDelay(delay, now time.Duration) wire.MarkWeight {
	if !f.addSample(delay, now) {
		return 0
	}
	return wire.WeighDelay(min(delay, wire.TargetQueueDelay+1+(now-f.startTime-Interval)/agePerDelay))
}

// addSample reports whether the queue has failed to drain in some interval since it was last short.
// It then stands until it is short again, or windows would regrow as soon as the first marks took effect.
func (f *Filter) addSample(delay, now time.Duration) bool {
	switch f.minDelay = min(f.minDelay, delay); {
	case delay <= wire.TargetQueueDelay:
		*f = Filter{}
	case f.intervalEnd == 0:
		*f = Filter{startTime: now, intervalEnd: now + Interval, minDelay: delay, previousMinDelay: delay}
	case now >= f.intervalEnd:
		f.isStanding = f.isStanding || f.minDelay >= f.previousMinDelay-minDrainedDelay
		f.intervalEnd, f.minDelay, f.previousMinDelay = now+Interval, delay, f.minDelay
	}
	return f.isStanding
}

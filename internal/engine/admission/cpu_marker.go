package admission

import (
	"math/rand/v2"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// standingQueueTime is how long a loop's queue must stay above wire.TargetQueueDelay before it marks.
	standingQueueTime = 5 * wire.TargetQueueDelay
	// A queue that shrinks by minDrainedDelay in that time shows that the loop has a tenth of its time to spare.
	minDrainedDelay = standingQueueTime / 10
	// The delay that a mark reports grows by at most 1/agePerDelay of the time for which its queue has stood.
	agePerDelay = 10
	// bytesPerRow is the payload that takes about as much CPU time as locking one row.
	bytesPerRow = 2 << 10
	// All costs are halved when one reaches maxCost, so they cover the last few thousand rows.
	maxCost         = 4096 * bytesPerRow
	costBucketCount = 256
)

// CPUMarker marks transactions while an event loop is behind its input. It marks each class in proportion to
// the work that it causes, so the classes that ask for less than an equal share keep their rate.
type CPUMarker struct {
	costs       [costBucketCount]int32
	highestCost int32
	queue       standingQueue
}

// Charge records work of class on this loop.
func (m *CPUMarker) Charge(class model.Class, rowCount, byteCount int) {
	cost := &m.costs[class%costBucketCount]
	*cost += int32(min(rowCount*bytesPerRow+byteCount, maxCost))
	if m.highestCost = max(m.highestCost, *cost); m.highestCost >= maxCost {
		m.highestCost /= 2
		for index := range m.costs {
			m.costs[index] /= 2
		}
	}
}

// DrawWeight returns the weight of the mark for a transaction of class that meets queueDelay, or 0.
func (m *CPUMarker) DrawWeight(class model.Class, queueDelay, now time.Duration, random *rand.Rand) wire.MarkWeight {
	if m.queue.addSample(queueDelay, now) && random.Int32N(m.highestCost+1) <= m.costs[class%costBucketCount] {
		return wire.WeighDelay(min(queueDelay, m.queue.getMaxDelay(now)))
	}
	return 0
}

// standingQueue tells overload from the queue that a pause or a burst leaves, which drains by
// itself. Like CoDel, it looks at the lowest delay of each interval, and not at the queue's peak.
type standingQueue struct {
	// startTime and intervalEnd are 0 while the delay is at most wire.TargetQueueDelay.
	startTime, intervalEnd     time.Duration
	minDelay, previousMinDelay time.Duration
	isStanding                 bool
}

// getMaxDelay bounds the weight of a mark. Only heavy marks can limit a class of which few transactions reach a saturated
// loop. But among many loops one is always slow for a moment, so a queue earns them only by lasting.
func (q *standingQueue) getMaxDelay(now time.Duration) time.Duration {
	return wire.TargetQueueDelay + 1 + (now-q.startTime-standingQueueTime)/agePerDelay
}

// addSample reports whether the queue has failed to drain in some interval since it was last short.
// It then stands until it is short again, or windows would regrow as soon as the first marks took effect.
func (q *standingQueue) addSample(delay, now time.Duration) bool {
	switch q.minDelay = min(q.minDelay, delay); {
	case delay <= wire.TargetQueueDelay:
		*q = standingQueue{}
	case q.intervalEnd == 0:
		*q = standingQueue{startTime: now, intervalEnd: now + standingQueueTime, minDelay: delay, previousMinDelay: delay}
	case now >= q.intervalEnd:
		q.isStanding = q.isStanding || q.minDelay >= q.previousMinDelay-minDrainedDelay
		q.intervalEnd, q.minDelay, q.previousMinDelay = now+standingQueueTime, delay, q.minDelay
	}
	return q.isStanding
}

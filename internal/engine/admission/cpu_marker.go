package admission

import (
	"math/rand/v2"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/codel"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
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
	queue       codel.Filter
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
	return m.DrawShare(class, m.queue.WeighDelay(queueDelay, now), random)
}

// DrawShare returns weight with the probability of the work of class relative to the largest class's, and otherwise 0.
func (m *CPUMarker) DrawShare(class model.Class, weight wire.MarkWeight, random *rand.Rand) wire.MarkWeight {
	if weight > 0 && random.Int32N(m.highestCost+1) <= m.costs[class%costBucketCount] {
		return weight
	}
	return 0
}

package admission

import (
	"cmp"
	"time"
)

const (
	// The windows of one class start with a sum of initialWindowSum over all loops, and keep at least
	// minWindowSum. Rows and disks are shared by all loops, so constants per loop would overload a large cluster.
	initialWindowSum = 160.0
	minWindowSum     = 20.0
	// stalledSizeFactor lowers that bound for a stall. Slots that are used again at each
	// slotTimeout would admit more than a thrashing table serves, and it would never drain.
	stalledSizeFactor = 0.25
	// minHeadroom keeps random arrivals from being delayed on a loop that has few of them.
	minHeadroom = 4.0

	// A congested window is stable when one transaction in five is marked.
	decreasePerMark = 0.5
	congestedGrowth = 0.125
	// maxDecreasePerRound is half of TCP's, because a window regrows only by congestedGrowth per round.
	maxDecreasePerRound = 0.25
	// recoveryGrowth replaces it two rounds after the last mark of a CPU, or each burst of steal time would cost seconds. A full disk also marks in bursts.
	recoveryGrowth = 0.5
	// slowStartGrowth doubles a window each time that its transactions have all ended.
	slowStartGrowth = 1.0

	// A window is congested while over congestedMarkShare of about its last markSampleCount
	// transactions were marked, until congestionMemory after the last mark.
	congestedMarkShare = 0.02
	markSampleCount    = 64.0
	congestionMemory   = time.Second
)

// window is the number of transactions that a Limiter runs at once. Below 1, it is the share of time for which it runs one.
type window struct {
	size, minSize float64
	// headroom is how far size may exceed twice its use. An unused window would admit a whole burst at once.
	headroom float64
	// maxHeadroom bounds headroom, unless it is 0.
	maxHeadroom  float64
	markShare    float64
	lastMarkTime time.Duration
	// Until roundEnd, marks from queues leave at least roundMinSize.
	roundEnd     time.Duration
	roundMinSize float64
	lastDecay    time.Duration
	// divisor shares the lower bounds and headroom among the loop's congested classes. It is at least 1.
	divisor float64
	// interruptedCount slots belong to transactions that have waited for a route. They show nothing about
	// the cluster's capacity, and all continue at the heal, so they are neither doubled nor replaced.
	interruptedCount int
}

func newWindow(loopCount int) window {
	initialSize := initialWindowSum / float64(loopCount)
	return window{size: initialSize, divisor: 1, minSize: min(minWindowSum/float64(loopCount), 1), headroom: max(initialSize, minHeadroom)}
}

func (w *window) hasFreeSlot(slotCount int) bool { return float64(slotCount+1) <= max(w.size, 1) }

func (w *window) isCongested(now time.Duration) bool {
	return now < w.lastMarkTime+congestionMemory && w.hasManyMarks()
}

// getSampleCount covers a whole round, or a large window would return to slow start between two bursts of marks.
func (w *window) getSampleCount() float64 { return max(markSampleCount, w.size) }

func (w *window) hasManyMarks() bool { return w.markShare > congestedMarkShare }

func (w *window) getMinSize() float64 { return w.minSize / w.divisor }

func (w *window) getMaxSize(slotCount int) float64 {
	return float64(2*slotCount-w.interruptedCount) + min(w.headroom/w.divisor, cmp.Or(w.maxHeadroom, w.headroom))
}

func (w *window) removeInterruptedSlot() {
	w.interruptedCount--
	w.decrease(1, w.headroom)
}

// shrinkForConflict follows a mark at a lock. At the end of a stall, all its waiters get one at once.
// An earlier window admitted them, so their marks are bounded like those of a pause.
func (w *window) shrinkForConflict(admissionTime, now time.Duration) {
	if now-admissionTime > congestionMemory {
		w.shrinkForQueue(1, slotTimeout, now)
	} else {
		w.shrink(1, w.getMinSize(), now)
	}
}

// shrinkForQueue follows a mark from a CPU, a disk or a link. The marks of one slotTime all predate the effect
// of the first, and one pause of a node gives hundreds, so together they remove at most maxDecreasePerRound.
func (w *window) shrinkForQueue(weight float64, slotTime, now time.Duration) {
	if now >= w.roundEnd {
		w.roundEnd, w.roundMinSize = now+min(slotTime, slotTimeout), max(w.size*(1-maxDecreasePerRound), w.getMinSize())
	}
	w.shrink(weight, w.roundMinSize, now)
}

func (w *window) shrink(weight, lowerBound float64, now time.Duration) {
	w.decrease(weight*decreasePerMark, lowerBound)
	w.markShare += (1 - w.markShare) * min(weight/w.getSampleCount(), 1)
	w.lastMarkTime = now
}

func (w *window) removeStalledSlot() { w.decrease(1, w.getMinSize()*stalledSizeFactor) }

func (w *window) decrease(slotCount, lowerBound float64) {
	w.size = max(w.size-slotCount*min(w.size, 1), min(w.size, lowerBound))
}

// grow follows an unmarked transaction, which is one of slotCount.
func (w *window) grow(slotCount int, growth float64) {
	if !w.hasManyMarks() {
		w.divisor = 1
	}
	w.size = max(w.size, min(w.size+growth*min(w.size, 1), w.getMaxSize(slotCount)))
	w.markShare -= w.markShare / w.getSampleCount()
}

// decayUnused removes the unused part gradually, because the transactions of one disk sync all end together.
func (w *window) decayUnused(slotCount int, now time.Duration) {
	if excess := w.size - w.getMaxSize(slotCount); excess > 0 {
		w.size -= excess * min(float64(now-w.lastDecay)/float64(slotTimeout), 1)
	}
	w.lastDecay = now
}

// getPause returns how long the slot stays empty after it was used for slotTime.
func (w *window) getPause(slotTime time.Duration) time.Duration {
	return min(time.Duration(float64(slotTime)*max(1/w.size-1, 0)), time.Duration(w.divisor*float64(congestionMemory)))
}

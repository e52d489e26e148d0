package credit

import "time"

const (
	// baselinePeriod is the interval at which baselines are measured again.
	baselinePeriod = time.Second
	// costPeriod is that interval for the cost per byte. Few large transfers meet an empty queue, even in a drain.
	costPeriod = time.Minute
	// maxQueuedValueDelay bounds the time for which a transfer may wait behind one other large value.
	maxQueuedValueDelay = 20 * time.Millisecond
	// minTimedBytes is the size from which a transfer's own duration can be told from jitter.
	minTimedBytes = 32 << 10
	// A value is large for a resource that takes minValueCost for it.
	minValueCost = 5 * time.Millisecond
	// minFactor and maxFactor bound the change of a window in one round.
	minFactor, maxFactor = 0.25, 1.5
)

// recentMinimum is the least value in the last two periods that had a sample.
type recentMinimum struct {
	current, previous float64
	expiry            time.Duration
}

func (m *recentMinimum) addSample(value float64, now, period time.Duration) {
	if m.expiry == 0 {
		m.current = value
	}
	if now >= m.expiry {
		m.current, m.previous, m.expiry = value, m.current, now+period
	}
	m.current = min(m.current, value)
}

func (m *recentMinimum) get() float64 { return min(m.current, m.previous) }

// delaySignal compares the delays of one resource with their unloaded value.
type delaySignal struct {
	// tolerance is the multiple of the baseline that can occur without any queue.
	tolerance float64
	// Both are in nanoseconds. costPerByte includes the baseline, which may still be unknown at the first large transfer.
	baseline, costPerByte recentMinimum
	// factor is the change of the window that the round's best sample asks for. Only a queue
	// that delays every sample is a standing one; the others are jitter, which no window removes.
	factor float64
	// excess is by how much the last sample exceeded its target.
	excess time.Duration
	jitter jitterMeter
}

// addSample records that byteCount bytes took delay, while this sender may have kept up to queuedBytes in the queue.
// isBetweenDrains means that it did, so that delay must not raise the baseline. A sender may miss a drain while it waits to send a large value.
func (s *delaySignal) addSample(byteCount int, delay, now time.Duration, queuedBytes int, isBetweenDrains bool) {
	unloadedDelay, hasQueue := float64(delay), queuedBytes > 4*minWindowBytes
	if hasQueue && s.baseline.expiry != 0 {
		// A queue that is longer than a drain would become the baseline before its windows had shrunk, and then stay.
		unloadedDelay = min(unloadedDelay, 2*s.baseline.get()+float64(time.Millisecond))
	}
	// Large transfers are too rare for a drain to show them an empty queue, so they never raise the baseline.
	if byteCount < minTimedBytes && (!hasQueue || !isBetweenDrains) || s.baseline.expiry == 0 || float64(delay) < s.baseline.get() {
		s.baseline.addSample(unloadedDelay, now, baselinePeriod)
	}
	if byteCount >= minTimedBytes {
		s.costPerByte.addSample(float64(delay)/float64(byteCount), now, costPeriod)
	}
}

// estimateCost returns the nanoseconds that valueBytes add to the baseline, or 0 if that is unknown.
func (s *delaySignal) estimateCost(valueBytes int) float64 {
	return max(s.costPerByte.get()*float64(valueBytes)-s.baseline.get(), 0)
}

// addJitterSample ignores the falls that the sender causes: if isFallExpected, or by values of valueBytes between small ones.
func (s *delaySignal) addJitterSample(valueBytes int, delay time.Duration, isFallExpected bool) {
	s.jitter.addSample(delay, isFallExpected || valueBytes > maxJitterValueBytes || s.estimateCost(valueBytes) >= float64(minValueCost))
}

// compareDelay updates factor. The target exceeds the unloaded delay of valueBytes by allowance.
func (s *delaySignal) compareDelay(valueBytes int, delay, allowance time.Duration) {
	least := s.baseline.get()
	cost := s.estimateCost(valueBytes)
	target := s.tolerance*least + cost + min(cost, float64(maxQueuedValueDelay)) + float64(allowance+s.jitter.getAllowance())
	excess := float64(delay) - target
	if s.excess = time.Duration(excess); excess > 0 {
		s.factor = max(s.factor, target/float64(delay), minFactor)
	} else {
		s.factor = max(s.factor, 1-(maxFactor-1)*excess/(target-least))
	}
}

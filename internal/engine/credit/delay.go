package credit

import (
	"math/bits"
	"time"
)

const (
	// queueAllowance is the standing delay that a disk or a link may have beyond its scaled baseline.
	queueAllowance = 3 * time.Millisecond
	// baselinePeriod is the interval at which baselines are measured again.
	baselinePeriod = time.Second
	// Transfers have one baseline for each doubling of their size from sizeClassBytes, because their own duration is no queue.
	sizeClassBytes = 64 << 10
	sizeClassCount = 8
)

// baseline is the least delay in the last two periods that had a sample.
type baseline struct {
	current, previous time.Duration
	expiry            time.Duration
}

func (b *baseline) addSample(delay, now time.Duration) (least time.Duration) {
	if b.expiry == 0 {
		b.current = delay
	}
	if now >= b.expiry {
		b.current, b.previous, b.expiry = delay, b.current, now+baselinePeriod
	}
	b.current = min(b.current, delay)
	return min(b.current, b.previous)
}

// delaySignal compares the delays of one resource with their unloaded value.
type delaySignal struct {
	// tolerance is the multiple of the baseline that can occur without any queue.
	tolerance float64
	baselines [sizeClassCount]baseline
	// factor is the change of the window that the round's best sample asks for. Only a queue
	// that delays every sample is a standing one; the others are jitter, which no window removes.
	factor float64
}

// addSample returns the delay up to which a transfer of byteCount bytes counts as not queued. Up to
// inputDelay of it was a wait for a CPU, which admission limits and a smaller window would not shorten.
func (s *delaySignal) addSample(byteCount int, delay, inputDelay, now time.Duration) (target time.Duration) {
	sizeClass := min(bits.Len(uint(byteCount/sizeClassBytes)), sizeClassCount-1)
	least := s.baselines[sizeClass].addSample(delay, now)
	target = time.Duration(s.tolerance*float64(least)) + queueAllowance + inputDelay
	if delay > target {
		s.factor = max(s.factor, float64(target)/float64(delay), minFactor)
	} else {
		s.factor = max(s.factor, 1+(maxFactor-1)*float64(target-delay)/float64(target-least))
	}
	return target
}

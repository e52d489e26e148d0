package eventloop

import "time"

// The values are discussed in journal/overload.md.
const (
	// An overload episode starts once the delay has been above onsetDelay for
	// onsetDuration longer than it has been below.
	onsetDelay    = 50 * time.Millisecond
	onsetDuration = 300 * time.Millisecond
	// maxIterationWeight limits what one iteration adds towards onsetDuration, so that a stall cannot reach it.
	maxIterationWeight = 25 * time.Millisecond
	// A delay that has fallen by 1/drainRateDivisor of the time since its peak is a backlog that drains by itself.
	drainRateDivisor = 10

	// During an episode, any delay above episodeDelay is overload, and extends the episode to episodeDuration.
	episodeDelay    = 15 * time.Millisecond
	episodeDuration = time.Second
)

// overloadDetector distinguishes a standing queue from a stall or burst. Like CoDel,
// it looks at how long the queueing delay stays high, not at the queue's length.
type overloadDetector struct {
	lastIteration       time.Duration
	excessDuration      time.Duration // between 0 and onsetDuration
	peakDelay, peakTime time.Duration // since the delay rose above onsetDelay
	episodeEnd          time.Duration
}

// recordIteration reports whether the loop is overloaded after an iteration that
// ended at now, delay after the arrival of its oldest input.
func (d *overloadDetector) recordIteration(now, delay time.Duration) bool {
	isOverloaded := d.detectStandingQueue(now, delay) || now < d.episodeEnd && delay > episodeDelay
	if isOverloaded {
		d.episodeEnd = now + episodeDuration
	}
	return isOverloaded
}

func (d *overloadDetector) detectStandingQueue(now, delay time.Duration) bool {
	elapsed := now - d.lastIteration
	d.lastIteration = now
	if delay <= onsetDelay {
		d.excessDuration, d.peakDelay = max(d.excessDuration-elapsed, 0), 0
		return false
	}
	d.excessDuration = min(d.excessDuration+min(elapsed, maxIterationWeight), onsetDuration)
	if delay >= d.peakDelay {
		d.peakDelay, d.peakTime = delay, now
	}
	isDraining := d.peakDelay-delay > (now-d.peakTime)/drainRateDivisor
	return d.excessDuration == onsetDuration && !isDraining
}

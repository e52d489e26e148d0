package eventloop

import (
	"time"

	"github.com/edgechase/edgechase/internal/engine/loop"
)

// The values are discussed in journal/overload.md.
const (
	// The load is excessive once the delay has been above onsetDelay for onsetDuration
	// longer than it has been below, and the loop is saturated after saturationDuration.
	onsetDelay         = 50 * time.Millisecond
	onsetDuration      = 300 * time.Millisecond
	saturationDuration = 1500 * time.Millisecond
	// maxIterationWeight limits what one iteration adds towards those durations, so that a stall cannot reach them.
	maxIterationWeight = 25 * time.Millisecond
	// A delay that has fallen by 1/drainRateDivisor of the time since its peak is a backlog that drains by itself.
	drainRateDivisor = 10

	// For episodeDuration after an excessive load, any delay above queuedDelay is excessive again. Saturation
	// returns likewise above onsetDelay, which is higher so that refusing surges alone can end it.
	queuedDelay     = 15 * time.Millisecond
	episodeDuration = time.Second
)

// overloadDetector distinguishes a standing queue from a stall or burst. Like CoDel,
// it looks at how long the queueing delay stays high, not at the queue's length.
type overloadDetector struct {
	lastIteration       time.Duration
	peakDelay, peakTime time.Duration // since the delay rose above onsetDelay
	excess, saturation  episode
}

// episode is the state of one level of overload.
type episode struct {
	// highDelayTime is between 0 and the duration that starts the episode.
	highDelayTime time.Duration
	end           time.Duration
}

// addHighDelayTime reports whether the sum of all changes has reached threshold.
func (e *episode) addHighDelayTime(change, threshold time.Duration) bool {
	e.highDelayTime = min(max(e.highDelayTime+change, 0), threshold)
	return e.highDelayTime == threshold
}

// updateEnd reports whether the level applies at now, and if so extends the episode.
func (e *episode) updateEnd(now time.Duration, mayStart, mayContinue bool) bool {
	isActive := mayStart || mayContinue && now < e.end
	if isActive {
		e.end = now + episodeDuration
	}
	return isActive
}

// recordIteration returns the load after an iteration that ended at now, delay after the arrival of its oldest input.
func (d *overloadDetector) recordIteration(now, delay time.Duration) loop.Load {
	elapsed := now - d.lastIteration
	d.lastIteration = now
	change := min(elapsed, maxIterationWeight)
	if delay <= onsetDelay {
		change, d.peakDelay = -elapsed, 0
	} else if delay >= d.peakDelay {
		d.peakDelay, d.peakTime = delay, now
	}
	isStanding := delay > onsetDelay && d.peakDelay-delay <= (now-d.peakTime)/drainRateDivisor
	isExcessive := d.excess.updateEnd(now, d.excess.addHighDelayTime(change, onsetDuration) && isStanding, delay > queuedDelay)
	isSaturated := d.saturation.updateEnd(now, d.saturation.addHighDelayTime(change, saturationDuration) && isStanding, delay > onsetDelay)
	switch {
	case isSaturated:
		return loop.LoadSaturated
	case isExcessive:
		return loop.LoadExcessive
	case delay > queuedDelay:
		return loop.LoadQueued
	default:
		return loop.LoadNormal
	}
}

// GetLoad returns the load of this loop. A standing queue on another loop of the node, or in the network, raises it.
func (l *Loop) GetLoad() loop.Load {
	switch {
	case l.group.isNetworkSaturated():
		return loop.LoadSaturated
	case l.group.overloadedLoops.Load() > 0:
		return max(l.load, loop.LoadExcessive)
	default:
		return l.load
	}
}

func (l *Loop) recordDelay(now, delay time.Duration) {
	wasOverloaded := l.load >= loop.LoadExcessive
	l.load = l.overload.recordIteration(now, delay)
	switch isOverloaded := l.load >= loop.LoadExcessive; {
	case isOverloaded && !wasOverloaded:
		l.group.overloadedLoops.Add(1)
		l.group.logger.Warn("event loop is overloaded", "loop", l.Context.LoopIndex, "delay", delay)
	case wasOverloaded && !isOverloaded:
		l.group.overloadedLoops.Add(-1)
	}
}

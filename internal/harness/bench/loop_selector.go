package bench

import (
	"math"
	"time"
)

const (
	// targetLoopUtilization leaves room for a burst. A loop with little work spends most of its time on waking up.
	targetLoopUtilization = 0.6
	utilizationInterval   = 100 * time.Millisecond
	// loopRunLength consecutive arrivals go to one loop, and so share a wake-up.
	loopRunLength = 8
)

// loopSelector spreads arrivals over as few of the leading loops as can carry them. It begins with all.
type loopSelector struct {
	loops                     []*eventLoop
	activeCount, arrivalCount int
	// sampleTime is a time of the schedule, and sampleElapsed the time of the run at which the loops' sum was sampleBusyTime.
	sampleTime, sampleElapsed, sampleBusyTime time.Duration
}

func newLoopSelector(loops []*eventLoop) *loopSelector {
	return &loopSelector{loops: loops, activeCount: len(loops)}
}

// selectLoop takes the scheduled time of an arrival.
func (s *loopSelector) selectLoop(start time.Duration) *eventLoop {
	if start-s.sampleTime >= utilizationInterval {
		s.sampleTime = start
		s.addSample(s.loops[0].clock.getElapsed(), sumBusyTime(s.loops))
	}
	s.arrivalCount++
	return s.loops[s.arrivalCount/loopRunLength%s.activeCount]
}

func sumBusyTime(loops []*eventLoop) (busyTime time.Duration) {
	for _, loop := range loops {
		busyTime += time.Duration(loop.busyTime.Load())
	}
	return busyTime
}

// addSample adds the needed loops at once, and removes one at a time.
func (s *loopSelector) addSample(elapsed, busyTime time.Duration) {
	if interval := elapsed - s.sampleElapsed; interval > 0 {
		neededCount := int(math.Ceil(float64(busyTime-s.sampleBusyTime) / float64(interval) / targetLoopUtilization))
		s.activeCount = min(max(neededCount, s.activeCount-1, 1), len(s.loops))
		s.sampleElapsed, s.sampleBusyTime = elapsed, busyTime
	}
}

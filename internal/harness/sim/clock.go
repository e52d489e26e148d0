package sim

import (
	"time"
)

// clockRateScale is the rate of a clock without drift.
const clockRateScale = 10_000

// clock maps true time to a node's monotonic and wall clocks.
type clock struct {
	rate            time.Duration
	monotonicOffset time.Duration
	wallOffset      int64
	wallStep        time.Duration
	// resetTime is the true time at which the wall clock was last set.
	resetTime time.Duration
}

func (c *clock) readMonotonic(now time.Duration) time.Duration {
	return c.monotonicOffset + now*c.rate/clockRateScale
}

func (c *clock) readWall(now time.Duration) int64 {
	return c.wallOffset + int64(c.readMonotonic(now)+c.wallStep)
}

// findTrueTime returns the first true time at which the monotonic clock has reached reading.
func (c *clock) findTrueTime(reading time.Duration) time.Duration {
	return ((reading-c.monotonicOffset)*clockRateScale + c.rate - 1) / c.rate
}

// getDrift returns how far both clocks have gained on true time between resetTime and now.
func (c *clock) getDrift(now time.Duration) time.Duration {
	return c.readMonotonic(now) - c.readMonotonic(c.resetTime) - (now - c.resetTime)
}

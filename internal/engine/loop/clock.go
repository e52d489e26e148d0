package loop

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// MaxWallClockOffset is the largest difference from the reference time at which a node uses its own wall clock.
// It bounds how far one wrong clock can advance the Timestamps of the cluster.
const MaxWallClockOffset = 5 * time.Second

// timeSource says where GetClusterTime comes from.
type timeSource uint8

const (
	sourceWallClock timeSource = iota
	sourceReference
	sourceNone
)

// clock has the clock readings and the hybrid logical clock of one event loop.
//
// Causal order requires a loop to adopt every Timestamp that it receives, and Timestamps never decrease.
// A wrong wall clock must therefore be stopped on its own node, before it reaches a Timestamp.
type clock struct {
	now       time.Duration
	wallTime  int64
	timestamp model.Timestamp
	// baseTimestamp is the value of timestamp at the end of the last SetTime.
	baseTimestamp model.Timestamp

	source timeSource
	// referenceOffset is the reference time minus now, so that no step of the wall clock changes the former.
	referenceOffset int64
}

// SetTime stores a reading of the monotonic clock, which must be positive and
// count suspension, and of the wall clock in Unix nanoseconds.
//
// A hybrid logical clock that is ahead of GetClusterTime advances at half the monotonic rate.
// Keys that start with a Timestamp thus stay spread over time, and the cluster time still catches up.
func (c *clock) SetTime(monotonic time.Duration, wallTime int64) {
	elapsed := max(monotonic-c.now, 0)
	c.now, c.wallTime = monotonic, wallTime
	c.ObserveTimestamp(max(model.Timestamp(c.GetClusterTime()), c.baseTimestamp+model.Timestamp(elapsed/2)))
	c.baseTimestamp = c.timestamp
}

// Now returns the monotonic reading of the last SetTime.
func (c *clock) Now() time.Duration { return c.now }

// WallTime returns the wall reading of the last SetTime, which may be wrong by any amount.
func (c *clock) WallTime() int64 { return c.wallTime }

// GetClusterTime returns WallTime, or the reference time if they differ by more than MaxWallClockOffset.
// It returns 0 unless HasClusterTime.
func (c *clock) GetClusterTime() int64 {
	referenceTime := int64(c.now) + c.referenceOffset
	switch {
	case c.source == sourceNone:
		return 0
	case c.source == sourceReference && time.Duration(c.wallTime-referenceTime).Abs() > MaxWallClockOffset:
		return max(referenceTime, 0)
	default:
		return max(c.wallTime, 0)
	}
}

// GetAgreedTime returns the earlier of GetClusterTime and the reference time, so this node's wall clock cannot advance it.
func (c *clock) GetAgreedTime() model.Timestamp {
	if c.source == sourceReference {
		return model.Timestamp(min(c.GetClusterTime(), max(int64(c.now)+c.referenceOffset, 0)))
	}
	return model.Timestamp(c.GetClusterTime())
}

// HasClusterTime is false from RestartClock until SetReferenceTime or TrustWallClock.
func (c *clock) HasClusterTime() bool { return c.source != sourceNone }

// RestartClock continues from recovered, and ignores the wall clock. Call it before the first NextTimestamp.
func (c *clock) RestartClock(recovered model.Timestamp) {
	c.source, c.timestamp, c.baseTimestamp = sourceNone, recovered, recovered
}

// SetReferenceTime states the current time, in Unix nanoseconds, on which several nodes agree.
func (c *clock) SetReferenceTime(referenceTime int64) {
	c.source, c.referenceOffset = sourceReference, referenceTime-int64(c.now)
	c.SetTime(c.now, c.wallTime)
}

// TrustWallClock is SetReferenceTime for a node that has no other to compare with.
func (c *clock) TrustWallClock() {
	c.source = sourceWallClock
	c.SetTime(c.now, c.wallTime)
}

// ObserveTimestamp advances the hybrid logical clock to at least timestamp.
func (c *clock) ObserveTimestamp(timestamp model.Timestamp) {
	c.timestamp = max(c.timestamp, timestamp)
}

// NextTimestamp returns a Timestamp above all that this loop has issued or observed.
func (c *clock) NextTimestamp() model.Timestamp {
	c.timestamp++
	return c.timestamp
}

package wire

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
)

// ClockReading reports the sender's wall clock in Unix nanoseconds.
type ClockReading struct {
	WallTime int64
	// IsQuery asks for the receiver's reading.
	IsQuery bool
	// QueryTime is the monotonic time of the querying loop, which the answer repeats.
	QueryTime time.Duration
}

// Kind implements Message.
func (*ClockReading) Kind() Kind { return KindClockReading }

// Code implements codec.Value.
func (m *ClockReading) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.WallTime)
	codec.Bool(c, &m.IsQuery)
	codec.Int(c, &m.QueryTime)
}

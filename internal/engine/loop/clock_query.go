package loop

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// QueryClock asks node for a wire.ClockReading, which no node sends unasked. The answer also measures the round trip.
func (c *Context) QueryClock(node model.NodeID) {
	c.SendOnLane(node, wire.LaneControl, wire.Route(c.LoopIndex), &wire.ClockReading{WallTime: c.WallTime(), IsQuery: true, QueryTime: c.Now()})
}

package loop

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// ComputeRoutePeriod returns the RoutePeriod that spreads a node's leaders over all its loops.
// A node initially leads every initialNodeCount-th shard, so if that count shares a factor
// with loopCount, the shard ID modulo loopCount would leave some loops without a leader.
func ComputeRoutePeriod(loopCount, initialNodeCount int) int {
	for multiple := initialNodeCount; multiple < initialNodeCount*loopCount; multiple += initialNodeCount {
		if multiple%loopCount == 0 {
			return multiple
		}
	}
	return 0
}

// FindLoop returns the index of this node's loop for route. A loop's index is a route to itself.
// Unlike the other methods, it is safe on any goroutine.
func (c *Context) FindLoop(route wire.Route) int {
	return FindLoop(route, c.LoopCount, c.RoutePeriod)
}

// FindLoop is Context.FindLoop for any node.
func FindLoop(route wire.Route, loopCount, routePeriod int) int {
	index := int(route)
	if routePeriod > 0 {
		index += index / routePeriod
	}
	return index % loopCount
}

// OwnsShard reports whether this node's replica of shard belongs to this loop.
func (c *Context) OwnsShard(shard model.ShardID) bool {
	return c.FindLoop(wire.Route(shard)) == c.LoopIndex
}

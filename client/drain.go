package client

import (
	"slices"
	"time"
)

// drainGracePeriod lets short transactions finish on a draining node, because each resume costs a Raft entry per shard.
// An avoided node has none: its waiters would repeat their requests to the new leaders over its slow link.
const drainGracePeriod = time.Second

// leaveDrainingNodes runs every checkInterval, and also leaves avoided nodes. Unlike an evacuation, it leaves the streams
// usable, so that a transaction which cannot be resumed finishes on its node.
func (p *pool) leaveDrainingNodes() {
	for _, c := range p.connections {
		if !c.isReady.Load() || !c.isDraining.Load() && !c.isAvoided.Load() || c.isEvacuated.Load() {
			c.health.drainTime = 0
			continue
		}
		c.health.drainTime += checkInterval
		isInGracePeriod := c.health.drainTime < drainGracePeriod && !c.isAvoided.Load()
		if isInGracePeriod || c.countOpenTransactions() == 0 || !slices.ContainsFunc(p.connections, c.canMoveTxnsTo) {
			continue
		}
		c.health.mayHaveMovedTxns = true
		for _, stream := range c.streams {
			stream.postToAttempts(stream.handles.listHandles, (*attempt).startMove)
		}
	}
}

// canMoveTxnsTo accepts an avoided target only if c is draining, because transactions would alternate between two avoided nodes.
func (c *connection) canMoveTxnsTo(target *connection) bool {
	return target.acceptsResumes() && (c.isDraining.Load() || !target.isAvoided.Load())
}

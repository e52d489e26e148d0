package replication

import (
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/base/model"
)

// conflictExpiryTicks is how long a conflict outlasts its last message. It tolerates two lost gossip messages.
const conflictExpiryTicks = 3*gossipRepeatTicks + 1

// NodeHistory keeps the shards of two cluster histories from serving together, even if they share no node.
// All Hosts of a node share one, which is the zero value at each start. It is safe for concurrent use.
type NodeHistory struct {
	// cluster is historyID.Cluster of the node's data, or 0 if it has none.
	cluster atomic.Uint64
	// isActive means that a replica has joined its group. One node with
	// a foreign data directory never gets that far, so it suspends no other node.
	isActive atomic.Bool
	// conflictingNode is an active node of another history, or 0.
	conflictingNode atomic.Uint64
}

// bindCluster reports whether the node may hold data of cluster. The first non-zero value wins.
func (h *NodeHistory) bindCluster(cluster uint64) bool {
	return h.cluster.CompareAndSwap(0, cluster) || h.cluster.Load() == cluster
}

func (h *NodeHistory) getConflictingNode() model.NodeID {
	return model.NodeID(h.conflictingNode.Load())
}

// isSuspended reports whether the node's replicas must neither join nor lead their groups.
func (h *NodeHistory) isSuspended() bool { return h.getConflictingNode() != 0 }

// checkHistory suspends the node if the sender of message is active in another history.
func (g *registryGossip) checkHistory(from model.NodeID, message *createdShards) {
	history := g.env.history
	if own := history.cluster.Load(); own == 0 || message.ActiveHistory == 0 || message.ActiveHistory == own {
		return
	}
	if !history.isSuspended() {
		g.env.context.Logger.Error("node is suspended while a peer runs another history", "peer", from, "error", ErrHistoryConflict)
	}
	history.conflictingNode.Store(uint64(from))
	g.conflictExpiryTick = g.env.tickCount + conflictExpiryTicks
}

func (g *registryGossip) expireConflict() {
	if g.env.tickCount == g.conflictExpiryTick {
		g.env.history.conflictingNode.Store(0)
	}
}

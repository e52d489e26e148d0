package replication

import (
	"github.com/edgechase/edgechase/internal/base/model"
)

// conflictExpiryTicks is how long a conflict outlasts its last message. It tolerates two lost gossip messages.
const conflictExpiryTicks = 3*gossipRepeatTicks + 1

// NodeHistory keeps the shards of two cluster histories from serving together, even if they share no node.
// All Hosts of a node share one, which is new at each start. It must be safe for concurrent use.
type NodeHistory interface {
	// GetCluster returns historyID.Cluster of the node, or 0 if it has none yet.
	GetCluster() uint64
	// BindCluster reports whether the node may use data of cluster. The first non-zero value wins.
	BindCluster(cluster uint64) bool
	// IsActive reports whether a replica has joined its group. One node with
	// a foreign data directory never gets that far, so it suspends no other node.
	IsActive() bool
	MarkActive()
	// GetConflictingNode returns an active node of another history, or 0.
	GetConflictingNode() model.NodeID
	SetConflictingNode(node model.NodeID)
	// IsConfirmed reports whether some node has been active in the node's history since this start.
	IsConfirmed() bool
	Confirm()
	// AddRun records a run of any node in the node's history.
	AddRun(run model.NodeRun)
	// ListRuns returns the runs that were added since it returned afterVersion, or all for 0.
	ListRuns(afterVersion uint64) (added []model.NodeRun, version uint64)
	// RaiseWatermark records a committed position, unless a higher one is known. The record should outlive the node's disk.
	RaiseWatermark(mark model.Watermark)
	// GetWatermark returns the highest such record for a result of computeWatermarkKey, or zero.
	GetWatermark(shard model.ShardID, history uint64) model.Watermark
	ListWatermarks() []model.Watermark
}

// isSuspended reports whether the node's replicas must neither join nor lead their groups.
func (e *environment) isSuspended() bool { return e.history.GetConflictingNode() != 0 }

// checkHistory suspends the node if the sender of message is active in another history.
func (g *registryGossip) checkHistory(from model.NodeID, message *createdShards) {
	history := g.env.history
	if own := history.GetCluster(); own == 0 || message.ActiveHistory == 0 || message.ActiveHistory == own {
		return
	}
	if !g.env.isSuspended() {
		g.env.context.Logger.Error("node is suspended while a peer runs another history", "peer", from, "error", ErrHistoryConflict)
	}
	history.SetConflictingNode(from)
	g.conflictExpiryTick = g.env.tickCount + conflictExpiryTicks
}

func (g *registryGossip) expireConflict() {
	if g.env.tickCount == g.conflictExpiryTick {
		g.env.history.SetConflictingNode(0)
	}
}

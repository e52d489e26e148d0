package engine

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// handleLeaderInfo routes only to shards of the node's cluster history, which for a node without data is the first one
// that it hears of. Epochs of two histories are not comparable, and a transaction must not read one and write the other.
func (e *Engine) handleLeaderInfo(from model.NodeID, info *wire.LeaderInfo) {
	switch {
	case info.ClusterHistory == 0 || info.NeedsForwarding:
	case e.history.BindCluster(info.ClusterHistory):
		e.coordinator.Context.ClusterHistory = info.ClusterHistory
	default:
		*info = wire.LeaderInfo{Shard: info.Shard, Announcer: info.Announcer} // ends a route to the sender
	}
	e.router.HandleLeaderInfo(from, info)
}

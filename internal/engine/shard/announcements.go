package shard

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// announceLeader tells every node that this one serves, so that none waits for a timeout on a stale route.
// Coordinators of idle transactions learn only from this that they must reclaim their locks.
func (r *replica) announceLeader() {
	r.set.options.Router.AnnounceLeader(func() wire.LeaderInfo { return r.set.getLeaderInfo(r.id) })
}

// departure is the move of a table from an avoided node.
type departure struct{ notifiedNodes []model.NodeID }

// announceDeparture ends the routes of node before its first redirect arrives. That waits behind the tables on the slow
// link, and all that node sent meanwhile would be redirected too, in front of the remaining tables.
func (r *replica) announceDeparture(node model.NodeID, info *wire.LeaderInfo) {
	if d := r.departure; d != nil && !slices.Contains(d.notifiedNodes, node) {
		d.notifiedNodes = append(d.notifiedNodes, node)
		r.context.SendOnLane(node, wire.LaneControl, wire.RouteAllLoops, info)
	}
}

package shard

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// A leader announces itself to announcementBatchNodes per announcementInterval, because each may need a new link.
const (
	announcementBatchNodes = 16
	announcementInterval   = 100 * time.Millisecond
)

// announceLeader tells every node that this one serves, so that none waits for a timeout on a stale route.
// A shard's first term has no predecessor to replace.
func (r *replica) announceLeader() {
	const lastInitialIndex = 16
	if r.set.getLeaderInfo(r.id).OpenIndex <= lastInitialIndex && r.cluster.GetInitialReplicas(r.id)[0] == r.context.Node {
		return
	}
	r.sendAnnouncements(r.cluster.Nodes)
}

func (r *replica) sendAnnouncements(nodes []config.Node) {
	info, batchSize := r.set.getLeaderInfo(r.id), min(len(nodes), announcementBatchNodes)
	for _, node := range nodes[:batchSize] {
		r.context.Send(node.ID, wire.RouteAllLoops, &info)
	}
	if batchSize < len(nodes) {
		r.context.Schedule(announcementInterval, func() {
			if r.set.getLeaderInfo(r.id).OpenIndex == info.OpenIndex {
				r.sendAnnouncements(nodes[batchSize:])
			}
		})
	}
}

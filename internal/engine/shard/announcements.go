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
	if r.table.openIndex <= lastInitialIndex && r.Cluster.GetInitialReplicas(r.id)[0] == r.Context.Node {
		return
	}
	r.table.sendAnnouncements(r.Cluster.Nodes)
}

func (t *table) sendAnnouncements(nodes []config.Node) {
	info, batchSize := t.getLeaderInfo(t.id), min(len(nodes), announcementBatchNodes)
	for _, node := range nodes[:batchSize] {
		t.Context.Send(node.ID, wire.RouteAllLoops, &info)
	}
	if batchSize < len(nodes) {
		t.Context.Schedule(announcementInterval, func() {
			if t.isCurrent() {
				t.sendAnnouncements(nodes[batchSize:])
			}
		})
	}
}

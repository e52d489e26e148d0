package coordinator

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

const (
	queriedPeerCount = 4
	// remoteNodesLifetime is how long remoteNodes may lag a change of the node list.
	remoteNodesLifetime = 5 * time.Second
)

// remoteNodes are those whose answer shows that this node is not isolated. If each replica of a shard has
// a zone of its own, they exclude this node's zone, which has no quorum by itself.
type remoteNodes struct {
	// zones is nil if no zone is excluded.
	zones *config.ZoneMap
	self  [1]model.NodeID
	// queried stays the same, because each node may need a new link. It spans several zones, because one may have failed.
	queried []model.NodeID
	expiry  time.Duration
}

func (r *remoteNodes) isExcluded(node model.NodeID) bool {
	return r.zones != nil && r.zones.SharesZone(node, r.self[:])
}

func (r *remoteNodes) refreshIfExpired(context *loop.Context, cluster *config.Cluster) {
	if context.Now() < r.expiry {
		return
	}
	*r = remoteNodes{self: [1]model.NodeID{context.Node}, expiry: context.Now() + remoteNodesLifetime}
	maxCountPerZone := queriedPeerCount
	if zones := cluster.BuildZoneMap(); zones.ActiveZoneCount >= config.ReplicationFactor {
		r.zones, maxCountPerZone = zones, queriedPeerCount/2
	}
	countsByZone := map[string]int{}
	for offset := 0; offset < len(cluster.Nodes) && len(r.queried) < queriedPeerCount; offset++ {
		node := &cluster.Nodes[(int(context.Node)+offset)%len(cluster.Nodes)]
		if node.ID != context.Node && !r.isExcluded(node.ID) && countsByZone[node.Zone] < maxCountPerZone {
			countsByZone[node.Zone]++
			r.queried = append(r.queried, node.ID)
		}
	}
}

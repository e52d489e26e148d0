package placement

import (
	"cmp"
	"context"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
)

// CheckStop returns an error if stopping or restarting node id would stop a shard.
func (o *Operator) CheckStop(ctx context.Context, id model.NodeID) error {
	if _, isListed := o.cluster.FindNode(id); !isListed {
		return o.newUnlistedNodeError(id)
	}
	view := fetchView(ctx, o.client.WithFailFast())
	if err := view.checkCompatibility(); err != nil {
		return err
	}
	return view.checkStop(id)
}

// checkStop counts only the voters that report a usable replica, and are not shutting down themselves.
func (v *View) checkStop(id model.NodeID) error {
	stopped := &v.nodes[slices.IndexFunc(v.nodes, func(node nodeView) bool { return node.ID == id })]
	var drainingNodes []model.NodeID
	for index := range v.nodes {
		if node := &v.nodes[index]; node.placement.IsDraining && node.ID != id {
			drainingNodes = append(drainingNodes, node.ID)
		}
	}
	replicas := slices.Clone(stopped.placement.Replicas)
	for index := range replicas {
		if replica := &replicas[index]; int(replica.Shard) < len(v.shards) {
			replica.JudgeStop(id, subtractNodes(v.shards[replica.Shard].listUsableNodes(), drainingNodes))
		}
	}
	return cmp.Or(stopped.err, replication.CheckStop(replicas))
}

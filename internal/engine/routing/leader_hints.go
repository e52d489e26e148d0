package routing

import "github.com/edgechase/edgechase/internal/base/model"

// ListLeaderHints returns GetLeader of each shard, or its initial leader if none is known.
func (r *Router) ListLeaderHints() []model.NodeID {
	leaders := make([]model.NodeID, r.cluster.ShardCount)
	for shard := range model.ShardID(len(leaders)) {
		if leaders[shard] = r.GetLeader(shard); leaders[shard] == 0 {
			leaders[shard] = r.cluster.GetInitialReplicas(shard)[0]
		}
	}
	return leaders
}

// ListReplicaHints returns the last known leader of shard, if any, followed by all its last known replicas.
func (r *Router) ListReplicaHints(shard model.ShardID) (nodes []model.NodeID) {
	route := &r.routes[shard]
	if route.leader != 0 {
		nodes = append(nodes, route.leader)
	}
	return append(nodes, route.replicas...)
}

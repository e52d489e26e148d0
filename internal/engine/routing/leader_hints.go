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

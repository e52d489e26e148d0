package explain

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// addDamage names the damaged replicas of each node, and the shards that have no other.
func (s *Status) addDamage(results []nodeResult[admin.NodeReport]) {
	hasDamagedReplica, hasIntactReplica := map[model.ShardID]bool{}, map[model.ShardID]bool{}
	for index := range results {
		var shards []model.ShardID
		for _, replica := range results[index].value.Replicas {
			if replica.IsDamaged {
				shards, hasDamagedReplica[replica.Shard] = append(shards, replica.Shard), true
			} else {
				hasIntactReplica[replica.Shard] = true
			}
		}
		if len(shards) > 0 {
			s.Problems = append(s.Problems, fmt.Sprintf("node %d has damaged replicas of shards: %s", results[index].node, formatRanges(shards)))
		}
	}
	s.DamagedShards = []model.ShardID{}
	for shard := range model.ShardID(s.ShardCount) {
		if hasDamagedReplica[shard] && !hasIntactReplica[shard] {
			s.DamagedShards = append(s.DamagedShards, shard)
		}
	}
	if len(s.DamagedShards) > 0 {
		s.Problems = append(s.Problems, "shards without an undamaged replica: "+formatRanges(s.DamagedShards))
	}
}

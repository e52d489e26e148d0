package explain

import (
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// shardHealth is the best state of a shard in a series of queries. During a planned
// leader move, one query can find no leader, or one that has not yet heard from its followers.
type shardHealth struct {
	// isServed excludes a leader that cannot commit.
	isServed bool
	// isReplicated means that as many voters are up to date as the shard has outside a move.
	isReplicated bool
	isMoving     bool
	// desiredCount is the number of replicas that the shard is meant to have, or 0 without a leader.
	desiredCount int
}

func (h shardHealth) hasProblem() bool { return !h.isServed || !h.isReplicated }

// updateShardHealth merges one query of all nodes into shards, which is indexed by shard.
func updateShardHealth(shards []shardHealth, results []nodeResult[admin.NodeReport]) {
	isServed := map[model.ShardID]bool{}
	leaders := map[model.ShardID]replication.ReplicaStatus{}
	unusableNodes := map[model.ShardID][]model.NodeID{}
	for index := range results {
		result := &results[index]
		for _, shard := range result.value.Status.ServingShards {
			isServed[shard] = isServed[shard] || !slices.Contains(result.value.Status.StalledShards, shard)
		}
		for _, replica := range result.value.Replicas {
			if !replica.IsUsable() {
				unusableNodes[replica.Shard] = append(unusableNodes[replica.Shard], result.node)
			}
			if replica.Role == replication.RoleLeader && replica.Term >= leaders[replica.Shard].Term {
				leaders[replica.Shard] = replica
			}
		}
	}
	for shard := range model.ShardID(len(shards)) {
		health := &shards[shard]
		health.isServed = health.isServed || isServed[shard]
		if leader, hasLeader := leaders[shard]; hasLeader {
			health.isReplicated = health.isReplicated || hasEnoughVoters(&leader, unusableNodes[shard])
			health.desiredCount = len(leader.Desired)
			members := slices.Concat(leader.Voters, leader.Learners)
			health.isMoving = !slices.Equal(slices.Sorted(slices.Values(members)), slices.Sorted(slices.Values(leader.Desired)))
		}
	}
}

// addMissingReplicas reports the shards that are meant to have fewer than replicaCount replicas, as after a forced quorum.
func (s *Status) addMissingReplicas(shards []shardHealth, replicaCount int) {
	shardCount := 0
	for _, health := range shards {
		if health.desiredCount > 0 && health.desiredCount < replicaCount {
			shardCount++
		}
	}
	if shardCount > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf(`%d of %d shards have too few replicas; run "cluster rebalance"`, shardCount, s.ShardCount))
	}
}

// hasEnoughVoters ignores the additional replica of a move, whose predecessor votes until it has caught up. A demoted voter is missing.
func hasEnoughVoters(leader *replication.ReplicaStatus, unusableNodes []model.NodeID) bool {
	currentCount := 0
	for _, voter := range leader.Voters {
		if !slices.Contains(leader.LaggingNodes, voter) && !slices.Contains(unusableNodes, voter) && !slices.Contains(leader.AbsentVoters, voter) {
			currentCount++
		}
	}
	return currentCount >= len(leader.Desired)
}

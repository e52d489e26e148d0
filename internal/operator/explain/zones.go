package explain

import (
	"context"
	"fmt"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// CheckZones returns an error if the cluster has zones, and the loss of one would stop shards.
// It judges the placement that the nodes report, or the initial one if none answers.
func CheckZones(ctx context.Context, cluster *config.Cluster) error {
	if config.ListZones(cluster.Nodes) == nil {
		return nil
	}
	if count := cluster.BuildZoneMap().ActiveZoneCount; count < config.ReplicationFactor {
		return fmt.Errorf("the active nodes are in %d zones; shards survive the loss of a zone only with at least %d",
			count, config.ReplicationFactor)
	}
	var voters map[model.ShardID][]model.NodeID
	if client, err := admin.NewClient(cluster); err == nil { // a node's machine has no operator certificate
		defer client.Close()
		voters = collectVoters(queryNodes(ctx, client, client.WithFailFast().GetNodeReport))
	}
	prefix := ""
	if len(voters) == 0 {
		prefix, voters = "no node reports its replicas; in the initial placement, ", map[model.ShardID][]model.NodeID{}
		for shard := range model.ShardID(cluster.ShardCount) {
			voters[shard] = cluster.GetInitialReplicas(shard)
		}
	}
	if shards := listSharedZoneShards(cluster, voters); len(shards) > 0 {
		return fmt.Errorf("%s%s", prefix, describeSharedZones(shards))
	}
	return nil
}

// collectVoters returns each shard's voters according to the replica that has applied the most. It takes the desired ones while one is demoted or added.
func collectVoters(results []nodeResult[admin.NodeReport]) map[model.ShardID][]model.NodeID {
	voters, appliedIndexes := map[model.ShardID][]model.NodeID{}, map[model.ShardID]uint64{}
	for index := range results {
		for _, replica := range results[index].value.Replicas {
			if replica.Role != replication.RoleLearner && replica.AppliedIndex >= appliedIndexes[replica.Shard] {
				voters[replica.Shard], appliedIndexes[replica.Shard] = replica.Voters, replica.AppliedIndex
				if len(replica.Voters) != len(replica.Desired) {
					voters[replica.Shard] = replica.Desired
				}
			}
		}
	}
	return voters
}

func listSharedZoneShards(cluster *config.Cluster, voters map[model.ShardID][]model.NodeID) []model.ShardID {
	shards, zones := []model.ShardID{}, cluster.BuildZoneMap()
	for shard := range model.ShardID(cluster.ShardCount) {
		if voters[shard] != nil && zones.CountMissingZones(voters[shard], len(voters[shard])) > 0 {
			shards = append(shards, shard)
		}
	}
	return shards
}

func describeSharedZones(shards []model.ShardID) string {
	return fmt.Sprintf(`%d shards have replicas in too few zones; run "cluster rebalance": %s`, len(shards), formatRanges(shards))
}

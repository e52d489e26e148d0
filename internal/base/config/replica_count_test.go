package config

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestFiveInitialReplicasAreSpreadOverZonesAndNodes(t *testing.T) {
	for _, test := range []struct {
		nodeCount                  int
		zones                      string
		maxZoneCount, maxNodeCount int // replicas of one shard in a zone, and of all shards on a node
	}{
		{5, "", 5, 400}, {7, "", 5, 287}, {5, "abc", 2, 400}, {6, "abc", 2, 335}, {6, "aabbcc", 2, 335}, {7, "aaaaabc", 3, 400}, {6, "ab", 3, 335},
		{8, "abcd", 2, 252}, {9, "abc", 2, 225}, {24, "abc", 2, 87}, {10, "abcde", 1, 202}, {1000, "abc", 2, 4}, {1000, "", 5, 2},
	} {
		cluster := newZonedCluster(t, test.nodeCount, test.zones)
		require.NoError(t, cluster.SetInitialReplicas(5))
		zones, replicaCounts := cluster.BuildZoneMap(), make([]int, test.nodeCount)
		for shard := range model.ShardID(cluster.ShardCount) {
			replicas := cluster.GetInitialReplicas(shard)
			require.Equal(t, cluster.GetInitialLeader(shard), replicas[0])
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(replicas))), 5, test)
			require.Zero(t, zones.CountMissingZones(replicas, 5), "%v: replicas %v", test, replicas)
			for _, node := range replicas {
				require.LessOrEqual(t, zones.countNodesInZone(node, replicas), test.maxZoneCount, test)
				replicaCounts[node-1]++
			}
		}
		require.LessOrEqual(t, slices.Max(replicaCounts), test.maxNodeCount, test)
	}
}

func TestFiveInitialReplicasNeverChange(t *testing.T) {
	for zones, expected := range map[string][][]model.NodeID{
		"":    {{1, 2, 3, 4, 5}, {2, 4, 5, 6, 7}},
		"abc": {{1, 2, 6, 4, 8}, {2, 1, 6, 5, 7}},
	} {
		cluster := newZonedCluster(t, 9, zones)
		require.NoError(t, cluster.SetInitialReplicas(5))
		cluster.Replicas = 3
		for index, replicas := range expected {
			require.Equal(t, replicas, cluster.GetInitialReplicas(model.ShardID(10*index)))
		}
	}
}

func TestNoZoneMayHaveThreeOfFiveReplicas(t *testing.T) {
	zones := newZonedCluster(t, 7, "aaabbcc").BuildZoneMap()
	require.Zero(t, zones.CountMissingZones([]model.NodeID{1, 2, 4, 5, 6}, 5))
	require.Equal(t, 1, zones.CountMissingZones([]model.NodeID{1, 2, 3, 4, 6}, 5))
	require.Equal(t, 1, zones.CountMissingZones([]model.NodeID{1, 2, 3, 4, 5}, 5))
}

func TestInvalidReplicaCountsAreRefused(t *testing.T) {
	require.EqualError(t, newZonedCluster(t, 5, "").SetInitialReplicas(4), "replicas is 4; expected 3 or 5")
	require.EqualError(t, newZonedCluster(t, 4, "").SetInitialReplicas(5), "replicas is 5, which needs 5 active nodes, not 4")
	require.NoError(t, newZonedCluster(t, 1, "").SetInitialReplicas(3))
}

// Released clients refuse a file that has the setting.
func TestNodeListWritesOnlyAReplicaCountThatIsNotTheDefault(t *testing.T) {
	cluster, path := newZonedCluster(t, 5, ""), filepath.Join(t.TempDir(), FileName)
	require.NoError(t, cluster.SetInitialReplicas(3))
	require.NoError(t, cluster.Save(path))
	for _, replicaCount := range []int{5, 3} {
		cluster.Replicas = replicaCount
		cluster.Revision++
		require.NoError(t, SaveNodeList(path, cluster.GetNodeList()))
		loaded, err := Load(path)
		require.NoError(t, err)
		require.Equal(t, replicaCount, loaded.GetReplicationFactor())
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(content), "replica")
	require.NotContains(t, string(content), "demotion")
}

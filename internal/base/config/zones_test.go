package config

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// newZonedCluster assigns one zone per letter of zones, in rotation.
func newZonedCluster(t *testing.T, nodeCount int, zones string) *Cluster {
	t.Helper()
	nodes, err := ParseHosts(slices.Repeat([]string{LoopbackHost}, nodeCount))
	require.NoError(t, err)
	require.NoError(t, AssignZones(nodes, strings.Split(zones, "")))
	return New(nodes, DefaultShardCount)
}

func TestInitialReplicasAreInDifferentZones(t *testing.T) {
	for _, test := range []struct {
		nodeCount       int
		zones           string
		maxReplicaCount int
	}{
		{2, "ab", 400}, {3, "aab", 400}, {3, "a", 400}, {4, "ab", 301}, {5, "abc", 400}, {6, "abc", 201}, {6, "aabbcc", 201},
		{7, "aaaaabc", 400}, {7, "abc", 202}, {8, "abcd", 151}, {9, "abc", 135}, {10, "abcde", 121}, {1000, "abc", 2},
	} {
		cluster := newZonedCluster(t, test.nodeCount, test.zones)
		require.NoError(t, cluster.Validate())
		zones, replicaCounts := cluster.BuildZoneMap(), make([]int, test.nodeCount)
		for shard := range model.ShardID(cluster.ShardCount) {
			replicas := cluster.GetInitialReplicas(shard)
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(replicas))), min(ReplicationFactor, test.nodeCount), test)
			require.Zero(t, zones.CountMissingZones(replicas, len(replicas)), "%v: replicas %v", test, replicas)
			for _, node := range replicas {
				replicaCounts[node-1]++
			}
		}
		require.LessOrEqual(t, slices.Max(replicaCounts), test.maxReplicaCount, test)
	}
}

func TestInitialReplicasNeverChange(t *testing.T) {
	for initialZones, expected := range map[string][][]model.NodeID{
		"":    {{1, 2, 3}, {2, 4, 5}, {3, 6, 1}},
		"abc": {{1, 2, 6}, {2, 4, 3}, {3, 4, 2}},
	} {
		cluster := newZonedCluster(t, 6, initialZones)
		require.NoError(t, AssignZones(cluster.Nodes, strings.Split("xxyyzz", "")))
		for index, replicas := range expected {
			require.Equal(t, replicas, cluster.GetInitialReplicas(model.ShardID(7*index)))
		}
	}
}

func TestCountMissingZonesIgnoresDrainedZones(t *testing.T) {
	cluster := newZonedCluster(t, 5, "aaabc")
	require.Equal(t, 2, cluster.BuildZoneMap().CountMissingZones([]model.NodeID{1, 2, 3}, 3))
	require.Equal(t, 1, cluster.BuildZoneMap().CountMissingZones([]model.NodeID{1, 4, 2}, 3))
	cluster.Nodes[4].IsDrained = true
	require.Zero(t, cluster.BuildZoneMap().CountMissingZones([]model.NodeID{1, 4, 2}, 3))
}

func TestInvalidZonesAreRefused(t *testing.T) {
	for expected, edit := range map[string]func(*Cluster){
		`nodes[1].zone is ""`:         func(c *Cluster) { c.Nodes[1].Zone = "" },
		`nodes[2].zone is "a b"`:      func(c *Cluster) { c.Nodes[2].Zone = "a b" },
		"initial_zones has 2 entries": func(c *Cluster) { c.InitialZones = c.InitialZones[:2] },
	} {
		cluster := newZonedCluster(t, 3, "abc")
		edit(cluster)
		require.ErrorContains(t, cluster.Validate(), expected)
	}
	require.ErrorContains(t, AssignZones(make([]Node, 1), []string{"a", "b"}), "2 zones are listed for 1 nodes")
}

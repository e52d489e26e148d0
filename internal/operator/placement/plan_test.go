package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

func makeInitialAssignment(nodeCount, shardCount int) (assignment Assignment) {
	cluster := config.Cluster{InitialNodeCount: nodeCount, ShardCount: shardCount}
	for shard := range model.ShardID(shardCount) {
		assignment = append(assignment, cluster.GetInitialReplicas(shard))
	}
	return assignment
}

func listNodeRange(first, last model.NodeID) (nodes []model.NodeID) {
	for node := first; node <= last; node++ {
		nodes = append(nodes, node)
	}
	return nodes
}

// makeCluster gives the nodes the zones in rotation.
func makeCluster(t *testing.T, nodes []model.NodeID, zones ...string) *config.Cluster {
	t.Helper()
	cluster := &config.Cluster{}
	for _, id := range nodes {
		cluster.Nodes = append(cluster.Nodes, config.Node{ID: id})
	}
	require.NoError(t, config.AssignZones(cluster.Nodes, zones))
	return cluster
}

func requireBalance(t *testing.T, assignment Assignment, nodes []model.NodeID) {
	t.Helper()
	var replicaCounts nodeCounts
	for _, replicas := range assignment {
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(replicas))), min(config.ReplicationFactor, len(nodes)))
		require.Empty(t, subtractNodes(replicas, nodes))
		for _, node := range replicas {
			replicaCounts[node]++
		}
	}
	spread := replicaCounts.compareNodes(slices.MaxFunc(nodes, replicaCounts.compareNodes), slices.MinFunc(nodes, replicaCounts.compareNodes))
	require.LessOrEqual(t, spread, 1, "spread of the replicas of %d shards on nodes %v", len(assignment), nodes)
	require.Equal(t, assignment, Plan(assignment, makeCluster(t, nodes)), "a balanced assignment must not change")
}

func TestPlanMovesTheMinimum(t *testing.T) {
	for name, test := range map[string]struct {
		initialNodeCount int
		nodes            []model.NodeID
		expectedCopies   int
	}{
		"unchanged":     {5, listNodeRange(1, 5), 0},
		"add one":       {5, listNodeRange(1, 6), 200},
		"drain one":     {5, listNodeRange(2, 5), 240},
		"replace one":   {5, listNodeRange(2, 6), 240},
		"double":        {5, listNodeRange(1, 10), 600},
		"grow from one": {1, listNodeRange(1, 3), 800},
		"replace all":   {3, listNodeRange(4, 6), 1200},
	} {
		t.Run(name, func(t *testing.T) {
			current := makeInitialAssignment(test.initialNodeCount, 400)
			planned := Plan(current, makeCluster(t, test.nodes))
			requireBalance(t, planned, test.nodes)
			copyCount := 0
			for shard, replicas := range planned {
				copyCount += len(subtractNodes(replicas, current[shard]))
			}
			require.Equal(t, test.expectedCopies, copyCount)
		})
	}
}

func TestPlanBalancesAfterInterruptedChanges(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		current := makeInitialAssignment(1+random.IntN(12), 1+random.IntN(100))
		for range 5 {
			nodes := listNodeRange(1, 20)
			random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
			nodes = nodes[:1+random.IntN(len(nodes))]
			planned := Plan(current, makeCluster(t, nodes))
			requireBalance(t, planned, nodes)
			copy(current, planned[:random.IntN(len(planned)+1)])
		}
	}
}

func TestPlanBalancesTheLargestCluster(t *testing.T) {
	nodes := listNodeRange(1, 1000)
	requireBalance(t, Plan(makeInitialAssignment(900, config.MaxShardCount), makeCluster(t, nodes)), nodes)
}

// requireZoneBalance checks that every shard is in enough zones, and that no single move within that rule improves the balance.
func requireZoneBalance(t *testing.T, assignment Assignment, cluster *config.Cluster) {
	t.Helper()
	var counts nodeCounts
	for _, node := range slices.Concat(assignment...) {
		counts[node]++
	}
	nodes, zones := listActiveNodes(cluster), cluster.BuildZoneMap()
	for _, replicas := range assignment {
		others := subtractNodes(nodes, replicas)
		require.Len(t, replicas, config.ReplicationFactor)
		require.Len(t, others, len(nodes)-config.ReplicationFactor)
		require.Zero(t, zones.CountMissingZones(replicas, len(replicas)))
		for index, source := range replicas {
			require.False(t, slices.ContainsFunc(others, func(target model.NodeID) bool {
				return counts.compareNodes(source, target) > 1 &&
					zones.CountMissingZones(slices.Replace(slices.Clone(replicas), index, index+1, target), len(replicas)) == 0
			}))
		}
	}
	require.Equal(t, assignment, Plan(assignment, cluster), "a balanced assignment must not change")
}

func TestPlanSeparatesZonesAfterInterruptedChanges(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		current := makeInitialAssignment(1+random.IntN(12), 1+random.IntN(100))
		for range 5 {
			zones, zoneCount := make([]string, 4+random.IntN(12)), 2+random.Int32N(4)
			for index := range zones {
				zones[index] = string('a' + random.Int32N(zoneCount))
			}
			cluster := makeCluster(t, listNodeRange(1, model.NodeID(len(zones))), zones...)
			cluster.Nodes[random.IntN(len(zones))].IsDrained = true
			planned := Plan(current, cluster)
			requireZoneBalance(t, planned, cluster)
			copy(current, planned[:random.IntN(len(planned)+1)])
		}
	}
}

func TestPlanSeparatesUnequalZonesOfTheLargestCluster(t *testing.T) {
	cluster := makeCluster(t, listNodeRange(1, 1000), "a", "a", "a", "b", "b", "c")
	requireZoneBalance(t, Plan(makeInitialAssignment(900, config.MaxShardCount), cluster), cluster)
}

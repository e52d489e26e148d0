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

func requireBalance(t *testing.T, assignment Assignment, nodes []model.NodeID) {
	t.Helper()
	var replicaCounts, leaderCounts nodeCounts
	for _, replicas := range assignment {
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(replicas))), min(config.ReplicationFactor, len(nodes)))
		require.Empty(t, subtractNodes(replicas, nodes))
		leaderCounts[replicas[0]]++
		for _, node := range replicas {
			replicaCounts[node]++
		}
	}
	for name, counts := range map[string]*nodeCounts{"replicas": &replicaCounts, "leaders": &leaderCounts} {
		spread := counts.compareNodes(slices.MaxFunc(nodes, counts.compareNodes), slices.MinFunc(nodes, counts.compareNodes))
		require.LessOrEqual(t, spread, 1, "spread of %s of %d shards on nodes %v", name, len(assignment), nodes)
	}
	require.Equal(t, assignment, Plan(assignment, nodes), "a balanced assignment must not change")
}

func TestPlanMovesTheMinimum(t *testing.T) {
	for name, test := range map[string]struct {
		initialNodeCount                  int
		nodes                             []model.NodeID
		expectedCopies, expectedHandovers int
	}{
		"unchanged":     {5, listNodeRange(1, 5), 0, 0},
		"add one":       {5, listNodeRange(1, 6), 200, 66},
		"drain one":     {5, listNodeRange(2, 5), 240, 80},
		"replace one":   {5, listNodeRange(2, 6), 240, 80},
		"double":        {5, listNodeRange(1, 10), 600, 200},
		"grow from one": {1, listNodeRange(1, 3), 800, 266},
		"replace all":   {3, listNodeRange(4, 6), 1200, 400},
	} {
		t.Run(name, func(t *testing.T) {
			current := makeInitialAssignment(test.initialNodeCount, 400)
			planned := Plan(current, test.nodes)
			requireBalance(t, planned, test.nodes)
			copyCount, handoverCount := 0, 0
			for shard, replicas := range planned {
				copyCount += len(subtractNodes(replicas, current[shard]))
				handoverCount += len(subtractNodes(replicas[:1], current[shard][:1]))
			}
			require.Equal(t, test.expectedCopies, copyCount)
			require.Equal(t, test.expectedHandovers, handoverCount)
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
			planned := Plan(current, nodes)
			requireBalance(t, planned, nodes)
			copy(current, planned[:random.IntN(len(planned)+1)])
		}
	}
}

func TestPlanBalancesTheLargestCluster(t *testing.T) {
	nodes := listNodeRange(1, 1000)
	requireBalance(t, Plan(makeInitialAssignment(900, config.MaxShardCount), nodes), nodes)
}

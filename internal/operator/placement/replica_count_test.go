package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestPlanChangesTheReplicaCountWithinTheZoneRules(t *testing.T) {
	for _, test := range []struct {
		nodeCount    int
		zones        []string
		maxZoneCount int // of five replicas
	}{{5, nil, 5}, {8, nil, 5}, {6, []string{"a", "b", "c"}, 2}, {9, []string{"a", "b", "c"}, 2}, {8, []string{"a", "a", "b", "c"}, 2}} {
		cluster := makeCluster(t, listNodeRange(1, model.NodeID(test.nodeCount)), test.zones...)
		three := Plan(makeInitialAssignment(test.nodeCount, 400), cluster)
		cluster.Replicas = 5
		five := Plan(three, cluster)
		require.Equal(t, five, Plan(five, cluster))
		cluster.Replicas = 3
		reduced := Plan(five, cluster)
		copyCount := 0
		for shard, replicas := range five {
			require.Len(t, replicas, 5)
			zoneCounts := map[string]int{}
			for _, id := range replicas {
				zone := cluster.Nodes[id-1].Zone
				zoneCounts[zone]++
				require.LessOrEqual(t, zoneCounts[zone], test.maxZoneCount, test)
			}
			require.Len(t, reduced[shard], 3)
			require.Zero(t, cluster.BuildZoneMap().CountMissingZones(reduced[shard], 3))
			require.Empty(t, subtractNodes(three[shard], replicas), "%v: shard %d must keep its replicas", test, shard)
			copyCount += len(subtractNodes(reduced[shard], replicas))
		}
		require.Zero(t, copyCount, "%v: a reduction must copy nothing", test)
	}
}

package loop

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestInitialLeadersAreSpreadOverLoops(t *testing.T) {
	for nodeCount := 1; nodeCount <= 24; nodeCount++ {
		cluster := config.Cluster{ShardCount: 400, InitialNodeCount: nodeCount}
		for loopCount := 1; loopCount <= 16; loopCount++ {
			context := Context{LoopCount: loopCount, RoutePeriod: ComputeRoutePeriod(loopCount, nodeCount)}
			require.Equal(t, loopCount-1, context.FindLoop(wire.Route(loopCount-1)))
			leaderCounts := make([]int, loopCount)
			for shard := range model.ShardID(cluster.ShardCount) {
				if cluster.GetInitialReplicas(shard)[0] == model.NodeID(nodeCount) {
					leaderCounts[context.FindLoop(wire.Route(shard))]++
				}
			}
			require.LessOrEqual(t, slices.Max(leaderCounts)-slices.Min(leaderCounts), 1, "%d nodes, %d loops", nodeCount, loopCount)
		}
	}
}

package placement

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// nodeCounts is indexed by node ID.
type nodeCounts [model.MaxNodeID + 1]int

func (c *nodeCounts) compareNodes(first, second model.NodeID) int { return c[first] - c[second] }

// balancer equalizes the counts of replicas or of leaderships with augmenting paths,
// in which each node passes one shard to the next.
type balancer struct {
	counts *nodeCounts
	// movableShards lists the shards that each node may pass on, in order of preference.
	movableShards map[model.NodeID][]int
	listTargets   func(shard int) []model.NodeID
	moveShard     func(shard int, source, target model.NodeID)
}

// pathStep is the edge by which a search reached a node.
type pathStep struct {
	shard  int
	source model.NodeID
}

// improveBalance applies one path that ends at a count at least two lower, and reports whether there was one.
func (b *balancer) improveBalance(nodes []model.NodeID) bool {
	sorted := slices.SortedStableFunc(slices.Values(nodes), b.counts.compareNodes)
	for _, origin := range slices.Backward(sorted) {
		if b.counts.compareNodes(origin, sorted[0]) > 1 && b.applyShortestPath(origin) {
			return true
		}
	}
	return false
}

func (b *balancer) applyShortestPath(origin model.NodeID) bool {
	steps := map[model.NodeID]pathStep{origin: {}}
	for queue := []model.NodeID{origin}; len(queue) > 0; queue = queue[1:] {
		if target := slices.MinFunc(queue, b.counts.compareNodes); b.counts.compareNodes(origin, target) > 1 {
			for ; target != origin; target = steps[target].source {
				b.moveShard(steps[target].shard, steps[target].source, target)
			}
			return true
		}
		for _, shard := range b.movableShards[queue[0]] {
			for _, node := range b.listTargets(shard) {
				if _, isVisited := steps[node]; !isVisited {
					steps[node] = pathStep{shard, queue[0]}
					queue = append(queue, node)
				}
			}
		}
	}
	return false
}

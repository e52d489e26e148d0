package placement

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// nodeCounts is indexed by node ID.
type nodeCounts [model.MaxNodeID + 1]int

func (c *nodeCounts) compareNodes(first, second model.NodeID) int { return c[first] - c[second] }

// shardsByNode lists the shards that each node may pass on, in order of preference.
type shardsByNode map[model.NodeID][]int

// balancer equalizes the counts of replicas with augmenting paths,
// in which each node passes one shard to the next.
type balancer struct {
	counts            *nodeCounts
	listMovableShards func() shardsByNode
	listTargets       func(shard int, source model.NodeID) []model.NodeID
	moveShard         func(shard int, source, target model.NodeID)

	// isSettled marks the nodes that a failed search has reached. No edge leaves that set, and
	// later origins have no higher count, so no later path can use them.
	isSettled [model.MaxNodeID + 1]bool
}

// pathStep is the edge by which a search reached a node.
type pathStep struct {
	shard  int
	source model.NodeID
}

// balanceNodes applies paths until none ends at a count at least two lower than that of its origin.
func (b *balancer) balanceNodes(nodes []model.NodeID) {
	for nodes = slices.Clone(nodes); len(nodes) > 0; {
		origin := slices.MaxFunc(nodes, b.counts.compareNodes)
		if b.counts.compareNodes(origin, slices.MinFunc(nodes, b.counts.compareNodes)) <= 1 {
			return
		}
		b.applyShortestPath(origin)
		nodes = slices.DeleteFunc(nodes, func(node model.NodeID) bool { return b.isSettled[node] })
	}
}

func (b *balancer) applyShortestPath(origin model.NodeID) {
	steps, movableShards := map[model.NodeID]pathStep{origin: {}}, b.listMovableShards()
	for queue := []model.NodeID{origin}; len(queue) > 0; queue = queue[1:] {
		if target := slices.MinFunc(queue, b.counts.compareNodes); b.counts.compareNodes(origin, target) > 1 {
			for ; target != origin; target = steps[target].source {
				b.moveShard(steps[target].shard, steps[target].source, target)
			}
			return
		}
		for _, shard := range movableShards[queue[0]] {
			for _, node := range b.listTargets(shard, queue[0]) {
				if _, isVisited := steps[node]; !isVisited && !b.isSettled[node] {
					steps[node] = pathStep{shard, queue[0]}
					queue = append(queue, node)
				}
			}
		}
	}
	for node := range steps {
		b.isSettled[node] = true
	}
}

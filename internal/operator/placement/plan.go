// Package placement decides which nodes host each shard, and changes a running cluster to match.
//
// It keeps no state of its own. The goal is the node list in cluster.yaml and the progress is in
// the Raft groups, so an interrupted operation continues when it is repeated.
package placement

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Assignment lists, by shard, the nodes of the replicas.
type Assignment [][]model.NodeID

// Plan returns an assignment to the nodes of cluster that are not drained, which must exist. Each shard is in
// as many zones as possible. The nodes' replica counts differ as little as the zones allow.
// It keeps what it can of current.
func Plan(current Assignment, cluster *config.Cluster) Assignment {
	p := planner{
		current: current, planned: make(Assignment, len(current)), nodes: listActiveNodes(cluster), zones: cluster.BuildZoneMap(),
	}
	p.replicasPerShard = cluster.GetReplicaCount()
	p.keepReplicas()
	p.addMissingReplicas()
	p.balanceReplicas(costOfNewReplica)
	p.moveReplicasDirectly()
	p.balanceReplicas(costOfExistingReplica)
	return p.planned
}

// The cost of moving a planned replica. A new one is copied in any case.
const (
	costOfNewReplica = iota
	costOfExistingReplica
)

type planner struct {
	current, planned Assignment
	nodes            []model.NodeID
	zones            *config.ZoneMap
	replicasPerShard int
	replicaCounts    nodeCounts
}

func (p *planner) keepReplicas() {
	for shard, replicas := range p.current {
		for _, node := range replicas {
			if slices.Contains(p.nodes, node) && p.canJoin(node, p.planned[shard]) {
				p.addReplica(shard, node)
			}
		}
	}
}

// canJoin reports whether replicas and node leave enough further replicas for the zones that they lack.
func (p *planner) canJoin(node model.NodeID, replicas []model.NodeID) bool {
	joined := append(append(make([]model.NodeID, 0, config.MaxReplicationFactor+1), replicas...), node)
	return !slices.Contains(replicas, node) && len(joined)+p.zones.CountMissingZones(joined, p.replicasPerShard) <= p.replicasPerShard
}

// listTargets returns the nodes that can replace source in shard, or join it if source is 0.
func (p *planner) listTargets(shard int, source model.NodeID) []model.NodeID {
	remaining := subtractNodes(p.planned[shard], []model.NodeID{source})
	return slices.DeleteFunc(slices.Clone(p.nodes), func(node model.NodeID) bool { return !p.canJoin(node, remaining) })
}

func (p *planner) addReplica(shard int, node model.NodeID) {
	p.planned[shard] = append(p.planned[shard], node)
	p.replicaCounts[node]++
}

func (p *planner) addMissingReplicas() {
	for shard := range p.planned {
		for len(p.planned[shard]) < p.replicasPerShard {
			p.addReplica(shard, slices.MinFunc(p.listTargets(shard, 0), p.replicaCounts.compareNodes))
		}
	}
}

func (p *planner) moveReplica(shard int, source, target model.NodeID) {
	p.planned[shard][slices.Index(p.planned[shard], source)] = target
	p.replicaCounts[source]--
	p.replicaCounts[target]++
}

func (p *planner) getMoveCost(shard int, source model.NodeID) int {
	if slices.Contains(p.current[shard], source) {
		return costOfExistingReplica
	}
	return costOfNewReplica
}

// balanceReplicas moves only the replicas that cost at most maxCost.
func (p *planner) balanceReplicas(maxCost int) {
	listMovableShards := func() shardsByNode {
		shards := shardsByNode{}
		for cost := range maxCost + 1 {
			for shard, replicas := range p.planned {
				for _, node := range replicas {
					if p.getMoveCost(shard, node) == cost {
						shards[node] = append(shards[node], shard)
					}
				}
			}
		}
		return shards
	}
	replicas := balancer{
		counts: &p.replicaCounts, listMovableShards: listMovableShards, listTargets: p.listTargets, moveShard: p.moveReplica,
	}
	replicas.balanceNodes(p.nodes)
}

// moveReplicasDirectly moves replicas from the node with the most to the one with the fewest, while the zones allow it.
// That is much faster than a search for paths, and reaches the balance in a cluster without zones.
func (p *planner) moveReplicasDirectly() {
	for {
		source, target := slices.MaxFunc(p.nodes,
			p.replicaCounts.compareNodes), slices.MinFunc(p.nodes, p.replicaCounts.compareNodes)
		shard, isFound := p.findCheapestMove(source, target)
		if !isFound || p.replicaCounts.compareNodes(source, target) <= 1 {
			return
		}
		p.moveReplica(shard, source, target)
	}
}

func (p *planner) findCheapestMove(source, target model.NodeID) (bestShard int, isFound bool) {
	for shard, replicas := range p.planned {
		if slices.Contains(replicas, source) && p.canJoin(target, subtractNodes(replicas, []model.NodeID{source})) &&
			(!isFound || p.getMoveCost(shard, source) < p.getMoveCost(bestShard, source)) {
			bestShard, isFound = shard, true
		}
	}
	return bestShard, isFound
}

// subtractNodes returns a copy of nodes without those in excluded.
func subtractNodes(nodes, excluded []model.NodeID) []model.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node model.NodeID) bool { return slices.Contains(excluded, node) })
}

// Package placement decides which nodes host and lead each shard, and changes a running cluster to match.
//
// It keeps no state of its own. The goal is the node list in cluster.yaml and the progress is in
// the Raft groups, so an interrupted operation continues when it is repeated.
package placement

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Assignment lists, by shard, the nodes of the replicas. The first is the preferred leader.
type Assignment [][]model.NodeID

// Plan returns an assignment to nodes, which must not be empty, in which their replica counts differ by at
// most one and their leader counts as little as those replicas allow. It keeps what it can of current.
func Plan(current Assignment, nodes []model.NodeID) Assignment {
	p := planner{current: current, planned: make(Assignment, len(current)), nodes: nodes}
	p.keepReplicas()
	p.addMissingReplicas()
	for p.reassignNewReplicas() {
	}
	p.balanceReplicas()
	p.chooseLeaders()
	for p.improveLeaderBalance() {
	}
	return p.planned
}

type planner struct {
	current, planned            Assignment
	nodes                       []model.NodeID
	replicaCounts, leaderCounts nodeCounts
}

func (p *planner) keepReplicas() {
	for shard, replicas := range p.current {
		for _, node := range replicas {
			if slices.Contains(p.nodes, node) && len(p.planned[shard]) < config.ReplicationFactor {
				p.addReplica(shard, node)
			}
		}
	}
}

func (p *planner) addReplica(shard int, node model.NodeID) {
	p.planned[shard] = append(p.planned[shard], node)
	p.replicaCounts[node]++
}

func (p *planner) addMissingReplicas() {
	for shard := range p.planned {
		for len(p.planned[shard]) < min(config.ReplicationFactor, len(p.nodes)) {
			p.addReplica(shard, slices.MinFunc(p.listOtherNodes(shard), p.replicaCounts.compareNodes))
		}
	}
}

func (p *planner) moveReplica(shard int, source, target model.NodeID) {
	p.planned[shard][slices.Index(p.planned[shard], source)] = target
	p.replicaCounts[source]--
	p.replicaCounts[target]++
}

// reassignNewReplicas improves the balance with the replicas that are copied in any case, and reports whether it could.
func (p *planner) reassignNewReplicas() bool {
	newShards := map[model.NodeID][]int{}
	for shard, replicas := range p.planned {
		for _, node := range subtractNodes(replicas, p.current[shard]) {
			newShards[node] = append(newShards[node], shard)
		}
	}
	replicas := balancer{
		counts: &p.replicaCounts, movableShards: newShards, listTargets: p.listOtherNodes, moveShard: p.moveReplica,
	}
	return replicas.improveBalance(p.nodes)
}

func (p *planner) listOtherNodes(shard int) []model.NodeID {
	return subtractNodes(p.nodes, p.planned[shard])
}

func (p *planner) balanceReplicas() {
	for {
		source, target := slices.MaxFunc(p.nodes,
			p.replicaCounts.compareNodes), slices.MinFunc(p.nodes, p.replicaCounts.compareNodes)
		if p.replicaCounts.compareNodes(source, target) <= 1 {
			return
		}
		p.moveReplica(p.findCheapestMove(source, target), source, target)
	}
}

// findCheapestMove returns a shard that is planned on source and not on target. One exists, because source has more.
func (p *planner) findCheapestMove(source, target model.NodeID) int {
	const costOfCopy, costOfHandover = 2, 1
	bestShard, bestCost := 0, costOfCopy+costOfHandover+1
	for shard, replicas := range p.planned {
		if !slices.Contains(replicas, source) || slices.Contains(replicas, target) {
			continue
		}
		cost := 0
		if index := slices.Index(p.current[shard], source); index == 0 {
			cost = costOfCopy + costOfHandover
		} else if index > 0 {
			cost = costOfCopy
		}
		if cost < bestCost {
			bestShard, bestCost = shard, cost
		}
	}
	return bestShard
}

// chooseLeaders keeps each leader whose replica remains, and replaces the others.
func (p *planner) chooseLeaders() {
	for _, replicas := range p.planned {
		p.leaderCounts[replicas[0]]++
	}
	for shard, replicas := range p.planned {
		if p.hasNewLeader(shard) {
			p.setLeader(shard, slices.MinFunc(replicas, p.leaderCounts.compareNodes))
		}
	}
}

func (p *planner) hasNewLeader(shard int) bool { return p.planned[shard][0] != p.current[shard][0] }

func (p *planner) setLeader(shard int, node model.NodeID) {
	replicas := p.planned[shard]
	p.leaderCounts[replicas[0]]--
	p.leaderCounts[node]++
	replicas[slices.Index(replicas, node)] = replicas[0]
	replicas[0] = node
}

// improveLeaderBalance moves one leadership to a node with at least two fewer, and reports whether it could.
func (p *planner) improveLeaderBalance() bool {
	ledShards := map[model.NodeID][]int{}
	for _, isNew := range []bool{true, false} { // changing a new leader costs no further handover
		for shard, replicas := range p.planned {
			if p.hasNewLeader(shard) == isNew {
				ledShards[replicas[0]] = append(ledShards[replicas[0]], shard)
			}
		}
	}
	leaders := balancer{
		counts: &p.leaderCounts, movableShards: ledShards,
		listTargets: func(shard int) []model.NodeID { return p.planned[shard] },
		moveShard:   func(shard int, _, target model.NodeID) { p.setLeader(shard, target) },
	}
	return leaders.improveBalance(p.nodes)
}

// subtractNodes returns a copy of nodes without those in excluded.
func subtractNodes(nodes, excluded []model.NodeID) []model.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node model.NodeID) bool { return slices.Contains(excluded, node) })
}

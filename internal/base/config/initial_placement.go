package config

import (
	"cmp"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// GetInitialLeader returns the first of GetInitialReplicas.
func (c *Cluster) GetInitialLeader(shard model.ShardID) model.NodeID {
	return model.NodeID(int(shard)%c.InitialNodeCount + 1)
}

// GetInitialReplicas returns the nodes that host shard when the cluster is created:
// InitialReplicaCount or three, or all if there are fewer. The first campaigns first, and so becomes the leader. Leaders are
// spread evenly, and so are the followers of each node's shards.
//
// The result is the first membership of the shard's Raft group, so it must never change for an existing cluster.
func (c *Cluster) GetInitialReplicas(shard model.ShardID) []model.NodeID {
	nodeCount := c.InitialNodeCount
	leader, round := c.GetInitialLeader(shard), int(shard)/nodeCount
	factor := cmp.Or(c.InitialReplicaCount, ReplicationFactor)
	switch zones := groupByZone(c.InitialZones); {
	case len(zones) > 1 && factor > ReplicationFactor:
		return rotateOverZones(zones, leader, round, min(factor, nodeCount))
	case len(zones) > 1:
		return spreadOverZones(zones, leader, round)
	}
	replicas := []model.NodeID{leader}
	for follower := range min(factor, nodeCount) - 1 {
		offset := 1 + (round+follower)%(nodeCount-1)
		if nodeCount > c.ShardCount {
			offset = (follower + 1) * max(nodeCount/factor, 1)
		}
		replicas = append(replicas, model.NodeID((int(shard)+offset)%nodeCount+1))
	}
	return replicas
}

// groupByZone returns the nodes of each zone. nodeZones starts with the zone of node 1.
func groupByZone(nodeZones []string) (zones [][]model.NodeID) {
	indexes := map[string]int{}
	for nodeIndex, name := range nodeZones {
		if _, isKnown := indexes[name]; !isKnown {
			indexes[name] = len(zones)
			zones = append(zones, nil)
		}
		zones[indexes[name]] = append(zones[indexes[name]], model.NodeID(nodeIndex+1))
	}
	return zones
}

// rotateOverZones returns the replicas of the leader's shard number round. It takes one node of each zone in turn, from that of the leader on.
func rotateOverZones(zones [][]model.NodeID, leader model.NodeID, round, replicaCount int) []model.NodeID {
	leaderZone := slices.IndexFunc(zones, func(members []model.NodeID) bool { return slices.Contains(members, leader) })
	leaderIndex, replicas := slices.Index(zones[leaderZone], leader), []model.NodeID{leader}
	for turn := 1; len(replicas) < replicaCount; turn++ {
		zone, level := leaderZone, turn/len(zones)
		if offset := turn % len(zones); offset != 0 { // all other zones take over from a failed leader
			zone = (leaderZone + 1 + (offset-1+round)%(len(zones)-1)) % len(zones)
		}
		if members := zones[zone]; level < len(members) {
			memberIndex := leaderIndex + turn*len(members)/replicaCount + round/2
			for slices.Contains(replicas, members[memberIndex%len(members)]) {
				memberIndex++
			}
			replicas = append(replicas, members[memberIndex%len(members)])
		}
	}
	return replicas
}

// spreadOverZones returns the replicas of the leader's shard number round. Nodes that are a third apart in a
// ring ordered by zone are in different zones, unless one zone has more than a third of all nodes.
func spreadOverZones(zones [][]model.NodeID, leader model.NodeID, round int) []model.NodeID {
	findZone := func(node model.NodeID) int {
		return slices.IndexFunc(zones, func(members []model.NodeID) bool { return slices.Contains(members, node) })
	}
	ring := slices.Concat(zones...)
	start, replicaCount := slices.Index(ring, leader), min(ReplicationFactor, len(ring))
	replicas, usedZones := []model.NodeID{leader}, []int{findZone(leader)}
	for rank := 1; rank < replicaCount; rank++ {
		ringIndex := (start + rank*len(ring)/replicaCount) % len(ring)
		zone := findZone(ring[ringIndex])
		// With two zones, the third replica shares one that has a second node.
		for slices.Contains(usedZones, zone) && (rank < len(zones) || len(zones[zone]) == 1) {
			zone = (zone + 1) % len(zones)
		}
		// A rotation within the zone keeps the balance. It varies a leader's followers, and
		// uses the nodes that lead nothing if there are fewer shards than nodes.
		members := zones[zone]
		memberIndex := ringIndex + rank*len(members)/replicaCount + round/2
		for slices.Contains(replicas, members[memberIndex%len(members)]) {
			memberIndex++
		}
		replicas, usedZones = append(replicas, members[memberIndex%len(members)]), append(usedZones, zone)
	}
	if round%2 == 1 { // both other zones take over from a failed leader
		slices.Reverse(replicas[1:])
	}
	return replicas
}

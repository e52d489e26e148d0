package config

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/model"
)

// AssignZones gives the nodes the zones in rotation.
func AssignZones(nodes []Node, zones []string) error {
	if len(zones) > len(nodes) {
		return fmt.Errorf("%d zones are listed for %d nodes", len(zones), len(nodes))
	}
	for index := 0; len(zones) > 0 && index < len(nodes); index++ {
		nodes[index].Zone = zones[index%len(zones)]
	}
	return nil
}

// ListZones returns the zone of each node, or nil if the nodes have no zones.
func ListZones(nodes []Node) (zones []string) {
	for _, node := range nodes {
		if node.Zone != "" {
			zones = append(zones, node.Zone)
		}
	}
	return zones
}

func (c *Cluster) validateZones() error {
	hasZones := ListZones(c.Nodes) != nil
	for index, node := range c.Nodes {
		if hasZones && !namePattern.MatchString(node.Zone) {
			return fmt.Errorf("nodes[%d].zone is %.80q; expected %s, on all nodes or on none", index, node.Zone, nameSyntax)
		}
	}
	if count := len(c.InitialZones); count != 0 && count != c.InitialNodeCount {
		return fmt.Errorf("initial_zones has %d entries; expected none, or one for each of the %d initial_nodes", count, c.InitialNodeCount)
	}
	return nil
}

// ZoneMap decides whether a shard's replicas are in as many zones as possible. A cluster without zones has one zone.
type ZoneMap struct {
	zoneIndexes []int // by node ID; 0 for a node that is not listed
	// ActiveZoneCount is the number of zones with a node that is not drained.
	ActiveZoneCount int
	// largeZoneCount is the number of zones with at least two such nodes.
	largeZoneCount int
}

// BuildZoneMap returns the ZoneMap of the current node list.
func (c *Cluster) BuildZoneMap() *ZoneMap {
	m := &ZoneMap{zoneIndexes: make([]int, c.GetHighestNodeID()+1)}
	indexes, activeZones := map[string]int{}, map[string]int{}
	for _, node := range c.Nodes {
		if indexes[node.Zone] == 0 {
			indexes[node.Zone] = len(indexes) + 1
		}
		m.zoneIndexes[node.ID] = indexes[node.Zone]
		if !node.IsDrained {
			if activeZones[node.Zone]++; activeZones[node.Zone] == 2 {
				m.largeZoneCount++
			}
		}
	}
	m.ActiveZoneCount = len(activeZones)
	return m
}

func (m *ZoneMap) getZoneIndex(node model.NodeID) int {
	if int(node) >= len(m.zoneIndexes) {
		return 0
	}
	return m.zoneIndexes[node]
}

// SharesZone reports whether one of others is in the zone of node.
func (m *ZoneMap) SharesZone(node model.NodeID, others []model.NodeID) bool {
	return m.countNodesInZone(node, others) > 0
}

// countNodesInZone returns how many of others are in the zone of node.
func (m *ZoneMap) countNodesInZone(node model.NodeID, others []model.NodeID) (nodeCount int) {
	for _, other := range others {
		if m.getZoneIndex(other) == m.getZoneIndex(node) {
			nodeCount++
		}
	}
	return nodeCount
}

// CountMissingZones returns how many replicas must be added to these, each in a zone that has too few, for a shard of replicaCount.
// Such a shard should be in as many zones as possible, and none of those should have more than a minority of it.
func (m *ZoneMap) CountMissingZones(replicas []model.NodeID, replicaCount int) (missingCount int) {
	for limit := 1; limit <= replicaCount/2; limit++ { // at most limit replicas of a zone count
		expectedCount := m.ActiveZoneCount
		if limit > 1 {
			expectedCount += m.largeZoneCount
		}
		expectedCount = min(expectedCount, replicaCount)
		for index, node := range replicas {
			if m.countNodesInZone(node, replicas[:index]) < limit {
				expectedCount--
			}
		}
		missingCount = max(missingCount, expectedCount)
	}
	return missingCount
}

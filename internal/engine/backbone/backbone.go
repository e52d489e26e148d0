// Package backbone defines the sparse graph over which the nodes of a cluster stay connected.
//
// Each node is in one group per dimension: its ID modulo one of two consecutive integers near the square root of
// the node count. The moduli are coprime, so two groups of different dimensions share about one node, and two nodes
// have about two common neighbors. Unlike with the rows of a grid, those are spread over all IDs, so the nodes
// that lead no shard relay too.
package backbone

import (
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// MaxFullMeshNodes is the size of the largest cluster in which all nodes are neighbors.
	MaxFullMeshNodes = 16
	// DimensionCount is the number of groups that contain a node.
	DimensionCount = 2
)

// Graph is the backbone of one node list.
type Graph struct {
	nodes   []config.Node
	modulus int // of dimension 0
}

// New returns the Graph of nodes, which it retains.
func New(nodes []config.Node) Graph {
	modulus := 1
	for modulus*(modulus+1) < len(nodes) {
		modulus++
	}
	return Graph{nodes, modulus}
}

// IsFullMesh reports whether all nodes are neighbors.
func (g Graph) IsFullMesh() bool { return len(g.nodes) <= MaxFullMeshNodes }

func (g Graph) getGroupIndex(node model.NodeID, dimension int) int {
	return int(node) % (g.modulus + dimension)
}

func (g Graph) isSameGroup(first, second model.NodeID, dimension int) bool {
	return g.getGroupIndex(first, dimension) == g.getGroupIndex(second, dimension)
}

// ListNeighbors returns the other members of the groups of node, and the nodes
// beside it in the node list, which connect the graph for any set of IDs.
func (g Graph) ListNeighbors(node model.NodeID) (neighbors []model.NodeID) {
	for index := range g.nodes {
		other := g.nodes[index].ID
		isAdjacent := g.nodes[max(index-1, 0)].ID == node || g.nodes[min(index+1, len(g.nodes)-1)].ID == node
		if other != node && (g.IsFullMesh() || isAdjacent || g.isSameGroup(node, other, 0) || g.isSameGroup(node, other, 1)) {
			neighbors = append(neighbors, other)
		}
	}
	return neighbors
}

// ListGroup returns the group of node in dimension, including node.
func (g Graph) ListGroup(node model.NodeID, dimension int) (members []model.NodeID) {
	for index := range g.nodes {
		if other := g.nodes[index].ID; g.isSameGroup(node, other, dimension) {
			members = append(members, other)
		}
	}
	return members
}

// ListForwarders returns one member of each group in dimension, or 0 for an empty group. It prefers neighbors of origin.
func (g Graph) ListForwarders(origin model.NodeID, dimension int) []model.NodeID {
	forwarders := make([]model.NodeID, g.modulus+dimension)
	for index := range g.nodes {
		node := g.nodes[index].ID
		if forwarder := &forwarders[g.getGroupIndex(node, dimension)]; *forwarder == 0 || g.isSameGroup(origin, node, 1-dimension) {
			*forwarder = node
		}
	}
	return forwarders
}

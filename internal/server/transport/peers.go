package transport

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/backbone"
)

// peerList is what a node derives from the node list. It is immutable.
type peerList struct {
	entries       []peerEntry // indexed by node ID
	revision      uint64
	nodeCount     int
	neighborCount int
	isFullMesh    bool
}

type peerEntry struct {
	address string
	// isNeighbor means that a connection is kept open even without traffic.
	isNeighbor bool
}

// newPeerList selects the neighbors of self: those in the backbone, and the other initial replicas of its shards.
func newPeerList(cluster *config.Cluster, self model.NodeID, revision uint64, nodes []config.Node) *peerList {
	graph := backbone.New(nodes)
	neighbors := graph.ListNeighbors(self)
	for shard := 0; shard < cluster.ShardCount && !graph.IsFullMesh(); shard++ {
		if replicas := cluster.GetInitialReplicas(model.ShardID(shard)); slices.Contains(replicas, self) {
			neighbors = append(neighbors, replicas...)
		}
	}
	list := &peerList{revision: revision, nodeCount: len(nodes), isFullMesh: graph.IsFullMesh()}
	for _, node := range nodes {
		list.entries = append(list.entries, make([]peerEntry, max(int(node.ID)+1-len(list.entries), 0))...)
		list.entries[node.ID] = peerEntry{node.PeerAddress, node.ID != self && slices.Contains(neighbors, node.ID)}
		if list.isNeighbor(node.ID) {
			list.neighborCount++
		}
	}
	return list
}

// getAddress returns "" if node is not listed.
func (p *peerList) getAddress(node model.NodeID) string {
	if int(node) >= len(p.entries) {
		return ""
	}
	return p.entries[node].address
}

// hashAddress returns 0 if node is not listed.
func (p *peerList) hashAddress(node model.NodeID) uint64 {
	if address := p.getAddress(node); address != "" {
		return xxhash.Sum64String(address)
	}
	return 0
}

func (p *peerList) isNeighbor(node model.NodeID) bool {
	return int(node) < len(p.entries) && p.entries[node].isNeighbor
}

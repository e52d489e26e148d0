package node

import (
	"encoding/json"
	"os"
	"slices"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/engine/replication"
)

// watchedNodeFileName is the file in the data directory with the last listed address of replication.GetWatchedNode.
const watchedNodeFileName = "watched_node.json"

type watchedNodeRecord struct {
	PeerAddress string `json:"peer_address"`
}

// updatePeers gives the transport the listed nodes, and the watched node once that is needed.
func (s *server) updatePeers(cluster *config.Cluster) {
	peers, path := cluster.Nodes, s.directory.getPath(watchedNodeFileName)
	id, isWatched := replication.GetWatchedNode(cluster, s.options.Node)
	var record watchedNodeRecord
	if content, err := os.ReadFile(path); isWatched && err == nil && json.Unmarshal(content, &record) == nil {
		peers = append(slices.Clone(peers), config.Node{ID: id, PeerAddress: record.PeerAddress})
	}
	s.links.SetPeers(cluster.Revision, peers)
}

// recordWatchedNode keeps the address that updatePeers needs once cluster no longer lists that node.
func (s *server) recordWatchedNode(cluster *config.Cluster) {
	id, _ := replication.GetWatchedNode(cluster, s.options.Node)
	path := s.directory.getPath(watchedNodeFileName)
	if listed, isListed := cluster.FindNode(id); isListed && id != s.options.Node {
		if err := writeJSONFile(path, watchedNodeRecord{listed.PeerAddress}); err != nil {
			s.options.Logger.Warn("cannot record the address of an initial node", "path", path, "error", err)
		}
	}
}

package explain

import (
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// addAwaitedNodes names the nodes without whose reports the replicas of unavailable shards do not join.
func (s *Status) addAwaitedNodes(results []nodeResult[admin.NodeReport]) {
	if nodes := s.listAwaitedNodes(results, false); len(nodes) > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf(
			"restarted replicas wait for nodes that may have newer data: %s; start those, or restart the others with --unsafe-lost-nodes",
			formatRanges(nodes)))
	}
	if nodes := s.listAwaitedNodes(results, true); len(nodes) > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf(
			"stopped replicas keep their data until their shards' new members confirm the move: %s; start those with their data, "+
				"or follow docs/replication.md#unconfirmed-removals before you empty any node", formatRanges(nodes)))
	}
}

func (s *Status) listAwaitedNodes(results []nodeResult[admin.NodeReport], isRemovalUnconfirmed bool) (nodes []model.NodeID) {
	for index := range results {
		for _, replica := range results[index].value.Replicas {
			if !replica.IsDataLost && replica.IsRemovalUnconfirmed == isRemovalUnconfirmed && slices.Contains(s.UnavailableShards, replica.Shard) {
				nodes = append(nodes, replica.AwaitedNodes...)
			}
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

package explain

import (
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// addAwaitedNodes names the nodes without whose reports the restarted replicas of unavailable shards do not join.
func (s *Status) addAwaitedNodes(results []nodeResult[admin.NodeReport]) {
	var nodes []model.NodeID
	for index := range results {
		for _, replica := range results[index].value.Replicas {
			if !replica.IsDataLost && slices.Contains(s.UnavailableShards, replica.Shard) {
				nodes = append(nodes, replica.AwaitedNodes...)
			}
		}
	}
	if slices.Sort(nodes); len(nodes) > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf(
			"restarted replicas wait for nodes that may have newer data: %s; start those, or restart the others with --unsafe-lost-nodes",
			formatRanges(slices.Compact(nodes))))
	}
}

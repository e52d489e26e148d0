package explain

import (
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// addAwaitedNodes names the nodes without whose reports the replicas of unavailable shards do not join, and the sealed replicas.
func (s *Status) addAwaitedNodes(results []nodeResult[admin.NodeReport]) {
	var awaitedNodes, sealedNodes []model.NodeID
	for index := range results {
		for _, replica := range results[index].value.Replicas {
			if replica.IsSealed {
				sealedNodes = append(sealedNodes, results[index].node)
			} else if !replica.IsDataLost && slices.Contains(s.UnavailableShards, replica.Shard) {
				awaitedNodes = append(awaitedNodes, replica.AwaitedNodes...)
			}
		}
	}
	if slices.Sort(awaitedNodes); len(awaitedNodes) > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf(
			`restarted replicas wait for nodes that may have newer data: %s; start those, or run "edgechase recover"`, formatRanges(slices.Compact(awaitedNodes))))
	}
	if slices.Sort(sealedNodes); len(sealedNodes) > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf(
			`nodes with sealed replicas, which keep their data and take no part in their shards: %s; if that lasts, run "edgechase recover"`,
			formatRanges(slices.Compact(sealedNodes))))
	}
}

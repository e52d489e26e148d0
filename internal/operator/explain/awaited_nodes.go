package explain

import (
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// addAwaitedNodes names the nodes without whose reports the replicas of unavailable shards do not join, the sealed replicas, and the remedy.
func (s *Status) addAwaitedNodes(results []nodeResult[admin.NodeReport]) {
	var awaitedNodes, sealedNodes, silentNodes []model.NodeID
	for index := range results {
		if results[index].err != nil {
			silentNodes = append(silentNodes, results[index].node)
		}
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
			"restarted replicas wait for nodes that may have newer data: %s; start those", formatRanges(slices.Compact(awaitedNodes))))
	}
	if len(s.UnavailableShards) > 0 && len(silentNodes) > 0 && len(silentNodes) < len(results) {
		s.Problems = append(s.Problems, fmt.Sprintf(
			`if the nodes that do not answer cannot be started, see the plan of "edgechase recover --lost-nodes %s --dry-run"`, joinNodeIDs(silentNodes)))
	}
	if slices.Sort(sealedNodes); len(sealedNodes) > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf(
			`nodes with sealed replicas, which keep their data and take no part in their shards: %s; if that lasts, run "edgechase recover"`,
			formatRanges(slices.Compact(sealedNodes))))
	}
}

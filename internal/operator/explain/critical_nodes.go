package explain

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// addCriticalNodes applies the rule of "cluster check-stop" to all reports, because no node knows its peers' disks.
func (s *Status) addCriticalNodes(results []nodeResult[admin.NodeReport]) {
	usableNodes := map[model.ShardID][]model.NodeID{}
	for index := range results {
		result := &results[index]
		for _, replica := range result.value.Replicas {
			if replica.IsUsable() && !result.value.Status.IsDraining {
				usableNodes[replica.Shard] = append(usableNodes[replica.Shard], result.node)
			}
		}
	}
	for index := range results {
		result := &results[index]
		for _, replica := range result.value.Replicas {
			if replica.JudgeStop(result.node, usableNodes[replica.Shard]); replica.IsCritical {
				s.CriticalNodes = append(s.CriticalNodes, result.node)
				break
			}
		}
	}
}

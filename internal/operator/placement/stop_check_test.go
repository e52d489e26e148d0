package placement

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/server/admin"
)

func TestStopIsRefusedBesideAnUnusableReplicaThatNoLeaderHasReported(t *testing.T) {
	for name, injectFault := range map[string]func(*nodeView){
		"":           func(*nodeView) {},
		"full disk":  func(node *nodeView) { node.placement.Replicas[0].IsDiskBlocked = true },
		"recovering": func(node *nodeView) { node.placement.Replicas[0].IsRecovering = true },
		"draining":   func(node *nodeView) { node.placement.IsDraining = true },
		"down":       func(node *nodeView) { node.placement, node.err = admin.NodePlacement{}, io.EOF },
	} {
		voters := []model.NodeID{1, 2, 3}
		view := &View{shards: make([]shardView, 1), nodes: make([]nodeView, len(voters))}
		for index, id := range voters {
			node := &view.nodes[index]
			node.ID, node.placement.Replicas = id, []replication.ReplicaStatus{{Leader: 3, Voters: voters}}
			if id == 3 {
				injectFault(node)
			}
			view.addReplicas(node)
		}
		if err := view.checkStop(2); name == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "nodes [3]", name)
		}
	}
}

package explain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
)

func TestNodesAreCriticalBesideAFullDiskThatNoLeaderHasNoticed(t *testing.T) {
	voters := []model.NodeID{1, 2, 3}
	for isDiskFull, expected := range map[bool][]model.NodeID{false: {}, true: {1, 2}} {
		var nodes []*fakeNode
		for range voters {
			nodes = append(nodes, &fakeNode{servingShards: [][]model.ShardID{{}}, replicas: []replication.ReplicaStatus{
				{Role: replication.RoleFollower, Leader: 1, Voters: voters, Desired: voters},
			}})
		}
		nodes[0].servingShards, nodes[0].replicas[0].Role = [][]model.ShardID{{0}}, replication.RoleLeader
		nodes[2].replicas[0].IsDiskBlocked = isDiskFull
		require.Equal(t, expected, getFakeStatus(t, 1, nodes...).CriticalNodes)
	}
}

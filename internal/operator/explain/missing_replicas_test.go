package explain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
)

func TestSingleCopyBesideOtherNodesIsUnhealthy(t *testing.T) {
	soleVoter, noShards := []model.NodeID{1}, [][]model.ShardID{{}}
	leader := &fakeNode{servingShards: [][]model.ShardID{{0}}, replicas: []replication.ReplicaStatus{
		{Role: replication.RoleLeader, Voters: soleVoter, Desired: soleVoter},
	}}
	require.Empty(t, getFakeStatus(t, 1, leader).Problems)
	require.Equal(t, []string{`1 of 1 shards have too few replicas; run "cluster rebalance"`},
		getFakeStatus(t, 1, leader, &fakeNode{servingShards: noShards}, &fakeNode{servingShards: noShards}).Problems)
}

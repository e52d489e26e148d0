package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
)

func TestOnlyVotersAffectReadiness(t *testing.T) {
	var counts unreadyVoters
	for _, replica := range []replication.ReplicaStatus{
		{}, {IsRecovering: true}, {IsVoter: true, Leader: 1}, {IsVoter: true}, {IsVoter: true, IsRecovering: true},
	} {
		counts.addReplica(&replica)
	}
	require.Equal(t, unreadyVoters{recoveringCount: 1, leaderlessCount: 1}, counts)
}

func TestNodeIsReadyOnlyWithUsableVoters(t *testing.T) {
	for name, test := range map[string]struct {
		replica           replication.ReplicaStatus
		isDiskFull        bool
		isRowStoreStalled bool
		isUsable          bool
	}{
		"healthy":           {isUsable: true},
		"full disk":         {isDiskFull: true},
		"stalled disk":      {replica: replication.ReplicaStatus{IsDiskBlocked: true}},
		"stalled row store": {isRowStoreStalled: true},
		"lagging":           {replica: replication.ReplicaStatus{IsAbsent: true}},
		"damaged":           {replica: replication.ReplicaStatus{IsDamaged: true}},
	} {
		test.replica.IsVoter, test.replica.Leader = true, 1
		status := &NodeStatus{replicas: []replication.ReplicaStatus{test.replica}}
		status.Rows.IsFull, status.IsRowStoreStalled = test.isDiskFull, test.isRowStoreStalled
		status.summarizeReplicas(1)
		_, err := status.checkReadiness()
		require.Equal(t, test.isUsable, err == nil, name)
		require.Equal(t, test.isUsable, status.replicas[0].IsUsable(), name)
	}
}

func TestShardWithTooFewReplicasIsDegraded(t *testing.T) {
	for replicaCount, expectedCount := range map[int]int{1: 0, 3: 1} {
		status := &NodeStatus{replicas: []replication.ReplicaStatus{{Role: replication.RoleLeader, Desired: []model.NodeID{1}}}}
		status.summarizeReplicas(replicaCount)
		require.Equal(t, expectedCount, status.DegradedShards)
	}
}

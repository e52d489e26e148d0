package explain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/server/admin"
)

func TestStatusNamesTheNodesThatUnavailableShardsAwait(t *testing.T) {
	status := Status{UnavailableShards: []model.ShardID{0}}
	status.addAwaitedNodes([]nodeResult[admin.NodeReport]{{value: admin.NodeReport{Replicas: []replication.ReplicaStatus{
		{Shard: 0, AwaitedNodes: []model.NodeID{2}}, {Shard: 1, AwaitedNodes: []model.NodeID{3}},
	}}}})
	require.Len(t, status.Problems, 1)
	require.Contains(t, status.Problems[0], "newer data: 2; start")
}

func TestStatusAdvisesRecoverForASealedReplica(t *testing.T) {
	status := Status{UnavailableShards: []model.ShardID{0}}
	status.addAwaitedNodes([]nodeResult[admin.NodeReport]{{value: admin.NodeReport{Replicas: []replication.ReplicaStatus{
		{Shard: 0, IsSealed: true},
	}}}})
	require.Len(t, status.Problems, 1)
	require.Contains(t, status.Problems[0], "edgechase recover")
}

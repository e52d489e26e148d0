package explain

import (
	"io"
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

func TestStatusAdvisesRecoverOnlyForAnOutageWithSilentNodes(t *testing.T) {
	results := []nodeResult[admin.NodeReport]{{node: 1}, {node: 2, err: io.EOF}, {node: 3, err: io.EOF}}
	var status Status
	status.addAwaitedNodes(results)
	require.Empty(t, status.Problems)
	status.UnavailableShards = []model.ShardID{0}
	status.addAwaitedNodes(results)
	require.Len(t, status.Problems, 1)
	require.Contains(t, status.Problems[0], "edgechase recover --lost-nodes 2,3 --dry-run")
}

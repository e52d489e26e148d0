package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/operator/explain"
)

// changeReplicaCount edits only the operator's file.
func (f *fixture) changeReplicaCount(replicaCount int) {
	edited := f.loadConfig(f.operatorConfigPath)
	edited.Replicas = replicaCount
	require.NoError(f.t, edited.Save(f.operatorConfigPath))
	f.operate("rebalance")
	for _, id := range f.ListNodeIDs() {
		require.EqualValues(f.t, replicaCount*shardCount/len(edited.Nodes), f.getStatus(id).Replication.Replicas)
		require.Equal(f.t, replicaCount, f.loadConfig(f.getConfigPath(id)).GetReplicationFactor())
	}
}

func TestClusterChangesToFiveReplicasAndBackUnderLoad(t *testing.T) {
	f := startFixture(t, 6)
	f.runWithoutAborts(func() {
		f.changeReplicaCount(5)
		f.changeReplicaCount(3)
	})
}

func TestFiveReplicasSurviveTheLossOfAZone(t *testing.T) {
	f := startFixture(t, 6, func(cluster *config.Cluster) {
		require.NoError(t, config.AssignZones(cluster.Nodes, []string{"a", "b", "c"}))
		cluster.InitialZones = config.ListZones(cluster.Nodes)
	})
	f.changeReplicaCount(5)
	require.NoError(t, f.beginWriter(f.connectTo(1), "kept").Commit(t.Context()))
	require.NoError(t, f.KillNodes(1))
	require.Contains(t, f.operate("check-stop", "--node", "4"), "stops no shard")
	require.NoError(t, f.KillNodes(4))
	f.requireValue(f.connectTo(2), "kept")
	require.Equal(t, 1, f.runOperation("check-stop", "--node", "2").ExitStatus)
	f.waitForStatus(f.operatorConfigPath, func(status *explain.Status) bool {
		return len(status.DegradedShards) == shardCount && len(status.UnavailableShards)+len(status.SharedZoneShards) == 0
	})
	require.NoError(t, f.StartNodes(1))
	require.NoError(t, f.WaitUntilReady(t.Context()))
	require.NoError(t, f.KillNodes(2))
	f.requireValue(f.connectTo(1), "kept")
}

func TestFiveReplicasNeedFiveNodes(t *testing.T) {
	f := startFixture(t, 4)
	edited := f.loadConfig(f.operatorConfigPath)
	edited.Replicas = 5
	require.NoError(t, edited.Save(f.operatorConfigPath))
	result := f.runOperation("rebalance")
	require.Equal(t, 2, result.ExitStatus)
	require.Contains(t, result.Stderr, "replicas is 5, which needs 5 active nodes, not 4")
}

func TestCrashBesideADemotedNodeNeedsNoOperator(t *testing.T) {
	f := startFixture(t, 3, func(cluster *config.Cluster) { cluster.Timers.Demotion = 2 * time.Second })
	require.NoError(t, f.beginWriter(f.connectTo(1), "kept").Commit(t.Context()))
	require.NoError(t, f.KillNodes(3))
	require.Eventually(t, func() bool { return f.getStatus(1).Replication.MembershipChanges == shardCount }, testTimeout, 50*time.Millisecond)
	f.waitForStatus(f.operatorConfigPath, func(status *explain.Status) bool {
		return len(status.DegradedShards) == shardCount && len(status.MovingShards) == 0 && len(status.CriticalNodes) == 2
	})
	require.NoError(t, f.KillNodes(2))
	require.NoError(t, f.StartNodes(2))
	require.NoError(t, f.WaitUntilReady(t.Context()))
	f.requireValue(f.connectTo(2), "kept")
	require.NoError(t, f.StartNodes(3))
	f.operate("wait")
}

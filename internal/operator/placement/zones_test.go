package placement_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestClusterThatGainsZonesSurvivesTheLossOfOne(t *testing.T) {
	f := startFixture(t, 6)
	require.NoError(t, f.beginWriter(f.connectTo(1), "kept").Commit(t.Context()))
	zoned := f.loadConfig(f.operatorConfigPath)
	require.NoError(t, config.AssignZones(zoned.Nodes, []string{"a", "a", "b", "b", "c", "c"}))
	zoned.Revision++
	require.NoError(t, zoned.Save(f.operatorConfigPath))
	getWarnings := func() string {
		return clustertest.RunCommand(t, "cluster", "check", "--config", f.operatorConfigPath).Stderr
	}
	require.Contains(t, getWarnings(), "warning: 9 shards have replicas in too few zones")
	f.waitForStatus(f.operatorConfigPath, func(status *explain.Status) bool { return len(status.SharedZoneShards) == 9 && !status.IsHealthy })

	f.operate("rebalance")
	require.Empty(t, getWarnings())
	f.requireEvenSpread(f.ListNodeIDs()...)
	require.Contains(t, f.runOperation("add-node", "--host", "127.0.0.1:1").Stderr, "on all nodes or on none")
	require.NoError(t, f.KillNodes(3))
	require.NoError(t, f.StartNodes(3)) // its data directory predates the zones
	f.operate("wait")
	require.NoError(t, f.KillNodes(1, 2))
	f.requireValue(f.connectTo(3), "kept")
}

func TestDeadNodeIsReplacedWithoutAnOperator(t *testing.T) {
	f := startFixture(t, 4, func(cluster *config.Cluster) { cluster.Timers.Rebuild = 3 * time.Second })
	require.NoError(t, f.beginWriter(f.connectTo(1), "kept").Commit(t.Context()))
	require.NoError(t, f.KillNodes(4))
	f.waitForStatus(f.operatorConfigPath, func(status *explain.Status) bool {
		return status.Nodes[0].Replicas+status.Nodes[1].Replicas+status.Nodes[2].Replicas == config.ReplicationFactor*shardCount &&
			len(status.UnavailableShards)+len(status.DegradedShards)+len(status.MovingShards) == 0
	})
	require.NoError(t, f.StopNodes(1))
	require.NoError(t, f.StartNodes(1))
	require.NoError(t, f.WaitUntilReady(t.Context()))
	f.requireValue(f.connectTo(1), "kept")

	require.NoError(t, f.StartNodes(4))
	f.operate("rebalance")
	f.requireEvenSpread(f.ListNodeIDs()...)
}

func TestNodeSaysThatStoppingItStopsShards(t *testing.T) {
	const expected = "stops 12 shards (first: shard 0), and after a crash they stay stopped until nodes [3] run"
	f := startFixture(t, 3)
	require.Contains(t, f.operate("check-stop", "--node", "1"), "stops no shard")
	require.Equal(t, 2, f.runOperation("check-stop", "--node", "9").ExitStatus)
	require.NoError(t, f.KillNodes(3))
	require.Eventually(t, func() bool { return f.getStatus(1).Replication.CriticalReplicas == shardCount }, testTimeout, 50*time.Millisecond)
	f.waitForStatus(f.operatorConfigPath, func(status *explain.Status) bool { return len(status.CriticalNodes) == 2 })
	result := f.runOperation("check-stop", "--node", "1")
	require.Equal(t, 1, result.ExitStatus)
	require.Contains(t, result.Stderr, expected)
	require.NoError(t, f.StopNodes(1))
	log, err := os.ReadFile(f.GetLogPath(1))
	require.NoError(t, err)
	require.Contains(t, string(log), expected)
}

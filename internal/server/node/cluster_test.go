package node_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/server/admin"
	"github.com/edgechase/edgechase/internal/server/node"
)

const (
	shardCount  = 6
	testTimeout = time.Minute
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

// startCluster returns three nodes and a client that uses only node 1.
func startCluster(t *testing.T) (context.Context, *localcluster.Cluster, *client.Client) {
	cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 3, ShardCount: shardCount})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	store, err := client.Connect(ctx, client.Options{Addresses: []string{cluster.Config.Nodes[0].ClientAddress}})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return ctx, cluster, store
}

func makeKey(shard int) string { return fmt.Sprintf("{%d}row", shard) }

func writeAllShards(ctx context.Context, txn *client.Txn, value string) error {
	for shard := range shardCount {
		if err := txn.Put(ctx, makeKey(shard), []byte(value)); err != nil {
			return err
		}
	}
	return nil
}

func requireValueOnAllShards(ctx context.Context, t *testing.T, store *client.Client, expected string) {
	require.NoError(t, store.RunTransaction(ctx, client.TxnOptions{MaxAttempts: 100}, func(txn *client.Txn) error {
		for shard := range shardCount {
			row, err := txn.Get(ctx, makeKey(shard))
			if err != nil {
				return err
			}
			require.Equal(t, expected, string(row.Value))
		}
		return nil
	}))
}

func waitForStatus(t *testing.T, cluster *localcluster.Cluster, id model.NodeID, condition func(admin.NodeStatus) bool) {
	adminClient, err := admin.NewClient(cluster.Config)
	require.NoError(t, err)
	defer adminClient.Close()
	require.Eventually(t, func() bool {
		status, err := adminClient.GetNodeStatus(t.Context(), id)
		return err == nil && condition(status)
	}, testTimeout, 20*time.Millisecond)
}

func TestDamagedLogIsQuarantinedAndTheNodeCatchesUp(t *testing.T) {
	t.Parallel()
	ctx, cluster, store := startCluster(t)
	for _, value := range []string{"first value", "second value", "third value"} {
		require.NoError(t, store.RunTransaction(ctx, client.TxnOptions{}, func(txn *client.Txn) error {
			return writeAllShards(ctx, txn, value)
		}))
	}
	require.NoError(t, cluster.StopNodes(2))
	segments, err := filepath.Glob(filepath.Join(cluster.GetNodeDirectory(2), node.RaftLogDirectoryName, "*"))
	require.NoError(t, err)
	for _, path := range segments {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte("first value"), []byte("wrong value")), 0o600))
	}

	require.NoError(t, cluster.StartAllNodes(ctx))
	quarantined, err := filepath.Glob(filepath.Join(cluster.GetNodeDirectory(2), node.QuarantineDirectoryName, "*", "*.wal"))
	require.NoError(t, err)
	require.Len(t, quarantined, len(segments))
	waitForStatus(t, cluster, 2, func(status admin.NodeStatus) bool { return status.QuarantineCount == 1 })
	require.NoError(t, cluster.KillNodes(3)) // every quorum now needs node 2
	requireValueOnAllShards(ctx, t, store, "third value")
}

func TestShutdownWaitsForSlowTransaction(t *testing.T) {
	t.Parallel()
	ctx, cluster, store := startCluster(t)
	txn := store.Begin(client.TxnOptions{})
	require.NoError(t, writeAllShards(ctx, txn, "slow"))
	stopResult := make(chan error, 1)
	go func() { stopResult <- cluster.StopNodes(1) }()
	waitForStatus(t, cluster, 1, func(status admin.NodeStatus) bool { return status.IsDraining && status.Replication.Leaders == 0 })
	time.Sleep(1500 * time.Millisecond) // longer than a drain waits when the whole cluster stops
	require.NoError(t, txn.Commit(ctx))
	require.NoError(t, <-stopResult)
	require.NoFileExists(t, filepath.Join(cluster.GetNodeDirectory(1), node.PIDFileName))

	require.NoError(t, cluster.StartAllNodes(ctx))
	requireValueOnAllShards(ctx, t, store, "slow")
}

func TestWholeClusterStopsDespiteOpenTransaction(t *testing.T) {
	t.Parallel()
	ctx, cluster, store := startCluster(t)
	require.NoError(t, writeAllShards(ctx, store.Begin(client.TxnOptions{}), "never committed"))
	require.NoError(t, cluster.StopNodes(cluster.ListNodeIDs()...))
	require.NoError(t, ctx.Err(), "the nodes waited for --drain-timeout")
}

func TestNodeCommandRefusesBadInput(t *testing.T) {
	t.Parallel()
	_, cluster, _ := startCluster(t)
	require.NoError(t, cluster.KillNodes(2))
	for _, test := range []struct {
		arguments      []string
		expectedError  string
		expectedStatus int
	}{
		{[]string{"--id", "9"}, "--id 9 is not a node", 2},
		{[]string{"--id", "3"}, "does not belong to this node", 2},
		{[]string{"--id", "2", "--unsafe-force-quorum"}, "edgechase recover --config FILE --lost-nodes", 2},
		{[]string{"--id", "2", "--unsafe-lost-nodes", "2"}, "--unsafe-lost-nodes no longer exists", 2},
		{[]string{"--id", "1", "--data-dir", cluster.GetNodeDirectory(1)}, "in use by another process", 1},
		{[]string{"--id", "1", "--data-dir", t.TempDir()}, "address already in use", 1},
	} {
		common := []string{"node", "--config", cluster.ConfigPath, "--data-dir", cluster.GetNodeDirectory(2)}
		result := clustertest.RunCommand(t, append(common, test.arguments...)...)
		require.Contains(t, result.Stderr, test.expectedError)
		require.Equal(t, test.expectedStatus, result.ExitStatus, result.Stderr)
	}
}

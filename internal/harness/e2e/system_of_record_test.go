package e2e

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/server/node"
)

func TestCallsScansCursorsAndArchivesContinueAfterARecoveryOfFiveReplicas(t *testing.T) {
	t.Parallel()
	f := connectFixture(t, clustertest.StartCluster(t, localcluster.Options{NodeCount: 5, ShardCount: 4, ReplicaCount: 5, TLS: true}))
	directory, deposit := filepath.Join(t.TempDir(), "archive"), client.Increment("{acme}balance", 5)
	rows, cursor := f.copySnapshot(t)
	reader, _ := f.connectReader(t)
	stopFollower := f.startFollower(t, directory)
	stopWrites := f.startZeroSumWrites(t)
	beforeRecovery := f.commitAtOwnTime(t, "first", deposit)

	// A replica that restarts beside two dead ones cannot rule out an old disk, so no shard has a quorum.
	require.NoError(t, cmp.Or(f.KillNodes(3, 4, 5), f.StartNodes(3)))
	require.Eventually(t, func() bool {
		_, err := f.admin.GetNodeStatus(t.Context(), 3)
		return err == nil
	}, testTimeout, pollInterval)
	f.requireCommand(t, 0, "Shards to recover: 4", "recover", "--lost-nodes", "4,5")

	f.commitAtOwnTime(t, "first", deposit)
	f.commitAtOwnTime(t, "second", deposit)
	scanner := f.store.Begin(client.TxnOptions{})
	scanned, err := scanner.Scan(t.Context(), "{acme}", client.ScanOptions{})
	require.NoError(t, err)
	require.Equal(t, []client.KeyValue{{Key: "{acme}balance", Value: []byte("10")}}, scanned)
	_, err = f.store.Begin(client.TxnOptions{}).GetForUpdate(t.Context(), "{acme}phantom", client.WithNoWait())
	require.ErrorIs(t, err, client.ErrLockNotAvailable)
	require.NoError(t, scanner.Commit(t.Context()))
	stopWrites()

	_, err = reader.RunSteps(t.Context(), client.TxnOptions{}, client.Delete("{acme}balance"))
	require.ErrorContains(t, err, "may only read snapshots")
	reporting := &fixture{store: reader}
	require.NoError(t, startCall(t, func() error { return reporting.followChanges(t, rows, cursor) })())
	storedRows, _ := reporting.copySnapshot(t)
	require.Equal(t, storedRows, rows)
	require.Zero(t, stopFollower(syscall.SIGTERM))
	require.Equal(t, f.requireCommand(t, 0, "exported", "export"), clustertest.RunCommand(t, "export", "--input-dir", directory).Stdout)
	require.Contains(t, clustertest.RunCommand(t, "export", "--input-dir", directory, "--until", beforeRecovery).Stdout, `{"key":"{acme}balance","value":"5"}`)
}

func TestFeedKeepsLargeRowsWithoutACopyThroughARestart(t *testing.T) {
	t.Parallel()
	const rowCount = 60 // This is several times the Raft log.
	f := startFixture(t, 1, withSmallRaftLog)
	rows, cursor := f.copySnapshot(t)
	f.putLargeRows(t, rowCount)
	var copiedBytes int64
	for _, id := range f.ListNodeIDs() {
		f.waitForReplication(t, id, func(stats *replication.Stats) bool {
			return stats.RetainedLogBytes >= rowCount<<20 && stats.MemoryLogBytes < 1<<20
		})
		paths, err := filepath.Glob(filepath.Join(f.GetNodeDirectory(id), node.RetainedDirectoryName, "*.log1"))
		require.NoError(t, err)
		for _, path := range paths {
			info, err := os.Stat(path)
			require.NoError(t, err)
			copiedBytes += info.Size()
		}
	}
	require.Less(t, copiedBytes, int64(3*rowCount<<20/2), "an entry is copied only while a member lags")

	require.NoError(t, cmp.Or(f.KillNodes(f.ListNodeIDs()...), f.StartAllNodes(t.Context())))
	require.NoError(t, startCall(t, func() error { return f.followChanges(t, rows, cursor) })())
	storedRows, _ := f.copySnapshot(t)
	require.Len(t, rows, rowCount+1)
	require.True(t, maps.Equal(storedRows, rows))
}

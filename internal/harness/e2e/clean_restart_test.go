package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
)

func (f *fixture) listShardKeys() (keys []string) {
	for shard := range f.Config.ShardCount {
		keys = append(keys, fmt.Sprintf("{%d}row", shard))
	}
	return keys
}

func (f *fixture) writeAllShards(t *testing.T, value string) {
	t.Helper()
	require.NoError(t, f.store.RunTransaction(t.Context(), client.TxnOptions{}, func(txn *client.Txn) error {
		for _, key := range f.listShardKeys() {
			if err := txn.Put(t.Context(), key, []byte(value)); err != nil {
				return err
			}
		}
		return nil
	}))
}

func (f *fixture) requireValueOnAllShards(t *testing.T, expected string) {
	t.Helper()
	require.Equal(t, slices.Repeat([]string{expected}, f.Config.ShardCount), f.readValues(t, f.listShardKeys()...))
}

func (f *fixture) waitForReplication(t *testing.T, node model.NodeID, isExpected func(*replication.Stats) bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		status, err := f.admin.GetNodeStatus(t.Context(), node)
		return err == nil && isExpected(&status.Replication)
	}, testTimeout, pollInterval)
}

func isRecovered(stats *replication.Stats) bool { return stats.RecoveringReplicas == 0 }

func TestShardsServeAfterCleanRestartsBesideDeadNode(t *testing.T) {
	f := startFaultFixture(t)
	require.NoError(t, f.KillNodes(3))
	for _, node := range []model.NodeID{1, 2} {
		value := fmt.Sprint("before the stop of node ", node)
		f.writeAllShards(t, value)
		require.NoError(t, f.StopNodes(node))
		require.NoError(t, f.StartNodes(node))
		f.waitForReplication(t, node, isRecovered)
		f.requireValueOnAllShards(t, value)
	}
}

// The backup is taken at a clean stop, so it matches a restart token that the next start consumes.
func TestOldDiskBesideDeadNodeStopsShardsAndLosesNothing(t *testing.T) {
	for _, signal := range []string{"SIGTERM", "SIGKILL"} {
		t.Run(signal, func(t *testing.T) {
			f := startFaultFixture(t)
			directory, backup := f.GetNodeDirectory(1), filepath.Join(t.TempDir(), "backup")
			require.NoError(t, f.KillNodes(3))
			require.NoError(t, f.StopNodes(1))
			require.NoError(t, os.CopyFS(backup, os.DirFS(directory)))
			require.NoError(t, f.StartNodes(1))
			f.waitForReplication(t, 1, isRecovered)
			f.writeAllShards(t, "committed")

			stopNodes, expectedMismatchCount := f.StopNodes, uint64(faultShardCount)
			if signal == "SIGKILL" {
				stopNodes, expectedMismatchCount = f.KillNodes, 0
			}
			require.NoError(t, stopNodes(1))
			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, os.Rename(backup, directory))
			require.NoError(t, f.StartNodes(1))
			f.waitForReplication(t, 2, func(stats *replication.Stats) bool { return stats.Leaders == 0 })
			_, err := f.connectTo(t, f.getAddress(2)).Begin(client.TxnOptions{}).Get(t.Context(), f.listShardKeys()[0])
			require.ErrorIs(t, err, client.ErrUnavailable)
			f.waitForReplication(t, 1, func(stats *replication.Stats) bool {
				return stats.RecoveringReplicas == faultShardCount && stats.RestartTokenMismatches == expectedMismatchCount
			})

			require.NoError(t, f.StartNodes(3))
			require.NoError(t, f.WaitUntilReady(t.Context()))
			f.requireValueOnAllShards(t, "committed")
		})
	}
}

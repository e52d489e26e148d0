package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/server/admin"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

const (
	storedRowsPerShard = 90 // in three blocks of a table
	tablePattern       = "rows/*.sst"
	valueFilePattern   = "rows/*.values"
	segmentPattern     = "raft/*.wal"
)

// damageFixture is a cluster in which each node has checkpointed the same rows.
type damageFixture struct {
	*fixture
	keys, values []string
}

func makeStoredKey(shard, number int) string { return fmt.Sprintf("{%d}row%02d", shard, number) }

func makeStoredValue(key string) string {
	return string(storagetest.MakeIncompressible(key, valuefile.MinValueBytes-1))
}

func makeLargeKey(shard int) string { return fmt.Sprintf("{%d}the large row", shard) }

func makeLargeValue(key string) string { return string(storagetest.MakeIncompressible(key, 1000)) }

func makeFiller(key string) string {
	return string(storagetest.MakeIncompressible(key, model.MaxValueBytes))
}

func startSmallLogFixture(t *testing.T, nodeCount, shardCount int) *damageFixture {
	return &damageFixture{fixture: connectFixture(t, clustertest.StartCluster(t, localcluster.Options{
		NodeCount: nodeCount, ShardCount: shardCount,
		Configure: func(cluster *config.Cluster) { cluster.Limits.EventLoops, cluster.Limits.RaftLogMiB = loopCount, 16 },
	}))}
}

func startDamageFixture(t *testing.T, nodeCount, shardCount int) *damageFixture {
	f := startSmallLogFixture(t, nodeCount, shardCount)
	for index := range shardCount * storedRowsPerShard {
		key := makeStoredKey(index/storedRowsPerShard, index%storedRowsPerShard)
		f.keys, f.values = append(f.keys, key), append(f.values, makeStoredValue(key))
	}
	f.putRows(t, makeStoredValue, f.keys...)
	for shard := range shardCount {
		key := makeLargeKey(shard)
		f.keys, f.values = append(f.keys, key), append(f.values, makeLargeValue(key))
		f.putRows(t, makeLargeValue, key)
	}
	commitIndexes := make([]uint64, shardCount)
	for _, node := range f.ListNodeIDs() {
		placement, err := f.admin.GetPlacement(t.Context(), node)
		require.NoError(t, err)
		for _, replica := range placement.Replicas {
			commitIndexes[replica.Shard] = max(commitIndexes[replica.Shard], replica.CommitIndex)
		}
	}
	// A full log makes all shards checkpoint.
	for range f.Config.Limits.RaftLogMiB {
		f.putRows(t, makeFiller, fmt.Sprintf("{%d}filler", shardCount-1))
	}
	for _, node := range f.ListNodeIDs() {
		require.Eventually(t, func() bool {
			placement, err := f.admin.GetPlacement(t.Context(), node)
			return err == nil && !slices.ContainsFunc(placement.Replicas, func(replica replication.ReplicaStatus) bool {
				return replica.CheckpointIndex < commitIndexes[replica.Shard]
			})
		}, testTimeout, pollInterval, "node %d has rows that no checkpoint contains", node)
	}
	return f
}

func (f *damageFixture) putRows(t *testing.T, makeValue func(key string) string, keys ...string) {
	require.NoError(t, f.store.RunTransaction(t.Context(), client.TxnOptions{}, func(txn *client.Txn) (err error) {
		for index := 0; index < len(keys) && err == nil; index++ {
			err = txn.Put(t.Context(), keys[index], []byte(makeValue(keys[index])))
		}
		return err
	}))
}

func (f *damageFixture) waitForStatus(t *testing.T, node model.NodeID, isExpected func(*admin.NodeStatus) bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		status, err := f.admin.GetNodeStatus(t.Context(), node)
		return err == nil && isExpected(&status)
	}, testTimeout, pollInterval, "node %d", node)
}

func (f *damageFixture) damageRow(t *testing.T, node model.NodeID, pattern, key string) (path string) {
	return storagetest.FlipBitInMatch(t, filepath.Join(f.GetNodeDirectory(node), pattern), []byte(makeStoredValue(key)))
}

// requireRepair waits until each node has found and repaired damage, and reads all rows.
func (f *damageFixture) requireRepair(t *testing.T) {
	for _, node := range f.ListNodeIDs() {
		f.waitForStatus(t, node, func(status *admin.NodeStatus) bool {
			return int(status.Rows.DamageCount)+status.QuarantineCount > 0
		})
		f.waitForStatus(t, node, func(status *admin.NodeStatus) bool { return status.Replication.DamagedReplicas == 0 })
	}
	require.NoError(t, f.WaitUntilReady(t.Context()))
	require.Equal(t, f.values, f.readValues(t, f.keys...))
}

func TestEveryRowSurvivesDamageOnAllNodes(t *testing.T) {
	t.Parallel()
	f := startDamageFixture(t, 3, 48)
	// Node n leads shard n-1.
	damageTable := func(t *testing.T, node model.NodeID) string {
		return f.damageRow(t, node, tablePattern, makeStoredKey(int(node)-1, 0))
	}
	for _, test := range []struct {
		name       string
		damageNode func(*testing.T, model.NodeID)
	}{
		{"table", func(t *testing.T, node model.NodeID) { damageTable(t, node) }},
		{"value file, damaged or missing", func(t *testing.T, node model.NodeID) {
			value := makeLargeValue(makeLargeKey(int(node) - 1))
			if path := storagetest.FlipBitInMatch(t, filepath.Join(f.GetNodeDirectory(node), valueFilePattern), []byte(value)); node == 1 {
				require.NoError(t, os.Remove(path))
			}
		}},
		{"missing table, manifest and identity", func(t *testing.T, node model.NodeID) {
			require.NoError(t, os.Remove(damageTable(t, node)))
			storagetest.FlipBitInMatch(t, filepath.Join(f.GetNodeDirectory(node), "rows/MANIFEST-*"), []byte("leveldb"))
			storagetest.FlipBitInMatch(t, filepath.Join(f.GetNodeDirectory(node), "identity.json"), []byte(f.Config.ClusterID))
		}},
		{"log", func(t *testing.T, node model.NodeID) {
			f.damageRow(t, node, segmentPattern, f.keys[len(f.keys)-int(node)])
		}},
		{"two tables and a whole row store", func(t *testing.T, node model.NodeID) {
			if path := damageTable(t, node); node == 1 {
				require.NoError(t, os.RemoveAll(filepath.Dir(path)))
			}
		}},
	} {
		require.True(t, t.Run(test.name, func(t *testing.T) {
			for _, node := range f.ListNodeIDs() {
				key := makeStoredKey(int(node), len(f.keys)) // is only in the logs
				f.keys, f.values = append(f.keys, key), append(f.values, makeStoredValue(key))
				f.putRows(t, makeStoredValue, key)
				require.NoError(t, f.WaitUntilReady(t.Context()))
			}
			require.NoError(t, f.StopNodes(f.ListNodeIDs()...))
			for _, node := range f.ListNodeIDs() {
				test.damageNode(t, node)
			}
			require.NoError(t, f.StartNodes(f.ListNodeIDs()...))
			f.requireRepair(t)
		}))
	}
}

func TestSoleCopyServesItsIntactRowsAndReportsDamage(t *testing.T) {
	t.Parallel()
	f := startDamageFixture(t, 1, 4)
	require.NoError(t, f.StopNodes(1))
	path := f.damageRow(t, 1, tablePattern, f.keys[0])
	require.NoError(t, f.StartNodes(1))
	f.waitForStatus(t, 1, func(status *admin.NodeStatus) bool {
		return status.Replication.DamagedReplicas == 1 && len(status.ServingShards) == f.Config.ShardCount
	})

	const firstIntactIndex = storedRowsPerShard / 2
	require.Equal(t, f.values[firstIntactIndex:], f.readValues(t, f.keys[firstIntactIndex:]...))
	_, err := f.store.Begin(client.TxnOptions{}).Get(t.Context(), f.keys[0])
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "damaged")
	require.ErrorContains(t, err, f.keys[0])
	f.putRows(t, makeStoredValue, f.keys[firstIntactIndex])
	status := clustertest.RunCommand(t, "status", "--config", f.ConfigPath)
	require.Equal(t, 1, status.ExitStatus)
	require.Contains(t, status.Stdout+status.Stderr, "shards without an undamaged replica: 0")

	// The file is still in use, so an operator can restore it.
	require.NoError(t, f.StopNodes(1))
	storagetest.FlipBitInMatch(t, path, slices.Concat([]byte{f.values[0][0] ^ 1}, []byte(f.values[0][1:])))
	require.NoError(t, f.StartAllNodes(t.Context()))
	require.Equal(t, f.values, f.readValues(t, f.keys...))
}

// requireBoundedLog overwrites key until node has released most of the segments, each of which holds about one write.
func (f *damageFixture) requireBoundedLog(t *testing.T, node model.NodeID, key string) {
	for range 3 * f.Config.Limits.RaftLogMiB {
		f.putRows(t, makeFiller, key)
	}
	require.Eventually(t, func() bool {
		f.putRows(t, makeFiller, key)
		segments, err := filepath.Glob(filepath.Join(f.GetNodeDirectory(node), segmentPattern))
		return err == nil && len(segments) < 2*int(f.Config.Limits.RaftLogMiB)
	}, testTimeout, 100*pollInterval)
}

func TestUncommittedEntryWithoutQuorumDoesNotGrowTheLog(t *testing.T) {
	t.Parallel()
	f := startSmallLogFixture(t, 4, 2) // Shard 0 is on nodes 1 to 3, and shard 1 on nodes 2 to 4.
	txn := beginWriter(t, f.connectTo(t, f.getAddress(2)), "uncommitted", "{1}row")
	require.NoError(t, f.KillNodes(3, 4))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.Error(t, txn.Commit(ctx))
	f.requireBoundedLog(t, 2, "{0}filler")
}

func TestStoppedShardKeepsItsEntriesWithoutGrowingTheLog(t *testing.T) {
	t.Parallel()
	f := startDamageFixture(t, 1, 2)
	loggedKey := makeStoredKey(0, storedRowsPerShard)
	f.putRows(t, makeStoredValue, loggedKey)
	require.NoError(t, f.KillNodes(1))
	path := f.damageRow(t, 1, tablePattern, f.keys[0])
	backupPath := filepath.Join(f.Directory, "table")
	require.NoError(t, os.Rename(path, backupPath))
	require.NoError(t, f.StartNodes(1))

	f.requireBoundedLog(t, 1, "{1}filler")

	require.NoError(t, f.KillNodes(1))
	require.NoError(t, os.Rename(backupPath, path))
	require.NoError(t, f.StartNodes(1))
	require.Equal(t, []string{makeStoredValue(loggedKey)}, f.readValues(t, loggedKey))
}

func TestSecondProcessIsRefusedAfterPIDFileIsDeleted(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 1, ShardCount: 1})
	directory := cluster.GetNodeDirectory(1)
	for _, name := range []string{"node.pid", "rows/LOCK"} {
		require.NoError(t, os.Remove(filepath.Join(directory, name)))
	}
	result := clustertest.RunCommand(t, "node", "--config", cluster.ConfigPath, "--id", "1", "--data-dir", directory)
	require.Contains(t, result.Stderr, "in use by another process")
	require.NoFileExists(t, filepath.Join(directory, "node.pid"))
}

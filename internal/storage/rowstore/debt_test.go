package rowstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

func TestDebtFollowsTheCheckpointBacklog(t *testing.T) {
	t.Parallel()
	store := openTestStore(t, makeOptions(t), vfs.NewMem())
	opened, _ := store.OpenReplica(0)
	opened.Write([]byte("row"), model.Value{Data: make([]byte, 1000), Exists: true})
	store.commitVersion(opened, 1)
	require.Zero(t, store.shared.checkpointBacklogBytes.Load())
	require.Zero(t, store.GetDebt())
	store.shared.checkpointBacklogBytes.Store(maxCheckpointBacklogBytes / 4 * 3)
	require.InDelta(t, 0.5, store.GetDebt(), 0)
	store.shared.checkpointBacklogBytes.Store(2 * maxCheckpointBacklogBytes)
	require.InDelta(t, 1, store.GetDebt(), 0)
	require.NoError(t, store.shared.Close())
}

func TestWritesBehindACheckpointAreBacklog(t *testing.T) {
	t.Parallel()
	store := openScrubbedStore(t, makeOptions(t), vfs.NewMem())
	opened, _ := store.OpenReplica(0)
	value := model.Value{Data: make([]byte, 1<<20), Exists: true}
	for _, finish := range []func(){func() { store.commitVersion(opened, 1) }, func() { store.AwaitCallback(opened.Destroy) }} {
		opened.Write([]byte("first"), value)
		require.Zero(t, store.shared.checkpointBacklogBytes.Load())
		store.AwaitCallback(func(done func()) {
			opened.Checkpoint(nil, done)
			opened.Write([]byte("second"), value)
		})
		require.EqualValues(t, opened.GetDirtyBytes(), store.shared.checkpointBacklogBytes.Load())
		finish()
		require.Zero(t, store.shared.checkpointBacklogBytes.Load())
	}
}

func TestDamagedShardLeavesNoDebt(t *testing.T) {
	t.Parallel()
	options := makeOptions(t)
	store := openScrubbedStore(t, options, vfs.Default)
	store.fillShards()
	damageRow(t, options)
	opened, _ := store.OpenReplica(1)
	for range 3 * maxLevelZeroDepth {
		key, value := makeRow(1, filledRowCount/2)
		opened.Write([]byte(key), model.Value{Data: value, Exists: true})
		store.AwaitCallback(func(done func()) { opened.Checkpoint(nil, done) })
	}
	require.Eventually(t, func() bool {
		return store.shared.suspendedCompactionCount.Load() > 0 && store.GetDebt() == 0
	}, storagetest.Timeout, pollInterval)
}

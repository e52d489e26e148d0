package rowstore

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/chunk"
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
	normalBytes := store.shared.getNormalBacklogBytes()
	store.shared.checkpointBacklogBytes.Store(normalBytes / 2 * 3)
	require.InDelta(t, 0.5, store.GetDebt(), 0)
	store.shared.checkpointBacklogBytes.Store(4 * normalBytes)
	require.InDelta(t, 1, store.GetDebt(), 0)
	store.shared.checkpointBacklogBytes.Store(0)
	store.shared.dirtyBytes.Store(int64(memorybudget.DirtyRows.GetBytes()))
	require.InDelta(t, 0.5, store.GetDebt(), 0.01)
	require.NoError(t, store.shared.Close())
}

func TestDebtFallsWhileOneCheckpointIsWritten(t *testing.T) {
	t.Parallel()
	const rowCount, rowBytes = 256, 64 << 10
	var store testStore
	var debts []float64
	options := makeOptions(t)
	options.MaxLogBytes = 4 * rowCount * rowBytes
	store = openTestStore(t, options, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, ".values") && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			debts = append(debts, store.GetDebt())
		}
		return nil
	})))
	opened, _ := store.OpenReplica(0)
	for index := range rowCount {
		value := model.Value{Data: make([]byte, rowBytes), Exists: true}
		_, _ = rand.Read(value.Data)
		opened.Write([]byte{byte(index)}, value)
	}
	store.commitVersion(opened, 1)
	require.InDelta(t, 1, debts[0], 0.1)
	for index := 1; index < len(debts); index++ {
		require.InDelta(t, debts[index-1], debts[index], 0.2)
	}
	require.Zero(t, debts[len(debts)-1])
	require.Zero(t, store.shared.checkpointBacklogBytes.Load())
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
		require.EqualValues(t, opened.GetDirtyBytes(), store.shared.dirtyBytes.Load())
		finish()
		require.Zero(t, store.shared.dirtyBytes.Load())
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

func TestOrderedKeysLeaveNoDebt(t *testing.T) {
	t.Parallel()
	for name, step := range map[string]int{"ascending": 10, "descending": -10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := openScrubbedStore(t, makeOptions(t), vfs.NewMem())
			// Each table overlaps only its predecessor. A compaction of checkpoints' metadata would include tables this small.
			for index := range 2 * maxLevelZeroDepth {
				file, err := store.shared.createStagedFile(checkpointCategory)
				require.NoError(t, err)
				for _, offset := range []int{0, 10} {
					require.NoError(t, file.writer.Set(makeKey(0, chunk.RowSpace, fmt.Append(nil, "booking/", 5000+index*step+offset)), nil))
				}
				require.NoError(t, file.writer.Close())
				require.NoError(t, store.shared.database.Ingest(t.Context(), []string{file.path}))
				store.shared.sampleMetrics()
				require.Zero(t, store.GetDebt())
			}
			require.Eventually(t, func() bool {
				return store.GetDebt() == 0 && store.shared.database.Metrics().Levels[0].Sublevels < normalLevelZeroDepth
			}, storagetest.Timeout, pollInterval)
		})
	}
}

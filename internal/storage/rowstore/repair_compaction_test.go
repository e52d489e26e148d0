package rowstore

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

// commitOverlappingTables adds normalLevelZeroDepth tables to level 0, each of which covers all rows of shard.
func (s testStore) commitOverlappingTables(shard model.ShardID) {
	replica, _ := s.OpenReplica(shard)
	for range normalLevelZeroDepth {
		for _, number := range []int{0, filledRowCount - 1} {
			key, value := makeRow(shard, number)
			replica.Write([]byte(key), model.Value{Data: value, Exists: true})
		}
		s.AwaitCallback(func(done func()) { replica.Checkpoint([]byte("metadata"), done) })
	}
}

func (s testStore) requireCompaction(t *testing.T, shard model.ShardID) {
	bounds := getShardRange(shard)
	require.Eventually(t, func() bool {
		return len(s.shared.listTables(pebble.WithKeyRangeFilter(bounds.Start, bounds.End))) <= 2*compactionDepth
	}, storagetest.Timeout, time.Millisecond, "shard %d was not compacted", shard)
}

func TestCompactionsContinueAfterARepair(t *testing.T) {
	t.Parallel()
	options := makeOptions(t)
	store := openScrubbedStore(t, options, vfs.Default)
	store.fillShards()
	suspendCompaction := func() {
		store.waitForObsoleteTables(t)
		damageRow(t, options)
		store.commitOverlappingTables(1)
		require.Eventually(t, func() bool { return store.shared.suspendedCompactionCount.Load() > 0 }, storagetest.Timeout, time.Millisecond)
	}
	repairShard := func() {
		store.importIntactRows(t, 1)
		require.Eventually(t, func() bool {
			return store.shared.suspendedCompactionCount.Load() == 0 && store.shared.database.Metrics().Compact.NumProblemSpans > 0
		}, storagetest.Timeout, time.Millisecond)
	}

	suspendCompaction()
	repairShard()
	store.commitOverlappingTables(1)
	store.requireCompaction(t, 1)

	// Shard 1 is damaged again within its problem span. It precedes shard 2 in the list of groups.
	repairShard()
	suspendCompaction()
	for range 2 {
		store.commitOverlappingTables(2)
		store.requireCompaction(t, 2)
	}
	require.Equal(t, []model.ShardID{1}, store.listDamagedShards(t))
}

// The rows that the damaged shard writes cannot pass its damaged table, and fill the small
// upper levels. Pebble postpones the compactions of level 0, for all shards, while the next level is that full.
func TestWritesToADamagedShardStarveNoCompaction(t *testing.T) {
	t.Parallel()
	const checkpointRowCount = 6000
	options := makeOptions(t)
	store := openScrubbedStore(t, options, vfs.Default)
	store.fillShards()
	damaged, _ := store.OpenReplica(1)
	commitRows := func(step int) {
		for index := range checkpointRowCount {
			key := fmt.Appendf(nil, "row%03d/%d/%d", index%filledRowCount, step, index)
			damaged.Write(key, model.Value{Data: make([]byte, 120), Exists: true})
		}
		store.AwaitCallback(func(done func()) { damaged.Checkpoint([]byte("metadata"), done) })
	}
	for step := range 3 {
		commitRows(step)
	}
	require.NoError(t, store.shared.database.Compact(t.Context(), getShardRange(1).Start, getShardRange(1).End, false))
	store.waitForObsoleteTables(t)
	damageRow(t, options)
	for step := range 5 * compactionDepth {
		commitRows(3 + step)
		require.Eventually(t, func() bool {
			return store.shared.database.Metrics().Compact.NumInProgress == store.shared.suspendedCompactionCount.Load()
		}, storagetest.Timeout, time.Millisecond)
	}
	require.Positive(t, store.shared.suspendedCompactionCount.Load())
	store.commitOverlappingTables(2)
	store.commitOverlappingTables(2)
	require.Eventually(t, func() bool {
		store.shared.sampleMetrics()
		return store.GetDebt() == 0
	}, storagetest.Timeout, time.Millisecond)
}

// waitForObsoleteTables keeps damageRow from selecting a table that is about to be deleted.
func (s testStore) waitForObsoleteTables(t *testing.T) {
	require.Eventually(t, func() bool {
		isIdle := s.shared.database.Metrics().Compact.NumInProgress == 0
		paths, err := filepath.Glob(filepath.Join(s.shared.options.Directory, "*.sst"))
		return isIdle && err == nil && len(paths) == len(s.shared.listTables())
	}, storagetest.Timeout, time.Millisecond)
}

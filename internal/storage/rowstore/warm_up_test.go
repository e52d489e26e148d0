package rowstore

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

const warmUpRowCount, hotRowCount = 30_000, 1000

// openColdShard has 15 times the rows that fit its cache. It then overwrites every row of hotRowCount hotWriteCount times.
func openColdShard(t *testing.T, hotWriteCount int) *largeRows {
	rows := openIndexedRows(t, vfs.Default, 2<<20)
	rows.loadRows(warmUpRowCount)
	for range hotWriteCount {
		for number := range hotRowCount {
			if rows.writeRow(number); number%500 == 0 {
				rows.commitRows()
			}
		}
	}
	rows.commitRows()
	rows.options.Scheduler = diskio.NewScheduler(diskio.Caps{ReadLatency: time.Millisecond})
	rows.restartStore()
	return rows
}

func (r *largeRows) hasOpenView() (hasView bool) {
	for resource := range r.shared.resources.Range {
		_, isView := resource.(*view)
		hasView = hasView || isView
	}
	return hasView
}

// missUntilWarmUp calls change once the index is complete, before the loop has run a step of the warm-up.
func (r *largeRows) missUntilWarmUp(change func()) {
	for number := warmUpRowCount / 2; ; number++ {
		r.ReadRow(r.replica, fmt.Sprintf("row%06d", number))
		if r.RunUntil(func() bool { return !r.getReplica().cache.preload.isScanning }); !r.getReplica().index.Load().findKeySet(nil).needsScan() {
			break
		}
	}
	change()
	r.RunUntil(func() bool {
		r.replica.ReadCached("row")
		return !r.hasOpenView()
	})
}

// countCachedRows requires that those of the rows from first to end that memory has are current.
func (r *largeRows) countCachedRows(first, end int) (count int) {
	for number := first; number < end; number++ {
		key := fmt.Sprintf("row%06d", number)
		if value, isCached := r.replica.ReadCached(key); isCached {
			require.Equal(r.t, r.expected[key], value.Data, key)
			count++
		}
	}
	return count
}

func TestNewLeaderCachesRecentlyWrittenRowsWithFewReads(t *testing.T) {
	t.Parallel()
	rows := openColdShard(t, 3)
	rows.missUntilWarmUp(func() {})
	require.Greater(t, rows.countCachedRows(0, hotRowCount), hotRowCount*9/10)
	require.Less(t, rows.options.Scheduler.GetStats().Reads.Count, uint64(hotRowCount/2))
}

func TestWarmUpEndsIfNoRowIsWrittenTwice(t *testing.T) {
	t.Parallel()
	rows := openColdShard(t, 0)
	rows.missUntilWarmUp(func() {})
	require.Less(t, rows.countCachedRows(warmUpRowCount*3/4, warmUpRowCount), 2*warmUpStepRowCount)
}

func TestWarmUpCachesNoReplacedValue(t *testing.T) {
	t.Parallel()
	for _, hasCheckpoint := range []bool{false, true} {
		rows := openColdShard(t, 3)
		rows.missUntilWarmUp(func() {
			for number := 0; number < hotRowCount; number += 3 {
				rows.writeRow(number)
				deleted := fmt.Sprintf("row%06d", number+1)
				delete(rows.expected, deleted)
				rows.replica.Write([]byte(deleted), model.Value{})
			}
			replica := rows.getReplica()
			replica.cache.rows, replica.cacheEpoch = table{}, replica.cacheEpoch+1 // as if the writes had been evicted
			if hasCheckpoint {
				rows.commitRows()
			}
		})
		require.Positive(t, rows.countCachedRows(0, hotRowCount))
	}
}

package rowstore

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

// openIndexedRows has memory for the key index of a shard of 1 KB rows, but only for a hundredth of its rows.
func openIndexedRows(t *testing.T, fileSystem vfs.FS, cacheBytes int64) *largeRows {
	rows := openLargeRows(t, fileSystem)
	require.NoError(t, rows.shared.Close())
	rows.options.CacheBytes = cacheBytes
	rows.openStore(fileSystem)
	return rows
}

func (r *largeRows) getReplica() *replica { return r.replica.(*replica) }

// buildIndex reads absent rows until no segment needs a scan.
func (r *largeRows) buildIndex() {
	for number := 0; r.getReplica().index.Load().findKeySet([]byte("~")).needsScan(); number++ {
		r.ReadRow(r.replica, fmt.Sprint("~", number))
		r.RunUntil(func() bool { return !r.getReplica().cache.preload.isScanning })
	}
}

// readUncached bypasses the row cache, and caches nothing.
func (r *largeRows) readUncached(key string) model.Value {
	if r.getReplica().index.Load().isAbsent(hashKey([]byte(key)), []byte(key)) {
		return model.Value{}
	}
	reader := rowReader{store: r.shared, values: *r.shared.values.newReader(0)}
	value, err := reader.readRow(r.getReplica(), key)
	require.NoError(r.t, err)
	return value
}

func TestMissOfALargeValueReadsNoTable(t *testing.T) {
	t.Parallel()
	const rowCount = 5000
	rows := openIndexedRows(t, vfs.NewMem(), 256<<10)
	rows.shared.maxSegmentKeyCount = rowCount / 4
	rows.loadRows(rowCount)
	rows.buildIndex()
	for range 40 { // Overwrites and relocations move rows.
		rows.ReadRow(rows.replica, "keeps the cache")
		rows.overwriteRows(rowCount, 1)
	}
	index, reader, locatedCount := rows.getReplica().index.Load(), rows.shared.values.newReader(0), 0
	require.Len(t, *index.segments.Load(), 4)
	for key, expected := range rows.expected {
		if value, isFound := index.readValue([]byte(key), reader); isFound {
			require.Equal(t, expected, value)
			locatedCount++
		}
	}
	require.Greater(t, locatedCount, rowCount*96/100)
}

// findCollidingKeys returns keys that share one location in a set of one bucket.
func findCollidingKeys(keyCount int) (keys []string) {
	fingerprint := computeFingerprint(hashKey([]byte("key0")))
	for number := 0; len(keys) < keyCount; number++ {
		if key := fmt.Append(nil, "key", number); computeFingerprint(hashKey(key)) == fingerprint {
			keys = append(keys, string(key))
		}
	}
	return keys
}

func TestKeysThatShareALocationNeverReadAnOldValue(t *testing.T) {
	t.Parallel()
	rows, keys := openIndexedRows(t, vfs.NewMem(), 256<<10), findCollidingKeys(3)
	rows.writeRow(0)
	for step := range 400 {
		for _, key := range keys {
			switch size := []int{-1, -1, 0, 10, 200, 200, 20_000}[rows.random.IntN(7)]; {
			case size == 0:
				delete(rows.expected, key)
				rows.replica.Write([]byte(key), model.Value{})
			case size > 0:
				rows.expected[key] = storagetest.MakeIncompressible(fmt.Sprint(key, step), size)
				rows.replica.Write([]byte(key), model.Value{Data: rows.expected[key], Exists: true})
			}
		}
		rows.replica.ReadCached("keeps the cache")
		rows.commitRows()
		if step%5 == 0 { // A new index has no trace of deleted rows.
			rows.getReplica().setCache(nil)
			rows.buildIndex()
		}
		require.Len(t, rows.getReplica().index.Load().findKeySet(nil).buckets, 1)
		for _, key := range keys {
			expected, exists := rows.expected[key]
			require.Equal(t, model.Value{Data: expected, Exists: exists}, rows.readUncached(key), "step %d, %s", step, key)
		}
	}
}

// Checkpoints complete before, during and after the scans of the segments, which the growth of the shard repeats.
func TestIndexFollowsCheckpointsDuringItsScans(t *testing.T) {
	t.Parallel()
	const checkpointCount, rowsPerCheckpoint = 120, 200
	rows := openIndexedRows(t, vfs.NewMem(), 512<<10)
	rows.shared.maxSegmentKeyCount = 1000
	pendingCount := 0
	for checkpoint := range checkpointCount {
		for range rowsPerCheckpoint {
			key := fmt.Sprint("row", rows.random.IntN((checkpoint+1)*rowsPerCheckpoint))
			require.Equal(t, rows.expected[key], rows.ReadRow(rows.replica, key).Data, key)
			rows.expected[key] = storagetest.MakeIncompressible(fmt.Sprint(key, checkpoint), []int{0, 10, 300, 300}[rows.random.IntN(4)])
			if len(rows.expected[key]) == 0 {
				delete(rows.expected, key)
			}
			rows.replica.Write([]byte(key), model.Value{Data: rows.expected[key], Exists: rows.expected[key] != nil})
		}
		pendingCount++
		rows.replica.Checkpoint(nil, func() { pendingCount-- })
		if checkpoint%30 == 29 && checkpoint < checkpointCount-1 {
			rows.getReplica().setCache(nil)
		}
	}
	rows.RunUntil(func() bool { return pendingCount == 0 && !rows.getReplica().cache.preload.isScanning })
	require.Greater(t, len(*rows.getReplica().index.Load().segments.Load()), 4)
	for number := range checkpointCount * rowsPerCheckpoint {
		key := fmt.Sprint("row", number)
		require.Equal(t, rows.expected[key], rows.readUncached(key).Data, key)
	}
}

func TestScanAppliesACheckpointThatItsViewLacks(t *testing.T) {
	t.Parallel()
	rows := openIndexedRows(t, vfs.NewMem(), 256<<10)
	rows.loadRows(1000)
	rows.shared.preloadMutex.Lock()
	for number := range minMissCount {
		rows.ReadRow(rows.replica, fmt.Sprint("absent", number))
	}
	require.True(t, rows.getReplica().cache.preload.isScanning)
	rows.commitRows() // The view shares the pages of this layer, but not those of the next.
	rows.replica.ReadCached("keeps the cache")
	rows.writeRow(1)
	rows.writeRow(1000)
	delete(rows.expected, "row000002")
	rows.replica.Write([]byte("row000002"), model.Value{})
	rows.commitRows()
	rows.shared.preloadMutex.Unlock()
	rows.RunUntil(func() bool { return !rows.getReplica().cache.preload.isScanning })
	require.False(t, rows.getReplica().index.Load().findKeySet(nil).needsScan())
	for _, key := range []string{"row000001", "row000002", "row001000"} {
		require.Equal(t, rows.expected[key], rows.readUncached(key).Data, key)
	}
}

func TestMissesOfOneLoopAreInFlightTogether(t *testing.T) {
	t.Parallel()
	var isBlocking atomic.Bool
	var arrivals sync.WaitGroup
	rows := openLargeRows(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".values") && isBlocking.Load() {
			arrivals.Done()
			arrivals.Wait()
		}
		return nil
	})))
	require.Eventually(t, func() bool { return rows.shared.GetStats().ScrubCount > 0 }, storagetest.Timeout, pollInterval)
	rows.loadRows(1000)
	pendingCount := 0
	readRows := func(count int) {
		for range count {
			key := fmt.Sprintf("row%06d", rows.random.IntN(1000))
			pendingCount++
			rows.replica.Read(key, func(value model.Value, err error) {
				require.NoError(t, err)
				require.Equal(t, rows.expected[key], value.Data)
				pendingCount--
			})
		}
		rows.RunUntil(func() bool { return pendingCount == 0 })
	}
	arrivals.Add(computeMaxParallelReads())
	isBlocking.Store(true)
	readRows(computeMaxParallelReads())
	isBlocking.Store(false)
	readRows(3 * computeMaxParallelReads())
}

// A scan that merges several shards reads the first page of a shard again and again, until it reaches that shard's keys.
func TestRepeatedPageReadsNoFurtherAhead(t *testing.T) {
	t.Parallel()
	const pageRowCount, repetitionCount = 50, 40
	rows := openLargeRows(t, vfs.NewMem())
	rows.loadRows(5000)
	view, scheduler := rows.replica.OpenRowView(), rows.shared.options.Scheduler
	defer view.Close()
	startBytes := scheduler.GetStats().Reads.Bytes
	for number := range repetitionCount {
		keys := storage.KeyRange{Start: fmt.Appendf(nil, "other%03d", number), End: []byte{0xff}}
		rows.AwaitCallback(func(done func()) {
			view.ReadRanges([]storage.KeyRange{keys}, storage.PageLimit{RowCount: pageRowCount, ByteCount: 1 << 20}, func(page storage.RowPage, err error) {
				require.NoError(t, err)
				require.Equal(t, fmt.Sprintf("row%06d", pageRowCount), string(page.NextKey))
				done()
			})
		})
	}
	require.Less(t, scheduler.GetStats().Reads.Bytes-startBytes, uint64(2*repetitionCount*pageRowCount*largeValueBytes))
}

func TestScanOfRandomlyWrittenRowsSharesItsReads(t *testing.T) {
	t.Parallel()
	const rowCount, checkpointRowCount = 20_000, 500
	rows := openLargeRows(t, vfs.NewMem())
	for index, number := range rand.Perm(rowCount) {
		if rows.writeRow(number); (index+1)%checkpointRowCount == 0 {
			rows.commitRows()
		}
	}
	for name, scan := range map[string]func(){
		"export": func() {
			target := rows.replica.OpenImport()
			rows.CopyChunks(rows.replica.OpenExport(), target)
			target.Abort()
		},
		// Like the merge of several shards, this uses only a part of each page, and sometimes narrows the range.
		"pages": func() {
			view := rows.replica.OpenRowView()
			defer view.Close()
			for number := 0; number < rowCount; number += 20 {
				keys := storage.KeyRange{Start: fmt.Appendf(nil, "row%06d", number), End: []byte{0xff}}
				expectedCount := min(40, rowCount-number)
				if number%100 == 80 {
					keys.End, expectedCount = fmt.Appendf(nil, "row%06d", number+20), 20
				}
				rows.AwaitCallback(func(done func()) {
					view.ReadRanges([]storage.KeyRange{keys}, storage.PageLimit{RowCount: 40, ByteCount: 1 << 20}, func(page storage.RowPage, err error) {
						require.NoError(t, err)
						require.Equal(t, expectedCount, page.RowCount)
						expectedNumber := number
						for key, value := range page.Rows.ListRows {
							require.Equal(t, fmt.Sprintf("row%06d", expectedNumber), string(key))
							require.True(t, bytes.Equal(rows.expected[string(key)], value))
							expectedNumber++
						}
						done()
					})
				})
			}
		},
	} {
		startCount := rows.shared.options.Scheduler.GetStats().Reads.Count
		scan()
		require.Less(t, rows.shared.options.Scheduler.GetStats().Reads.Count-startCount, uint64(rowCount/10), name)
		require.Eventually(t, func() bool { return rows.shared.readAheadBytes.Load() == 0 }, storagetest.Timeout, pollInterval)
	}
}

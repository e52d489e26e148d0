package rowstore

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskshare"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

const largeValueBytes = 1000

// largeRows is shard 0 of a store, and its expected content.
type largeRows struct {
	testStore
	t        *testing.T
	options  Options
	replica  storage.Replica
	expected map[string][]byte
	random   *rand.Rand
}

func openLargeRows(t *testing.T, fileSystem vfs.FS) *largeRows {
	rows := &largeRows{t: t, options: makeOptions(t), expected: map[string][]byte{}, random: rand.New(rand.NewPCG(1, 1))}
	rows.options.CacheBytes = 0
	rows.openStore(fileSystem)
	t.Cleanup(func() { require.NoError(t, rows.shared.Close()) })
	return rows
}

func (r *largeRows) openStore(fileSystem vfs.FS) {
	r.testStore = openTestStore(r.t, r.options, fileSystem)
	r.shared.minValueFileBytes, r.shared.toleratedExcessBytes = 16<<10, 0
	r.replica, _ = r.OpenReplica(0)
}

func (r *largeRows) restartStore() {
	require.NoError(r.t, r.shared.Close())
	r.openStore(vfs.Default)
}

func (r *largeRows) writeRow(number int) {
	key := fmt.Sprintf("row%06d", number)
	r.expected[key] = storagetest.MakeIncompressible(fmt.Sprint(r.random.Uint64()), largeValueBytes)
	r.replica.Write([]byte(key), model.Value{Data: r.expected[key], Exists: true})
}

func (r *largeRows) commitRows() {
	r.AwaitCallback(func(done func()) { r.replica.Checkpoint([]byte("metadata"), done) })
}

// overwriteRows commits checkpointCount times a twentieth of the first rowCount rows.
func (r *largeRows) overwriteRows(rowCount, checkpointCount int) {
	for range checkpointCount {
		for range rowCount / 20 {
			r.writeRow(r.random.IntN(rowCount))
		}
		r.commitRows()
	}
}

func (r *largeRows) loadRows(rowCount int) {
	for number := range rowCount {
		if r.writeRow(number); (number+1)%(rowCount/10) == 0 {
			r.commitRows()
		}
	}
}

func (r *largeRows) readView(view storage.RowView) (rows map[string][]byte, err error) {
	rows = map[string][]byte{}
	r.AwaitCallback(func(done func()) {
		view.ReadRanges([]storage.KeyRange{{End: []byte{0xff}}}, storage.PageLimit{RowCount: 1 << 30, ByteCount: 1 << 30}, func(page storage.RowPage, readError error) {
			maps.Insert(rows, func(yield func(string, []byte) bool) {
				page.Rows.ListRows(func(key, value []byte) bool { return yield(string(key), value) })
			})
			err = readError
			done()
		})
	})
	view.Close()
	return rows, err
}

func (r *largeRows) requireRows(view storage.RowView, expected map[string][]byte) {
	actual, err := r.readView(view)
	require.NoError(r.t, err)
	require.True(r.t, maps.EqualFunc(expected, actual, bytes.Equal), "%d rows differ from the %d expected", len(actual), len(expected))
}

func (r *largeRows) listPaths() []string {
	paths, err := filepath.Glob(filepath.Join(r.options.Directory, "*.values"))
	require.NoError(r.t, err)
	return paths
}

// getSpaceRatio returns the size of the value files in the directory, relative to the live values.
func (r *largeRows) getSpaceRatio() (ratio float64) {
	for _, path := range r.listPaths() {
		if info, err := os.Stat(path); err == nil { // A closed view may have deleted it.
			ratio += float64(info.Size()) / float64(len(r.expected)*largeValueBytes)
		}
	}
	return ratio
}

func (r *largeRows) getWrittenBytes() float64 {
	return float64(r.shared.options.Scheduler.GetStats().BackgroundBytes[diskshare.Checkpoint])
}

func TestOverwritesKeepSpaceAndWritesBounded(t *testing.T) {
	t.Parallel()
	const rowCount, checkpointCount = 10_000, 60 // A sweep takes several checkpoints.
	rows := openLargeRows(t, vfs.Default)
	rows.loadRows(rowCount)
	require.Less(t, rows.getWrittenBytes(), 1.1*rowCount*largeValueBytes, "inserts relocate nothing")
	rows.overwriteRows(rowCount, checkpointCount)
	rows.restartStore()
	for range checkpointCount {
		rows.overwriteRows(rowCount, 1)
		require.Less(t, rows.getSpaceRatio(), 1.25*maxSpaceRatio)
	}
	require.Less(t, rows.getWrittenBytes(), 1.4*checkpointCount*rowCount/20*largeValueBytes)
	rows.requireRows(rows.replica.OpenRowView(), rows.expected)
}

func TestEveryStepOfASweepKeepsAllRows(t *testing.T) {
	t.Parallel()
	const rowCount = 100
	rows := openLargeRows(t, vfs.NewMem())
	rows.shared.minSweptRows = 3
	for range 1500 {
		for range max(rows.random.IntN(6)-2, 0) {
			rows.writeRow(rows.random.IntN(1 + rows.random.IntN(rowCount)))
		}
		rows.commitRows()
		rows.requireRows(rows.replica.OpenRowView(), rows.expected)
	}
	require.Less(t, sumLengths(rows.shared.values.listAllFiles()), int64(3*rowCount*largeValueBytes))
}

func TestStepsThatDoTheWorkOfSeveralCheckpointsKeepSpaceBounded(t *testing.T) {
	t.Parallel()
	const rowCount, checkpointRowCount = 2000, 10
	rows := openLargeRows(t, vfs.NewMem())
	rows.shared.minSweptRows, rows.shared.fileBytesPerStepRow = 3, 4<<10
	rows.loadRows(rowCount)
	pausedCount := 0
	for range 3 * rowCount / checkpointRowCount {
		for range checkpointRowCount {
			rows.writeRow(rows.random.IntN(rowCount))
		}
		rows.commitRows()
		if rows.shared.getShardValues(0).sweep.prepaidRows > 0 {
			pausedCount++
		}
		require.Less(t, float64(rows.shared.values.sumDiskBytes())/(rowCount*largeValueBytes), 1.25*maxSpaceRatio)
	}
	require.Greater(t, pausedCount, rowCount/checkpointRowCount)
	rows.requireRows(rows.replica.OpenRowView(), rows.expected)
}

func TestSweepPausesOnlyWhileTheFilesAreFarBelowTheirLimit(t *testing.T) {
	t.Parallel()
	const rowCount, checkpointRowCount = 2000, 10
	rows := openLargeRows(t, vfs.NewMem())
	rows.shared.minSweptRows = 3
	countPauses := func(selectRow func(index int) int) (pausedCount int) {
		for index := range rowCount {
			if rows.writeRow(selectRow(index)); index%checkpointRowCount == 0 {
				rows.commitRows()
				pausedCount += min(rows.shared.getShardValues(0).sweep.pausedRows, 1)
			}
		}
		return pausedCount
	}
	require.Greater(t, countPauses(func(index int) int { return index }), rowCount/checkpointRowCount/2)
	selectRandomRow := func(int) int { return rows.random.IntN(rowCount) }
	countPauses(selectRandomRow)
	require.Less(t, countPauses(selectRandomRow), rowCount/checkpointRowCount/8)
	require.Less(t, float64(rows.shared.values.sumDiskBytes())/(rowCount*largeValueBytes), 1.25*maxSpaceRatio)
}

func TestDeletionsAndSmallValuesReleaseFiles(t *testing.T) {
	t.Parallel()
	rows := openLargeRows(t, vfs.Default)
	rows.loadRows(1000)
	for key := range rows.expected {
		if delete(rows.expected, key); len(rows.expected)%2 == 0 {
			defer func() { require.Equal(t, key, string(rows.ReadRow(rows.replica, key).Data)) }()
			rows.replica.Write([]byte(key), model.Value{Data: []byte(key), Exists: true})
		} else {
			rows.replica.Write([]byte(key), model.Value{})
		}
	}
	rows.commitRows()
	require.Empty(t, rows.listPaths())
}

func TestViewKeepsOnlyTheFilesOfItsInstant(t *testing.T) {
	t.Parallel()
	rows := openLargeRows(t, vfs.Default)
	rows.loadRows(1000)
	view, export, expected := rows.replica.OpenRowView(), rows.replica.OpenExport(), maps.Clone(rows.expected)
	rows.overwriteRows(1000, 100)
	require.Less(t, rows.getSpaceRatio(), 1+1.25*maxSpaceRatio)
	rows.AwaitCallback(rows.replica.Destroy)
	rows.requireRows(view, expected)

	aborted := rows.replica.OpenImport()
	rows.CopyChunks(export, aborted)
	aborted.Abort()
	require.Eventually(t, func() bool { return len(rows.listPaths()) == 0 }, storagetest.Timeout, pollInterval)
}

func TestReadFindsARowThatMovesMeanwhile(t *testing.T) {
	t.Parallel()
	var isStalling atomic.Bool
	stalled, resumed := make(chan struct{}), make(chan struct{})
	rows := openLargeRows(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".values") && isStalling.Swap(false) {
			close(stalled)
			<-resumed
		}
		return nil
	})))
	const key = "row000999"
	rows.loadRows(1000)
	paths := rows.listPaths()
	isStalling.Store(true)
	rows.AwaitCallback(func(done func()) {
		rows.replica.Read(key, func(value model.Value, err error) {
			require.NoError(t, err)
			require.Equal(t, rows.expected[key], value.Data)
			done()
		})
		<-stalled
		rows.overwriteRows(999, 100)
		for _, path := range paths {
			require.NoFileExists(t, path)
		}
		close(resumed)
	})
	require.Equal(t, storage.DamageNone, rows.replica.GetDamage())
}

func TestRelocationOfADamagedValueKeepsItsFile(t *testing.T) {
	t.Parallel()
	const key = "the last row, alone in its block"
	rows := openLargeRows(t, vfs.Default)
	require.Eventually(t, func() bool { return rows.shared.GetStats().ScrubCount > 0 }, storagetest.Timeout, pollInterval)
	rows.expected[key] = storagetest.MakeIncompressible(key, 10_000)
	rows.replica.Write([]byte(key), model.Value{Data: rows.expected[key], Exists: true})
	rows.loadRows(1000)
	path := storagetest.FlipBitInMatch(t, filepath.Join(rows.options.Directory, "*.values"), rows.expected[key])
	rows.overwriteRows(999, 100)
	require.Equal(t, storage.DamagePartial, rows.replica.GetDamage())
	_, err := rows.readView(rows.replica.OpenRowView())
	require.ErrorIs(t, err, storage.ErrCorrupt)

	// An operator restores the file.
	storagetest.FlipBitInMatch(t, path, append([]byte{rows.expected[key][0] ^ 1}, rows.expected[key][1:]...))
	rows.restartStore()
	rows.requireRows(rows.replica.OpenRowView(), rows.expected)
}

func TestOpenDeletesOnlyFilesThatCannotBeNeeded(t *testing.T) {
	t.Parallel()
	rows := openLargeRows(t, vfs.Default)
	rows.loadRows(10)
	paths := rows.listPaths()
	require.NoError(t, os.WriteFile(filepath.Join(rows.options.Directory, "0-99.values"), []byte("torn"), 0o600))
	rows.restartStore()
	require.Equal(t, paths, rows.listPaths())

	require.NoError(t, rows.shared.Close())
	tables, err := filepath.Glob(filepath.Join(rows.options.Directory, "*.sst"))
	require.NoError(t, err)
	for _, path := range tables {
		require.NoError(t, os.Truncate(path, 1))
	}
	rows.openStore(vfs.Default)
	require.Equal(t, storage.DamageTotal, rows.replica.GetDamage())
	require.Equal(t, paths, rows.listPaths())
	rows.AwaitCallback(rows.replica.Destroy)
	require.Empty(t, rows.listPaths())
}

func TestDamagedValueFileDoesNotStopTheCollection(t *testing.T) {
	t.Parallel()
	rows := openLargeRows(t, vfs.Default)
	rows.loadRows(1000)
	path := storagetest.FlipBitInMatch(t, filepath.Join(rows.options.Directory, "*.values"), rows.expected["row000999"])
	rows.overwriteRows(999, 150)
	require.Equal(t, storage.DamagePartial, rows.replica.GetDamage())
	require.Less(t, rows.getSpaceRatio(), 1.5*maxSpaceRatio)
	require.FileExists(t, path)
}

func TestDamagedTableDoesNotStopTheCollectionOfValueFiles(t *testing.T) {
	t.Parallel()
	rows := openLargeRows(t, vfs.Default)
	for number := range 1000 {
		rows.writeRow(number)
	}
	rows.commitRows()
	require.NoError(t, rows.shared.Close())
	tables, err := filepath.Glob(filepath.Join(rows.options.Directory, "*.sst"))
	require.NoError(t, err)
	content, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	require.NoError(t, os.Truncate(tables[0], 0))
	rows.openStore(vfs.Default)
	rows.overwriteRows(1000, 100)
	require.Equal(t, storage.DamagePartial, rows.replica.GetDamage())
	require.Less(t, rows.getSpaceRatio(), 1+1.25*maxSpaceRatio)

	require.NoError(t, rows.shared.Close())
	require.NoError(t, os.WriteFile(tables[0], content, 0o600))
	rows.openStore(vfs.Default)
	rows.requireRows(rows.replica.OpenRowView(), rows.expected)
}

func TestDiskBytesIncludeTheFilesOfViews(t *testing.T) {
	t.Parallel()
	rows := openLargeRows(t, vfs.Default)
	rows.loadRows(1000)
	view := rows.replica.OpenRowView()
	rows.AwaitCallback(rows.replica.Destroy)
	rows.shared.sampleMetrics()
	require.Eventually(t, func() bool { return rows.shared.GetStats().DiskBytes > 1000*largeValueBytes }, 10*metricsInterval, pollInterval)
	view.Close()
	require.Eventually(t, func() bool { return rows.shared.GetStats().DiskBytes < 500*largeValueBytes }, storagetest.Timeout, pollInterval)
}

package retainedlog

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

const testHistory, testEntryBytes = 7, 100 << 10

// testVolume has capacityBytes for the files in its directory.
type testVolume struct {
	vfs.FS
	capacityBytes atomic.Int64
}

func (v *testVolume) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	freeBytes := v.capacityBytes.Load()
	names, err := v.List(directory)
	for _, name := range names {
		if info, err := v.Stat(filepath.Join(directory, name)); err == nil {
			freeBytes -= info.Size()
		}
	}
	return vfs.DiskUsage{AvailBytes: uint64(freeBytes)}, err
}

type testLog struct {
	storage.RetainedLog
	t         *testing.T
	loop      *storagetest.Loop
	directory string
	volume    *testVolume
	store     *Store
}

func openTestLog(t *testing.T) *testLog {
	l := &testLog{t: t, loop: storagetest.NewLoop(t), directory: t.TempDir(), volume: &testVolume{FS: vfs.Default}}
	l.volume.capacityBytes.Store(1 << 40)
	l.reopen(func() {})
	t.Cleanup(func() { l.store.Close() })
	return l
}

func (l *testLog) reopen(changeFiles func()) {
	if l.store != nil {
		l.store.Close()
	}
	changeFiles()
	var err error
	l.store, err = Open(Options{Directory: l.directory, FileSystem: l.volume, Scheduler: diskio.NewScheduler(diskio.Caps{}), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(l.t, err)
	l.RetainedLog = l.store.NewHandle(l.loop.Post).OpenRetainedLog(3)
}

func (l *testLog) listFiles() []string {
	paths, err := filepath.Glob(filepath.Join(l.directory, "*"))
	require.NoError(l.t, err)
	return paths
}

func makePosition(index uint64) storage.LogPosition {
	return storage.LogPosition{Term: 1 + index/7, Index: index}
}

func makeEntry(index uint64) raftpb.Entry {
	data := make([]byte, testEntryBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(data)
	return raftpb.Entry{Term: makePosition(index).Term, Index: index, Type: raftpb.EntryType(index % 2), Data: data}
}

// appendEntries adds the entries after baseIndex through lastIndex, ten at a time.
func (l *testLog) appendEntries(baseIndex, lastIndex uint64) (err error) {
	for baseIndex < lastIndex && err == nil {
		batch := storage.LogRange{Base: makePosition(baseIndex)}
		for ; baseIndex < lastIndex && len(batch.Entries) < 10; baseIndex++ {
			batch.Entries = append(batch.Entries, makeEntry(baseIndex+1))
		}
		l.loop.AwaitCallback(func(done func()) { l.Append(testHistory, batch, func(result error) { err = result; done() }) })
	}
	return err
}

// readEntries checks the entries after baseIndex, until the end or an error.
func (l *testLog) readEntries(baseIndex uint64) (err error) {
	for baseIndex < l.GetExtent().Last.Index && err == nil {
		var entries storage.LogRange
		l.loop.AwaitCallback(func(done func()) {
			l.Read(baseIndex, func(result storage.LogRange, readError error) { entries, err = result, readError; done() })
		})
		if err == nil {
			require.Equal(l.t, makePosition(baseIndex), entries.Base)
			require.NotEmpty(l.t, entries.Entries)
		}
		for _, entry := range entries.Entries {
			baseIndex++
			require.Equal(l.t, makeEntry(baseIndex), entry)
		}
	}
	return err
}

func TestEntriesSurviveRestartsAndTruncation(t *testing.T) {
	l := openTestLog(t)
	require.NoError(t, l.appendEntries(5, 70))
	extent := l.GetExtent()
	require.Equal(t, storage.RetainedExtent{History: testHistory, BaseIndex: 5, Last: makePosition(70), SizeBytes: extent.SizeBytes}, extent)
	require.InEpsilon(t, 65*testEntryBytes, extent.SizeBytes, 0.01)
	l.reopen(func() {})
	require.Equal(t, extent, l.GetExtent())
	require.NoError(t, l.appendEntries(70, 100))
	require.NoError(t, l.readEntries(5))

	require.EqualValues(t, 5, l.FindBaseIndex(math.MaxInt64))
	require.EqualValues(t, 70, l.FindBaseIndex(35*testEntryBytes))
	require.EqualValues(t, 100, l.FindBaseIndex(0))
	l.Truncate(72)
	l.reopen(func() {})
	require.EqualValues(t, 70, l.GetExtent().BaseIndex)
	require.NoError(t, l.readEntries(73))
	require.ErrorContains(t, l.readEntries(69), "not retained")
	l.Truncate(100)
	l.reopen(func() { require.Empty(t, l.listFiles()) })
	require.Zero(t, l.GetExtent())
}

func TestAppendAfterAGapReplacesTheLog(t *testing.T) {
	l := openTestLog(t)
	require.NoError(t, l.appendEntries(5, 40))
	require.NoError(t, l.appendEntries(50, 55))
	l.reopen(func() { require.Len(t, l.listFiles(), 1) })
	require.EqualValues(t, 50, l.GetExtent().BaseIndex)
	require.NoError(t, l.readEntries(50))
}

func TestTornAppendKeepsTheEarlierBlocks(t *testing.T) {
	l := openTestLog(t)
	require.NoError(t, l.appendEntries(0, 20))
	l.reopen(func() { require.NoError(t, os.Truncate(l.listFiles()[0], l.GetExtent().SizeBytes-1)) })
	require.Equal(t, makePosition(16), l.GetExtent().Last)
	require.NoError(t, l.appendEntries(16, 30))
	l.reopen(func() {})
	require.EqualValues(t, 0, l.GetExtent().BaseIndex)
	require.NoError(t, l.readEntries(0))
}

func TestDamageIsNeverReturned(t *testing.T) {
	invertByte := func(offset int) func(paths []string) error {
		return func(paths []string) error {
			data, err := os.ReadFile(paths[1])
			require.NoError(t, err)
			data[offset] ^= 0xff
			return os.WriteFile(paths[1], data, 0o600)
		}
	}
	for name, injectDamage := range map[string]func(paths []string) error{
		"header":         invertByte(10),
		"frame":          invertByte(1 << 20),
		"missing file":   func(paths []string) error { return os.Remove(paths[1]) },
		"truncated file": func(paths []string) error { return os.Truncate(paths[1], 1<<20) },
		"wrong file":     func(paths []string) error { return os.Rename(paths[0], paths[1]) },
	} {
		t.Run(name, func(t *testing.T) {
			l := openTestLog(t)
			require.NoError(t, l.appendEntries(0, 70))
			l.reopen(func() { require.NoError(t, injectDamage(l.listFiles())) })
			require.ErrorIs(t, l.readEntries(l.GetExtent().BaseIndex), storage.ErrCorrupt)
			require.NoError(t, l.readEntries(60))
		})
	}
}

func TestDeletedDirectoryIsCreatedAgain(t *testing.T) {
	l := openTestLog(t)
	require.NoError(t, l.appendEntries(0, 5))
	require.NoError(t, os.RemoveAll(l.directory))
	require.Error(t, l.appendEntries(5, 10), "it continues a deleted file")
	require.NoError(t, l.appendEntries(10, 15))
	require.NoError(t, l.readEntries(10))
}

func TestLogsLeaveSpaceOnTheVolume(t *testing.T) {
	l := openTestLog(t)
	require.NoError(t, l.appendEntries(0, 70))
	l.reopen(func() { l.volume.capacityBytes.Store(reserveBytes + 2*45*testEntryBytes) })
	require.EqualValues(t, 30, l.FindBaseIndex(math.MaxInt64))
	l.reopen(func() { l.volume.capacityBytes.Store(reserveBytes) })
	require.ErrorIs(t, l.appendEntries(70, 71), errNoSpace)
	l.reopen(func() { require.Empty(t, l.listFiles()) })
}

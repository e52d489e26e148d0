package rowstore

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

type testStore struct {
	storage.Store
	*storagetest.Loop
	shared *Store
}

func makeOptions(t testing.TB) Options {
	return Options{Directory: t.TempDir(), CacheBytes: 4 << 20, Logger: slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) }}
}

func openTestStore(t testing.TB, options Options, fileSystem vfs.FS) testStore {
	shared, err := openOnFileSystem(options, fileSystem)
	require.NoError(t, err)
	loop := storagetest.NewLoop(t)
	return testStore{Store: shared.NewHandle(loop.Post), Loop: loop, shared: shared}
}

// writeVersion stores version in a row and in a record, and returns it as metadata.
func writeVersion(rows storage.Rows, version int) []byte {
	text := fmt.Append(nil, version)
	rows.Write([]byte("row"), model.Value{Data: text, Exists: true})
	rows.DeleteRecords(nil, []byte{0xff})
	rows.PutRecord(text, text)
	return text
}

func (s testStore) commitVersion(replica storage.Replica, version int) {
	s.AwaitCallback(func(done func()) { replica.Checkpoint(writeVersion(replica, version), done) })
}

// readVersion checks that the row, records and metadata of shard 0 agree.
func (s testStore) readVersion(t *testing.T) int {
	replica, metadata := s.OpenReplica(0)
	require.Equal(t, metadata, s.ReadRow(replica, "row").Data)
	s.AwaitCallback(func(done func()) {
		replica.ScanRecords(nil, []byte{0xff}, 10, false, func(records []storage.Record, err error) {
			require.NoError(t, err)
			require.Equal(t, []storage.Record{{Key: metadata, Value: metadata}}, records)
			done()
		})
	})
	version, err := strconv.Atoi(string(metadata))
	require.NoError(t, err)
	return version
}

// serializedLinks keeps Link apart from CrashClone. MemFS.Link takes a read lock twice,
// and deadlocks if CrashClone requests the write lock in between.
type serializedLinks struct {
	vfs.FS
	mutex *sync.Mutex
}

func (f serializedLinks) Link(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.FS.Link(oldName, newName)
}

func TestPowerLossBeforeEachFileOperation(t *testing.T) {
	t.Parallel()
	type crash struct {
		fileSystem     vfs.FS
		durableVersion int
	}
	var (
		mutex          sync.Mutex
		crashes        []crash
		durableVersion atomic.Int64
	)
	options, memory, random := makeOptions(t), vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	store := openTestStore(t, options, errorfs.Wrap(serializedLinks{memory, &mutex}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if version := int(durableVersion.Load()); version > 0 && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			clone := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			crashes = append(crashes, crash{fileSystem: clone, durableVersion: version})
		}
		return nil
	})))
	replica, _ := store.OpenReplica(0)
	source, _ := store.OpenReplica(1)
	for version := 1; version <= 20; version++ {
		if version%9 == 0 {
			metadata, target := writeVersion(source, version), replica.OpenImport()
			store.CopyChunks(source.OpenExport(), target)
			store.AwaitCallback(func(done func()) { target.Commit(metadata, done) })
		} else {
			store.commitVersion(replica, version)
		}
		durableVersion.Store(int64(version))
	}
	require.NoError(t, store.shared.Close())

	require.Greater(t, len(crashes), 100)
	for _, crashed := range crashes {
		store := openTestStore(t, options, crashed.fileSystem)
		require.GreaterOrEqual(t, store.readVersion(t), crashed.durableVersion)
		require.NoError(t, store.shared.Close())
	}
}

func TestFullDiskDelaysCheckpointAndLosesNothing(t *testing.T) {
	t.Parallel()
	for _, failingKind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpLink} {
		var isFull atomic.Bool
		options := makeOptions(t)
		store := openTestStore(t, options, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == failingKind {
				return syscall.ENOSPC
			}
			return nil
		})))
		replica, _ := store.OpenReplica(0)
		durableVersion := 0
		startBlockedCheckpoint := func(version int) {
			isFull.Store(true)
			replica.Checkpoint(writeVersion(replica, version), func() { durableVersion = version })
			require.Eventually(t, func() bool { return store.shared.GetStats().IsFull }, storagetest.Timeout, time.Millisecond)
			store.RunPending()
			require.Less(t, durableVersion, version)
			require.False(t, store.ReadRow(replica, "absent").Exists)
		}
		startBlockedCheckpoint(1)
		isFull.Store(false)
		store.RunUntil(func() bool { return durableVersion == 1 })
		startBlockedCheckpoint(2)
		if err := store.shared.Close(); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
		}

		store = openTestStore(t, options, vfs.Default)
		require.GreaterOrEqual(t, store.readVersion(t), 1)
		require.NoError(t, store.shared.Close())
	}
}

// readFirstRow opens a store and returns the row of writeVersion, or the first error.
func readFirstRow(options Options) (row string, err error) {
	results := make(chan error, 1)
	options.Fatal = func(err error) { results <- err }
	store, err := Open(options)
	if err != nil {
		return "", err
	}
	defer store.Close()
	callbacks := make(chan func(), 16)
	replica, _ := store.NewHandle(func(callback func()) { callbacks <- callback }).OpenReplica(0)
	replica.Read("row", func(value model.Value, _ error) { row = "value " + string(value.Data) })
	for row == "" && err == nil {
		select {
		case callback := <-callbacks:
			callback()
		case err = <-results:
		}
	}
	return row, err
}

// createClosedStore returns the options of a store with versions 1 to versionCount of shard 0.
func createClosedStore(t *testing.T, versionCount int) Options {
	options := makeOptions(t)
	store := openTestStore(t, options, vfs.Default)
	replica, _ := store.OpenReplica(0)
	for index := range versionCount {
		store.commitVersion(replica, index+1)
	}
	require.NoError(t, store.shared.Close())
	return options
}

func TestDamageIsReportedAndNeverRead(t *testing.T) {
	t.Parallel()
	options := createClosedStore(t, 2)

	detectedCount := 0
	for _, pattern := range []string{"*.sst", "MANIFEST-*", "OPTIONS-*", "marker.manifest.*"} {
		paths, err := filepath.Glob(filepath.Join(options.Directory, pattern))
		require.NoError(t, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			for offset := -1; offset < len(content); offset += 1 + len(content)/8 {
				damaged := makeOptions(t)
				require.NoError(t, os.CopyFS(damaged.Directory, os.DirFS(options.Directory)))
				damageFile(t, filepath.Join(damaged.Directory, filepath.Base(path)), bytes.Clone(content), offset)
				row, err := readFirstRow(damaged)
				if err == nil {
					require.Equal(t, "value 2", row, "%s, offset %d", path, offset)
					continue
				}
				detectedCount++
				require.ErrorIs(t, err, storage.ErrCorrupt, "%s, offset %d", path, offset)
				_, err = Open(damaged)
				require.ErrorIs(t, err, storage.ErrCorrupt)
			}
		}
	}
	require.Greater(t, detectedCount, 10)
}

func TestDamagedOptionsFileDoesNotPreventOpen(t *testing.T) {
	t.Parallel()
	options := createClosedStore(t, 1)

	for _, checkedValue := range []string{"pebble.concatenate", "leveldb.BytewiseComparator"} {
		paths, err := filepath.Glob(filepath.Join(options.Directory, "OPTIONS-*"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		require.Contains(t, string(content), checkedValue)
		damageFile(t, paths[0], content, bytes.Index(content, []byte(checkedValue)))
		row, err := readFirstRow(options)
		require.NoError(t, err)
		require.Equal(t, "value 1", row)
	}
}

// damageFile changes the byte at offset, or removes the file if offset is negative.
func damageFile(t *testing.T, path string, content []byte, offset int) {
	if offset < 0 {
		require.NoError(t, os.Remove(path))
		return
	}
	content[offset] ^= 0x10
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

package rowstore

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"strings"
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
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

const pollInterval = time.Millisecond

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

// makeLargeRow returns the large row that version writes. A row lasts from 1 to 8 versions, so value files are partly live.
func makeLargeRow(version, index int) (key string, value []byte, isWritten bool) {
	age, size := (version-1)%(1+index), max(4000>>index, valuefile.MinValueBytes)
	return fmt.Sprint("large", index), storagetest.MakeIncompressible(fmt.Sprint(version-age, index), size), age == 0
}

const largeRowCount = 8

// writeVersion stores version in a row and in a record, and returns it as metadata.
func writeVersion(rows storage.Rows, version int) []byte {
	text := fmt.Append(nil, version)
	for index := range largeRowCount {
		if key, value, isWritten := makeLargeRow(version, index); isWritten {
			rows.Write([]byte(key), model.Value{Data: value, Exists: true})
		}
	}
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
	for index := range largeRowCount {
		key, expected, _ := makeLargeRow(version, index)
		require.Equal(t, expected, s.ReadRow(replica, key).Data, "version %d, %s", version, key)
	}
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
	options.Directory = "/rows"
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
	store.shared.minValueFileBytes = 4 << 10
	for version := 1; version <= 20; version++ {
		if metadata := writeVersion(source, version); version%9 == 0 {
			target := replica.OpenImport()
			store.CopyChunks(source.OpenExport(), target)
			store.AwaitCallback(func(done func()) { storagetest.CommitImport(target, metadata, done) })
		} else {
			store.commitVersion(replica, version)
		}
		durableVersion.Store(int64(version))
	}
	require.NoError(t, store.shared.Close())

	require.Greater(t, len(crashes), 100)
	for _, crashed := range crashes {
		store := openTestStore(t, options, crashed.fileSystem)
		version := store.readVersion(t)
		require.GreaterOrEqual(t, version, crashed.durableVersion)
		replica, _ := store.OpenReplica(0)
		store.commitVersion(replica, version+1)
		require.Equal(t, version+1, store.readVersion(t))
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

func TestStatsDoNotWaitForManifestWrite(t *testing.T) {
	t.Parallel()
	var isStalling atomic.Bool
	stalled, resumed := make(chan struct{}), make(chan struct{})
	store := openTestStore(t, makeOptions(t), errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync && strings.Contains(operation.Path, manifestPrefix) && isStalling.Swap(false) {
			close(stalled)
			<-resumed
		}
		return nil
	})))
	defer func() { require.NoError(t, store.shared.Close()) }()
	defer close(resumed)
	replica, _ := store.OpenReplica(0)
	isStalling.Store(true)
	replica.Checkpoint(writeVersion(replica, 1), func() {})
	<-stalled
	require.Eventually(t, func() bool { return store.shared.GetStats().StallDuration > 0 }, storagetest.Timeout, time.Millisecond)
}

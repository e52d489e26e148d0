package rowstore

import (
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestBlockedCommitNumberWriteCountsAsStall(t *testing.T) {
	testBlockedOperation(t, errorfs.OpFileWriteAt, commitNumberFile)
}

// startBlockedCheckpoint returns a store whose checkpoint is blocked until the test ends. onProbe runs in each sync of probeFile.
func startBlockedCheckpoint(t *testing.T, onProbe func()) *Store {
	var isBlocking atomic.Bool
	store := openTestStore(t, makeOptions(t), errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch name := filepath.Base(operation.Path); {
		case name == probeFile && operation.Kind == errorfs.OpFileSyncData:
			onProbe()
		case name == commitNumberFile && isBlocking.Load():
			<-t.Context().Done()
		}
		return nil
	})))
	replica, _ := store.OpenReplica(0)
	t.Cleanup(func() { require.NoError(t, store.shared.Close()) })
	isBlocking.Store(true)
	replica.Checkpoint([]byte("metadata"), func() {})
	return store.shared
}

func TestStalledDiskBlocksTheProbe(t *testing.T) {
	t.Parallel()
	store := startBlockedCheckpoint(t, func() { <-t.Context().Done() })
	require.Eventually(t, func() bool { return store.GetStats().ProbeDuration > time.Second }, time.Minute, time.Millisecond)
}

func TestStalledDiskBlocksTheProbeWithoutACheckpoint(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]errorfs.OpKind{"frozen file system": errorfs.OpFileWriteAt, "blocked syncs": errorfs.OpFileSyncData} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := openTestStore(t, makeOptions(t), errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if filepath.Base(operation.Path) == probeFile && operation.Kind == kind {
					<-t.Context().Done()
				}
				return nil
			})))
			require.Eventually(t, func() bool { return store.shared.GetStats().ProbeDuration > time.Second }, time.Minute, time.Millisecond)
		})
	}
}

func TestProbesFinishDuringALongCheckpoint(t *testing.T) {
	t.Parallel()
	var probeCount atomic.Int64
	store := startBlockedCheckpoint(t, func() { probeCount.Add(1) })
	// The second probe can run 0.8 s into the stall, if the first timer was late. The third cannot run before 1.2 s.
	require.Eventually(t, func() bool {
		return probeCount.Load() >= 3 && store.GetStats().ProbeDuration == 0
	}, time.Minute, time.Millisecond)
	require.Greater(t, store.GetStats().StallDuration, time.Second)
}

func testBlockedOperation(t *testing.T, kind errorfs.OpKind, fileName string) {
	t.Parallel()
	var observedStore atomic.Pointer[Store]
	var stallDuration atomic.Int64
	store := openTestStore(t, makeOptions(t), errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if observed := observedStore.Load(); observed != nil && operation.Kind == kind && filepath.Base(operation.Path) == fileName {
			time.Sleep(time.Millisecond)
			stallDuration.Store(int64(observed.GetStats().StallDuration))
		}
		return nil
	})))
	replica, _ := store.OpenReplica(0)
	observedStore.Store(store.shared)
	store.AwaitCallback(func(done func()) { replica.Checkpoint([]byte("metadata"), done) })
	require.NoError(t, store.shared.Close())
	require.GreaterOrEqual(t, time.Duration(stallDuration.Load()), time.Millisecond)
}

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

func TestBlockedMirrorRemovalCountsAsStall(t *testing.T) {
	testBlockedOperation(t, errorfs.OpRemove, formatMetadataMirrorName(0))
}

func TestBlockedMirrorWriteCountsAsStall(t *testing.T) {
	testBlockedOperation(t, errorfs.OpFileWrite, formatMetadataMirrorName(0))
}

func TestBlockedCommitNumberWriteCountsAsStall(t *testing.T) {
	testBlockedOperation(t, errorfs.OpFileWriteAt, commitNumberFile)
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
	store.AwaitCallback(func(done func()) { replica.Checkpoint([]byte("metadata"), done) }) // Creates the mirror.
	observedStore.Store(store.shared)
	store.AwaitCallback(func(done func()) { replica.Checkpoint([]byte("metadata"), done) })
	require.NoError(t, store.shared.Close())
	require.GreaterOrEqual(t, time.Duration(stallDuration.Load()), time.Millisecond)
}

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
	t.Parallel()
	var observedStore atomic.Pointer[Store]
	var stallDuration atomic.Int64
	store := openTestStore(t, makeOptions(t), errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if observed := observedStore.Load(); observed != nil && operation.Kind == errorfs.OpRemove && filepath.Base(operation.Path) == formatMetadataMirrorName(0) {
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

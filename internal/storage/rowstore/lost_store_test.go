package rowstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

func TestShardsThatALostStoreNeverHadAreNotDamaged(t *testing.T) {
	t.Parallel()
	options := makeOptions(t)
	options.MustExist = true
	for replaced := range model.ShardID(2) {
		store := openTestStore(t, options, vfs.Default)
		store.OpenReplica(0)
		lost, _ := store.OpenReplica(1)
		require.NoError(t, store.shared.FinishStartup())
		added, _ := store.OpenReplica(2)
		require.Equal(t, storage.DamageNone, added.GetDamage())
		require.Equal(t, storage.DamageTotal, lost.GetDamage())
		require.EqualValues(t, 2-replaced, store.shared.GetStats().DamageCount)
		store.importIntactRows(t, replaced)
		require.NoError(t, store.shared.Close())
	}
	store := openTestStore(t, options, vfs.Default)
	added, _ := store.OpenReplica(2)
	require.Equal(t, storage.DamageNone, added.GetDamage())
	require.NoError(t, store.shared.Close())
}

func TestInterruptedQuarantineRemovesNoFile(t *testing.T) {
	t.Parallel()
	options := createFilledStore(t)
	for _, prefix := range []string{manifestPrefix, mirrorPrefix} {
		storagetest.FlipBitInMatch(t, filepath.Join(options.Directory, prefix+"*"), makeKey(1, metadataSpace, nil))
	}
	paths, err := ListFilesInRemovalOrder(options.Directory)
	require.NoError(t, err)
	for _, path := range paths {
		interrupted := options
		interrupted.Directory = t.TempDir()
		require.NoError(t, os.CopyFS(interrupted.Directory, os.DirFS(options.Directory)))
		_, err = Open(interrupted)
		require.ErrorIs(t, err, storage.ErrCorrupt, "before the removal of %s", path)
		require.NoError(t, os.Remove(path))
	}
}

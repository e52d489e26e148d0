package rowstore

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/knownissue"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

// Only a snapshot repairs storage.DamageTotal, so a sole copy stops.
func TestOneDamagedBlockLeavesTheCheckpointMetadataReadable(t *testing.T) {
	t.Parallel()
	options := makeOptions(t)
	store := openTestStore(t, options, vfs.Default)
	replica, _ := store.OpenReplica(0)
	metadata := storagetest.MakeIncompressible("metadata", 64)
	store.AwaitCallback(func(done func()) { replica.Checkpoint(metadata, done) })
	require.NoError(t, store.shared.Close())
	storagetest.FlipBitInMatch(t, filepath.Join(options.Directory, "*.sst"), metadata)

	store = openTestStore(t, options, vfs.Default)
	replica, stored := store.OpenReplica(0)
	damage := replica.GetDamage()
	require.NoError(t, store.shared.Close())
	knownissue.ExpectFailure(t, "Damaged checkpoint metadata stops a sole copy", func(t require.TestingT) {
		require.NotEqual(t, storage.DamageTotal, damage)
		require.Equal(t, metadata, stored)
	})
}

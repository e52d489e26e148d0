package rowstore

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

func TestOneDamagedBlockLeavesTheCheckpointMetadataReadable(t *testing.T) {
	t.Parallel()
	options := makeOptions(t)
	store := openTestStore(t, options, vfs.Default)
	replica, _ := store.OpenReplica(0)
	metadata := storagetest.MakeIncompressible("metadata", 64)
	for _, written := range [][]byte{[]byte("earlier"), metadata} {
		store.AwaitCallback(func(done func()) { replica.Checkpoint(written, done) })
	}
	require.NoError(t, store.shared.Close())
	reopenAfterDamage := func(pattern string) ([]byte, storage.Damage) {
		storagetest.FlipBitInMatch(t, filepath.Join(options.Directory, pattern), metadata)
		store := openTestStore(t, options, vfs.Default)
		defer func() { require.NoError(t, store.shared.Close()) }()
		replica, stored := store.OpenReplica(0)
		return stored, replica.GetDamage()
	}

	stored, damage := reopenAfterDamage("*.sst")
	require.Equal(t, storage.DamagePartial, damage)
	require.Equal(t, metadata, stored)

	stored, damage = reopenAfterDamage(formatMetadataMirrorName(0))
	require.Equal(t, storage.DamageTotal, damage)
	require.Nil(t, stored)
}

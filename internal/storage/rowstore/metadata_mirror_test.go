package rowstore

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/knownissue"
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

// mirrorFixture is the directory of a closed store with shard 0.
type mirrorFixture struct {
	*testing.T
	options Options
}

func makeMirroredMetadata(label string) []byte { return storagetest.MakeIncompressible(label, 64) }

// runStore opens the store, checkpoints once for each label, and returns the metadata and damage found at the start.
func (f mirrorFixture) runStore(shouldCompact bool, labels ...string) ([]byte, storage.Damage) {
	store := openTestStore(f, f.options, vfs.Default)
	replica, stored := store.OpenReplica(0)
	damage := replica.GetDamage()
	for _, label := range labels {
		store.AwaitCallback(func(done func()) { replica.Checkpoint(makeMirroredMetadata(label), done) })
	}
	if bounds := getShardRange(0); shouldCompact {
		require.NoError(f, store.shared.database.Compact(f.Context(), bounds.Start, bounds.End, false))
	}
	require.NoError(f, store.shared.Close())
	return stored, damage
}

func (f mirrorFixture) copyDirectory() mirrorFixture {
	copied := mirrorFixture{f.T, makeOptions(f.T)}
	require.NoError(f, os.CopyFS(copied.options.Directory, os.DirFS(f.options.Directory)))
	return copied
}

func (f mirrorFixture) getMirrorPath() string {
	return filepath.Join(f.options.Directory, formatMetadataMirrorName(0))
}

func (f mirrorFixture) readMirror() []byte {
	content, err := os.ReadFile(f.getMirrorPath())
	require.NoError(f, err)
	return content
}

func (f mirrorFixture) writeMirror(content []byte) {
	require.NoError(f, os.WriteFile(f.getMirrorPath(), content, 0o600))
}

// checkStartAfterDamage damages the block with the metadata of label. Only storage.DamagePartial has metadata.
func (f mirrorFixture) checkStartAfterDamage(label string, expectedDamage storage.Damage) {
	expectedMetadata := makeMirroredMetadata(label)
	storagetest.FlipBitInMatch(f, filepath.Join(f.options.Directory, "*.sst"), expectedMetadata)
	if expectedDamage == storage.DamageTotal {
		expectedMetadata = nil
	}
	for range 2 {
		stored, damage := f.runStore(false)
		require.Equal(f, expectedDamage, damage)
		require.Equal(f, expectedMetadata, stored)
	}
}

func TestMetadataMirrorIsUsedOnlyWithTheTablesOfItsCommit(t *testing.T) {
	t.Parallel()
	convertToVersionZero := func(f mirrorFixture) {
		content := f.readMirror()
		value := content[mirrorChecksumBytes : bytes.Index(content, makeMirroredMetadata("new"))+len(makeMirroredMetadata("new"))]
		f.writeMirror(append(binary.LittleEndian.AppendUint64(nil, xxhash.Sum64(value)), value...))
	}
	for name, runCase := range map[string]func(older, newer mirrorFixture){
		"newer mirror": func(older, newer mirrorFixture) {
			older.writeMirror(newer.readMirror())
			older.checkStartAfterDamage("old", storage.DamageTotal)
			require.NoFileExists(older, older.getMirrorPath())
		},
		"newer mirror and compaction before the damage": func(older, newer mirrorFixture) {
			older.writeMirror(newer.readMirror())
			older.runStore(true)
			older.checkStartAfterDamage("old", storage.DamagePartial)
		},
		"newer mirror and compacted tables": func(_, newer mirrorFixture) {
			newer.runStore(true)
			compacted := newer.copyDirectory()
			newer.runStore(false, "last")
			compacted.writeMirror(newer.readMirror())
			compacted.checkStartAfterDamage("new", storage.DamageTotal)
		},
		"older mirror": func(older, newer mirrorFixture) {
			newer.writeMirror(older.readMirror())
			newer.checkStartAfterDamage("new", storage.DamageTotal)
		},
		"compaction after the commit": func(_, newer mirrorFixture) {
			newer.runStore(true, "last")
			newer.checkStartAfterDamage("last", storage.DamagePartial)
		},
		"commit after earlier damage": func(_, newer mirrorFixture) {
			newer.checkStartAfterDamage("new", storage.DamagePartial)
			newer.runStore(false, "last")
			newer.checkStartAfterDamage("last", storage.DamagePartial)
		},
		"extended checkpoint": func(_, newer mirrorFixture) {
			store := openTestStore(newer, newer.options, vfs.Default)
			opened, _ := store.OpenReplica(0)
			owner, _ := opened.(*replica)
			extended := &commit{replica: owner, layer: owner.layers[0], metadata: makeMirroredMetadata("last"), done: func() {}}
			require.NoError(newer, store.shared.ingestCheckpoints([]*commit{extended}, true))
			require.NoError(newer, store.shared.finishGroup([]*commit{extended}))
			require.NoError(newer, store.shared.Close())
			newer.checkStartAfterDamage("last", storage.DamagePartial)
		},
		"version 0": func(_, newer mirrorFixture) {
			convertToVersionZero(newer)
			newer.checkStartAfterDamage("new", storage.DamagePartial)
		},
		"version 0 and a start before the damage": func(_, newer mirrorFixture) {
			convertToVersionZero(newer)
			newer.runStore(false)
			newer.checkStartAfterDamage("new", storage.DamagePartial)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			newer := mirrorFixture{t, makeOptions(t)}
			newer.runStore(false, "first", "old")
			older := newer.copyDirectory()
			newer.runStore(false, "new")
			runCase(older, newer)
		})
	}
}

// The compaction resets the sequence number of the metadata key, which alone shows that a mirror is older than the tables.
func TestOlderMetadataMirrorIsRejectedAfterACompaction(t *testing.T) {
	t.Parallel()
	f := mirrorFixture{t, makeOptions(t)}
	f.runStore(false, "old")
	olderMirror := f.readMirror()
	f.runStore(true, "new")
	f.writeMirror(olderMirror)
	storagetest.FlipBitInMatch(t, filepath.Join(f.options.Directory, "*.sst"), makeMirroredMetadata("new"))
	stored, _ := f.runStore(false)
	knownissue.ExpectFailure(t, "A metadata mirror from another time beside a damaged, compacted block", func(t require.TestingT) { require.Nil(t, stored) })
}

package rowstore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

// metadataFixture is the directory of a closed store with shard 0.
type metadataFixture struct {
	*testing.T
	options Options
}

func makeMetadata(label string) []byte { return storagetest.MakeIncompressible(label, 64) }

// runStore opens the store, calls change unless it is nil, and returns the metadata and damage found at the start.
func (f metadataFixture) runStore(change func(testStore, *replica)) ([]byte, storage.Damage) {
	store := openTestStore(f, f.options, vfs.Default)
	opened, stored := store.OpenReplica(0)
	damage := opened.GetDamage()
	if change != nil {
		change(store, opened.(*replica))
	}
	require.NoError(f, store.shared.Close())
	return stored, damage
}

func (f metadataFixture) commitMetadata(label string, recordCount int) {
	f.runStore(func(store testStore, opened *replica) {
		for number := range recordCount {
			opened.PutRecord(fmt.Append(nil, number), make([]byte, 100))
		}
		store.AwaitCallback(func(done func()) { opened.Checkpoint(makeMetadata(label), done) })
	})
}

func (f metadataFixture) compactShard() {
	f.runStore(func(store testStore, _ *replica) {
		require.NoError(f, store.shared.database.Compact(f.Context(), getShardRange(0).Start, getShardRange(0).End, false))
	})
}

// checkStartAfterDamage damages the first intact copy of the metadata of label. Only storage.DamagePartial has metadata.
func (f metadataFixture) checkStartAfterDamage(label string, expectedDamage storage.Damage) {
	expectedMetadata := makeMetadata(label)
	storagetest.FlipBitInMatch(f, filepath.Join(f.options.Directory, "*.sst"), expectedMetadata)
	if expectedDamage == storage.DamageTotal {
		expectedMetadata = nil
	}
	for range 2 {
		stored, damage := f.runStore(nil)
		require.Equal(f, expectedDamage, damage)
		require.Equal(f, expectedMetadata, stored)
	}
}

func TestOneDamagedBlockLeavesTheCheckpointMetadataReadable(t *testing.T) {
	t.Parallel()
	cases := map[string]func(metadataFixture){
		"checkpoint": func(f metadataFixture) { f.commitMetadata("new", 0) },
		"commit after earlier damage": func(f metadataFixture) {
			f.checkStartAfterDamage("old", storage.DamagePartial)
			f.commitMetadata("new", 0)
		},
		"extended checkpoint": func(f metadataFixture) {
			f.runStore(func(store testStore, opened *replica) {
				extended := &commit{replica: opened, layer: opened.layers[0], metadata: makeMetadata("new"), done: func() {}}
				require.NoError(f, store.shared.ingestCheckpoints([]*commit{extended}, true))
			})
		},
		"import": func(f metadataFixture) {
			f.runStore(func(store testStore, opened *replica) {
				store.AwaitCallback(func(done func()) { storagetest.CommitImport(opened.OpenImport(), makeMetadata("new"), done) })
			})
		},
	}
	for recordCount := 0; recordCount < 45; recordCount += 4 { // The records move the first copy through a block.
		cases[fmt.Sprint("compaction with records ", recordCount)] = func(f metadataFixture) {
			f.commitMetadata("new", recordCount)
			f.compactShard()
		}
	}
	for name, commitNewMetadata := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := metadataFixture{t, makeOptions(t)}
			f.commitMetadata("old", 0)
			commitNewMetadata(f)
			f.checkStartAfterDamage("new", storage.DamagePartial)
			f.checkStartAfterDamage("new", storage.DamageTotal)
		})
	}
}

// A compaction resets the sequence number of the metadata key, which alone showed that a mirror was older than the tables.
func TestOlderMetadataMirrorIsRejectedAfterACompaction(t *testing.T) {
	t.Parallel()
	encodeMetadata := func(label string) []byte {
		return shardMetadata{version: 2, commitNumber: 1, replica: makeMetadata(label)}.encode()
	}
	// A mirror of version 1 ends with a table number and a sequence number. Zeros match every compacted table.
	for version, payload := range [][]byte{encodeMetadata("old"), slices.Concat(encodeMetadata("old"), make([]byte, 16))} {
		f := metadataFixture{t, makeOptions(t)}
		f.runStore(func(store testStore, _ *replica) { // Earlier formats have one copy in the tables.
			require.NoError(t, store.shared.database.Set(makeKey(0, metadataSpace, nil), encodeMetadata("new"), pebble.NoSync))
			require.NoError(t, store.shared.database.Flush())
		})
		f.compactShard()
		digest, path := xxhash.NewWithSeed(uint64(version)), filepath.Join(f.options.Directory, "0.metadata")
		_, _ = digest.Write(payload)
		writeMirror := func() {
			require.NoError(t, os.WriteFile(path, append(binary.LittleEndian.AppendUint64(nil, digest.Sum64()), payload...), 0o600))
		}
		writeMirror()
		stored, _ := f.runStore(nil)
		require.True(t, bytes.Equal(makeMetadata("new"), stored))
		require.NoFileExists(t, path)
		writeMirror()
		f.checkStartAfterDamage("new", storage.DamageTotal)
	}
}

package rowstore

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

const (
	filledShardCount = model.ShardID(3)
	filledRowCount   = 120 // in four blocks
)

func makeRow(shard model.ShardID, number int) (key string, value []byte) {
	return fmt.Sprintf("row%03d", number), fmt.Appendf(nil, "%-120s", fmt.Sprintf("shard %d row %d", shard, number))
}

func (s testStore) fillShards() {
	for shard := range filledShardCount {
		replica, _ := s.OpenReplica(shard)
		for number := range filledRowCount {
			key, value := makeRow(shard, number)
			replica.Write([]byte(key), model.Value{Data: value, Exists: true})
		}
		s.AwaitCallback(func(done func()) { replica.Checkpoint([]byte("metadata"), done) })
	}
}

func createFilledStore(t *testing.T) Options {
	options := makeOptions(t)
	store := openTestStore(t, options, vfs.Default)
	store.fillShards()
	require.NoError(t, store.shared.Close())
	return options
}

// openScrubbedStore waits for the first scrub. The store is closed at the end of the test.
func openScrubbedStore(t *testing.T, options Options, fileSystem vfs.FS) testStore {
	store := openTestStore(t, options, fileSystem)
	t.Cleanup(func() { require.NoError(t, store.shared.Close()) })
	require.Eventually(t, func() bool { return store.shared.GetStats().ScrubCount > 0 }, storagetest.Timeout, time.Millisecond)
	return store
}

// countFailedReads requires that each row of the shard has its value or gives storage.ErrCorrupt.
func (s testStore) countFailedReads(t *testing.T, shard model.ShardID) (failedCount int) {
	replica, _ := s.OpenReplica(shard)
	for number := range filledRowCount {
		key, expected := makeRow(shard, number)
		s.AwaitCallback(func(done func()) {
			replica.Read(key, func(value model.Value, err error) {
				if err == nil {
					require.Equal(t, expected, value.Data, "shard %d, %s", shard, key)
				} else {
					require.ErrorIs(t, err, storage.ErrCorrupt)
					failedCount++
				}
				done()
			})
		})
	}
	return failedCount
}

// listDamagedShards requires that the other shards are complete.
func (s testStore) listDamagedShards(t *testing.T) (shards []model.ShardID) {
	for shard := range filledShardCount {
		if replica, metadata := s.OpenReplica(shard); replica.GetDamage() == storage.DamageNone {
			require.NotEmpty(t, metadata)
			require.Zero(t, s.countFailedReads(t, shard))
		} else {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (s testStore) importIntactRows(t *testing.T, shard model.ShardID) {
	data := chunk.Begin()
	for number := range filledRowCount {
		key, value := makeRow(shard, number)
		data = chunk.AppendPair(data, append([]byte{chunk.RowSpace}, key...), value)
	}
	replica, _ := s.OpenReplica(shard)
	target := replica.OpenImport()
	s.AwaitCallback(func(done func()) {
		target.WriteChunk(chunk.AppendChecksum(data), func(err error) {
			require.NoError(t, err)
			storagetest.CommitImport(target, []byte("imported"), done)
		})
	})
}

// damageRow flips a bit of a row in the middle of shard 1, and returns the path of its table.
func damageRow(t *testing.T, options Options) string {
	_, value := makeRow(1, filledRowCount/2)
	return storagetest.FlipBitInMatch(t, filepath.Join(options.Directory, "*.sst"), value)
}

// listDamagedContents returns variants of a file with one flipped bit, a truncated one, and nil for a removed one.
func listDamagedContents(content []byte) [][]byte {
	const footerBytes = 57
	variants := [][]byte{nil, content[:len(content)/2]}
	for distance := 1; distance <= len(content); distance += max(footerBytes/5, distance/2) {
		flipped := bytes.Clone(content)
		flipped[len(content)-distance] ^= 0x10
		variants = append(variants, flipped)
	}
	return variants
}

func TestDamageToAnyFileCostsAtMostOneShard(t *testing.T) {
	t.Parallel()
	filled := createFilledStore(t)
	original, store := filled.Directory, openTestStore(t, filled, vfs.Default)
	for shard := range filledShardCount {
		replica, _ := store.OpenReplica(shard)
		store.commitVersion(replica, 1) // adds a value file
	}
	require.NoError(t, store.shared.Close())
	files, err := os.ReadDir(original)
	require.NoError(t, err)
	for _, file := range slices.DeleteFunc(files, os.DirEntry.IsDir) {
		content, err := os.ReadFile(filepath.Join(original, file.Name()))
		require.NoError(t, err)
		for index, variant := range listDamagedContents(content) {
			t.Run(fmt.Sprint(file.Name(), "/", index), func(t *testing.T) {
				options, memory := makeOptions(t), vfs.NewMem()
				options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
				_, err := vfs.Clone(vfs.Default, memory, original, options.Directory)
				require.NoError(t, err)
				if cloned := (directory{memory, options.Directory}); variant == nil {
					require.NoError(t, memory.Remove(cloned.getPath(file.Name())))
				} else {
					require.NoError(t, cloned.replaceFile(file.Name(), variant))
				}
				store := openScrubbedStore(t, options, memory)
				damaged := store.listDamagedShards(t)
				if slices.Contains([]string{".sst", ".values"}, filepath.Ext(file.Name())) {
					require.Len(t, damaged, 1)
					store.importIntactRows(t, damaged[0])
					require.NoError(t, store.shared.scrubFiles(t.Context(), diskio.NewScrubber(store.shared.options.Scheduler)))
					damaged = store.listDamagedShards(t)
				}
				require.Empty(t, damaged)
			})
		}
	}
}

func TestDamagedShardKeepsItsOtherRowsAndStarvesNoCompaction(t *testing.T) {
	t.Parallel()
	options := makeOptions(t)
	store := openScrubbedStore(t, options, vfs.Default)
	// Each checkpoint lies inside the damaged block, and overlaps the previous one.
	commitRow := func(shard model.ShardID, value []byte) {
		replica, _ := store.OpenReplica(shard)
		key, _ := makeRow(shard, filledRowCount/2)
		replica.Write([]byte(key), model.Value{Data: value, Exists: true})
		store.AwaitCallback(func(done func()) { replica.Checkpoint([]byte("metadata"), done) })
	}
	commitRow(1, []byte("stale value")) // keeps the next table in level 0
	store.fillShards()
	path := damageRow(t, options)
	for _, shard := range []model.ShardID{1, 0} {
		for range 2 * compactionDepth {
			_, value := makeRow(shard, filledRowCount/2)
			commitRow(shard, value)
		}
		require.Eventually(t, func() bool { return store.shared.suspendedCompactionCount.Load() == 1 }, storagetest.Timeout, time.Millisecond)
	}

	require.Eventually(t, func() bool {
		bounds := getShardRange(0)
		return len(store.shared.listTables(pebble.WithKeyRangeFilter(bounds.Start, bounds.End))) <= 2*compactionDepth
	}, storagetest.Timeout, time.Millisecond)
	require.Equal(t, []model.ShardID{1}, store.listDamagedShards(t))
	require.InDelta(t, filledRowCount/4, store.countFailedReads(t, 1), 2, "only the rows of one block fail")
	require.FileExists(t, path)
}

func TestReadErrorsCountAsDamage(t *testing.T) {
	t.Parallel()
	for _, failingKind := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileReadAt} {
		options := createFilledStore(t)
		path := damageRow(t, options)
		store := openScrubbedStore(t, options, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == failingKind && operation.Path == path {
				return syscall.EIO
			}
			return nil
		})))
		require.Equal(t, []model.ShardID{1}, store.listDamagedShards(t))
		require.Equal(t, filledRowCount, store.countFailedReads(t, 1))
	}
}

func TestScansReportDamageInsteadOfEndingEarly(t *testing.T) {
	t.Parallel()
	for name, scan := range map[string]func(*testing.T, testStore, *replica){
		"export": func(t *testing.T, store testStore, damaged *replica) {
			store.AwaitCallback(func(done func()) {
				damaged.OpenExport().ReadChunk(func(_ []byte, isLast bool, err error) {
					require.ErrorIs(t, err, storage.ErrCorrupt)
					require.False(t, isLast)
					done()
				})
			})
		},
		"preload": func(_ *testing.T, store testStore, damaged *replica) {
			for number := range minMissCount {
				store.ReadRow(damaged, fmt.Sprint("absent", number))
			}
			store.RunUntil(func() bool { return !damaged.cache.preload.isScanning })
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := createFilledStore(t)
			store := openScrubbedStore(t, options, vfs.Default)
			damageRow(t, options)
			opened, _ := store.OpenReplica(1)
			scan(t, store, opened.(*replica))
			require.Equal(t, storage.DamagePartial, opened.GetDamage())
			key, expected := makeRow(1, filledRowCount-1)
			require.Equal(t, expected, store.ReadRow(opened, key).Data)
		})
	}
}

// A backup, a copy or the scan of a key index can outlast the repair of the rows that it reads.
func TestReadOfReplacedRowsDoesNotDamageTheRepairedShard(t *testing.T) {
	t.Parallel()
	for name, openReader := range map[string]func(storage.Replica) (read func(done func(error))){
		"export": func(damaged storage.Replica) func(func(error)) {
			export := damaged.OpenExport()
			return func(done func(error)) { export.ReadChunk(func(_ []byte, _ bool, err error) { done(err) }) }
		},
		"view": func(damaged storage.Replica) func(func(error)) {
			view, limit := damaged.OpenRowView(), storage.PageLimit{RowCount: filledRowCount, ByteCount: 1 << 30}
			return func(done func(error)) {
				view.ReadRanges([]storage.KeyRange{{End: []byte{0xff}}}, limit, func(_ storage.RowPage, err error) { done(err) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := createFilledStore(t)
			damageRow(t, options)
			store := openScrubbedStore(t, options, vfs.Default)
			damaged, _ := store.OpenReplica(1)
			require.Equal(t, storage.DamagePartial, damaged.GetDamage())
			read := openReader(damaged)
			store.importIntactRows(t, 1)
			store.AwaitCallback(func(done func()) {
				read(func(err error) {
					require.ErrorIs(t, err, storage.ErrCorrupt)
					done()
				})
			})
			require.Empty(t, store.listDamagedShards(t))
		})
	}
}

func TestUnusableManifestRemovesNoTable(t *testing.T) {
	t.Parallel()
	options := createFilledStore(t)
	for _, prefix := range []string{manifestPrefix, mirrorPrefix} {
		storagetest.FlipBitInMatch(t, filepath.Join(options.Directory, prefix+"*"), makeKey(1, metadataSpace, nil))
	}
	_, err := Open(options)
	require.ErrorIs(t, err, storage.ErrCorrupt)
	tables, err := filepath.Glob(filepath.Join(options.Directory, "*.sst"))
	require.NoError(t, err)
	require.Len(t, tables, int(2*filledShardCount))
}

func TestShardsOfLostStoreStayDamagedUntilReplaced(t *testing.T) {
	t.Parallel()
	options := makeOptions(t)
	options.MustExist = true
	store := openTestStore(t, options, vfs.Default)
	store.importIntactRows(t, 1)
	require.NoError(t, store.shared.Close())
	require.Equal(t, []model.ShardID{0, 2}, openScrubbedStore(t, options, vfs.Default).listDamagedShards(t))
}

// createStoreWithSharedTable writes all shards to one table, as compactions may in data directory format 1.
func createStoreWithSharedTable(t *testing.T) Options {
	options := makeOptions(t)
	store := openTestStore(t, options, vfs.Default).shared
	file, err := store.createStagedFile(importCategory)
	require.NoError(t, err)
	for shard := range filledShardCount {
		for number := range filledRowCount {
			key, value := makeRow(shard, number)
			require.NoError(t, file.writer.Set(makeKey(shard, chunk.RowSpace, []byte(key)), value))
		}
		require.NoError(t, file.writer.Set(makeKey(shard, metadataSpace, nil), append(encodeCommitNumber(1), "metadata"...)))
	}
	require.NoError(t, file.writer.Close())
	require.NoError(t, store.database.Ingest(t.Context(), []string{file.path}))
	require.NoError(t, store.Close())
	return options
}

func TestDamagedTableOfSeveralShardsIsRepairedShardByShard(t *testing.T) {
	t.Parallel()
	for isFooterDamaged, expected := range map[bool][]model.ShardID{false: {1}, true: {0, 1, 2}} {
		options := createStoreWithSharedTable(t)
		if path := damageRow(t, options); isFooterDamaged {
			require.NoError(t, os.Truncate(path, diskio.BlockBytes))
		}
		store := openScrubbedStore(t, options, vfs.Default)
		for ; len(expected) > 0; expected = expected[1:] {
			require.Equal(t, expected, store.listDamagedShards(t))
			store.importIntactRows(t, expected[0])
		}
		require.Empty(t, store.listDamagedShards(t))
	}
}

func TestSplitTableSurvivesRestartAndCompaction(t *testing.T) {
	t.Parallel()
	options := createStoreWithSharedTable(t)
	require.NoError(t, openTestStore(t, options, vfs.Default).shared.Close())
	store := openScrubbedStore(t, options, vfs.Default)
	for shard := range filledShardCount {
		replica, _ := store.OpenReplica(shard)
		store.commitVersion(replica, 1)
	}
	require.NoError(t, store.shared.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	require.Empty(t, store.listDamagedShards(t))
	for _, table := range store.shared.listTables() {
		require.False(t, table.Virtual)
		require.Equal(t, parseShard(table.Smallest.UserKey), parseShard(table.Largest.UserKey))
	}
}

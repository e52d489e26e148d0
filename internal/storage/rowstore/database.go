package rowstore

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/base/model"
)

// makePebbleOptions returns the tuning that journal/row-store.md explains.
func (s *Store) makePebbleOptions(fileSystem vfs.FS) *pebble.Options {
	fileSystem = retryingFileSystem{FS: fileSystem, monitor: &s.monitor}
	options := &pebble.Options{
		FS:                 compactionPacer{FS: fileSystem, limiter: s.compactionLimiter, closed: s.closed},
		FormatMajorVersion: pebble.FormatTableFormatV6,
		Logger:             pebbleLogger{s},
		EventListener: &pebble.EventListener{
			BackgroundError: s.handleBackgroundError,
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				s.reportFailure(errors.Join(pebble.ErrCorruption,
					info.Details))
			},
		},
		CacheSize:    max(s.options.CacheBytes-s.rowCacheBytes, 1<<20),
		DisableWAL:   true,
		MemTableSize: 64 << 10,
		MaxOpenFiles: 8192,
		// A shard is compacted once it has half this many checkpoints in level 0.
		L0CompactionThreshold:      2 * compactionDepth,
		L0StopWritesThreshold:      1000,
		L0CompactionFileThreshold:  6000,
		LBaseMaxBytes:              512 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
	}
	options.TargetFileSizes[0] = 4 << 20
	options.Levels[0] = pebble.LevelOptions{
		FilterPolicy: bloom.FilterPolicy(10),
		Compression:  func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.FileCacheShards = 2
	options.EnsureDefaults()
	return options
}

func (s *Store) openDatabase() (err error) {
	fileSystem := s.pebbleOptions.FS
	if err := s.removeOptionsFiles(); err != nil {
		return err
	}
	if s.database, err = pebble.Open(s.options.Directory, s.pebbleOptions); err != nil {
		return classifyError(err)
	}
	if err = classifyError(s.loadMetadata()); err == nil {
		err = errors.Join(s.checkIntegrity(), fileSystem.RemoveAll(s.stagingDirectory),
			fileSystem.MkdirAll(s.stagingDirectory, 0o700))
	}
	if err != nil {
		return errors.Join(err, s.database.Close())
	}
	return nil
}

// loadMetadata reads the metadata of all shards, so that OpenReplica needs no I/O.
func (s *Store) loadMetadata() error {
	iterator, err := s.database.NewIter(nil)
	if err != nil {
		return err
	}
	for iterator.Last(); iterator.Valid(); {
		key, value := iterator.Key(), iterator.Value()
		if len(key) != keyPrefixBytes || key[0] != formatVersion || key[shardPrefixBytes] != metadataSpace ||
			len(value) < commitNumberBytes {
			return errors.Join(fmt.Errorf("key %q is not shard metadata of format version %d", key, formatVersion),
				iterator.Close())
		}
		shard := model.ShardID(binary.BigEndian.Uint32(key[1:]))
		s.metadata[shard] = append([]byte(nil), value[commitNumberBytes:]...)
		s.lastCommitNumber = max(s.lastCommitNumber, binary.LittleEndian.Uint64(value))
		iterator.SeekLT(getShardRange(shard).Start)
	}
	return iterator.Close()
}

// handleBackgroundError stops the node on a failed compaction. An import cancels the compactions of its shard.
func (s *Store) handleBackgroundError(err error) {
	if !errors.Is(err, pebble.ErrCancelledCompaction) {
		s.reportFailure(err)
	}
}

// pebbleLogger implements pebble.Logger.
type pebbleLogger struct{ store *Store }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.store.options.Logger.Debug("row store event", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.store.options.Logger.Error("row store error", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble would continue as if the failed operation had succeeded.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	err := fmt.Errorf(format, arguments...)
	l.store.reportFailure(err)
	panic(err)
}

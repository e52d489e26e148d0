package rowstore

import (
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

const (
	// compactionDepth is the number of checkpoints of one shard in level 0 at which it is due for compaction.
	compactionDepth = 6
	tableBlockBytes = 4 << 10

	// The levels grow from about the size of one shard's due checkpoints to that of the store, by at most levelMultiplier
	// each. So a row is rewritten a logarithmic number of times, however the writes are spread over the shards.
	// A larger base level would be rewritten whole by each compaction of a busy shard. See journal/large-shards.md.
	minBaseLevelBytes, levelMultiplier = 1 << 20, 8
	// The base level also needs room for each replica. A checkpoint that overlaps nothing there
	// is ingested below level 0, and is then compacted alone instead of with five others.
	baseLevelBytesPerReplica, maxBaseLevelBytes = 128 << 10, 16 << 20

	checkpointCategory vfs.DiskWriteCategory = "checkpoint"
	importCategory     vfs.DiskWriteCategory = "import"
)

var backgroundClasses = map[vfs.DiskWriteCategory]diskshare.Class{
	checkpointCategory: diskshare.Checkpoint, importCategory: diskshare.Copy, "pebble-compaction": diskshare.Compaction,
}

// computeMaxOpenTables keeps Pebble's file cache within half of the descriptors that a node's listeners leave to storage.
func computeMaxOpenTables() int {
	const maxOpenTables, limitDivisor = 8192, 8
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(maxOpenTables, limit.Cur/limitDivisor))
}

// makePebbleOptions returns the tuning that journal/row-store.md explains.
func (s *Store) makePebbleOptions(fileSystem vfs.FS) *pebble.Options {
	fileSystem = s.options.Scheduler.WrapFileSystem(fileSystem, backgroundClasses, s.closed)
	fileSystem = mirroringFileSystem{classifyingFileSystem{tableBufferingFileSystem{retryingFileSystem{FS: fileSystem, monitor: &s.monitor}}}}
	options := &pebble.Options{
		FS:                 fileSystem,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		Logger:             pebbleLogger{s},
		EventListener: &pebble.EventListener{
			BackgroundError: s.handleBackgroundError,
			DataCorruption:  s.handleCorruption,
		},
		Cache:        s.blocks.Cache,
		DisableWAL:   true,
		MemTableSize: 64 << 10,
		MaxOpenFiles: computeMaxOpenTables(),
		// A missing or truncated table must not keep the other shards from opening.
		DisableConsistencyCheck: true,
		// A shard is compacted once it has half this many checkpoints in level 0.
		L0CompactionThreshold:      2 * compactionDepth,
		L0StopWritesThreshold:      1000,
		L0CompactionFileThreshold:  6000,
		LBaseMaxBytes:              min(max(int64(s.options.ReplicaCount)*baseLevelBytesPerReplica, minBaseLevelBytes), maxBaseLevelBytes),
		CompactionConcurrencyRange: s.getCompactionConcurrency,
	}
	// The sizes are for level 0, the base level and those below it. Small tables keep each compaction short.
	options.TargetFileSizes = [...]int64{4 << 20, 2 << 20, 2 << 20, 4 << 20, 8 << 20, 16 << 20, 32 << 20}
	// Pebble announces its sequential reads with Prefetch, which the scheduler implements.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.SysReadahead, objstorageprovider.SysReadahead)
	options.Levels[0] = pebble.LevelOptions{
		BlockSize:    tableBlockBytes,
		FilterPolicy: bloom.FilterPolicy(10),
		Compression:  func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	options.Levels[len(options.Levels)-1].FilterPolicy = pebble.NoFilterPolicy // Pebble reads no filter of the last level.
	options.Experimental.LevelMultiplier = levelMultiplier
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.FileCacheShards = 2
	options.Experimental.SpanPolicyFunc = endOutputAtShardBoundary
	options.EnsureDefaults()
	return options
}

// makeMaintenanceOptions returns the options of a short-lived database without background jobs.
func (s *Store) makeMaintenanceOptions() *pebble.Options {
	options := s.pebbleOptions.Clone()
	options.DisableAutomaticCompactions, options.DisableTableStats = true, true
	return options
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

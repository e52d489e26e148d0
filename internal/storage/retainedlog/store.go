package retainedlog

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

const (
	// The files take at most half of the space that the volume has for them beyond reserveBytes.
	reserveBytes  = 1 << 30
	spaceInterval = 250 * time.Millisecond
	// maxOperationCount bounds the concurrent appends, and the concurrent reads.
	maxOperationCount = 4
	writeCategory     = "retained-log"
)

// Options configures Open.
type Options struct {
	// Directory is created if it does not exist. Open deletes the files in it that belong to no log.
	Directory string
	// FileSystem is vfs.Default, except in tests.
	FileSystem vfs.FS
	Scheduler  *diskio.Scheduler
	Logger     *slog.Logger
}

// Store has the retained logs of one node. It is safe for concurrent use.
type Store struct {
	options    Options
	fileSystem vfs.FS // writes in the turns of options.Scheduler
	closed     chan struct{}
	goroutines sync.WaitGroup
	encoders   chan *blockEncoder
	readSlots  chan struct{}
	logs       sync.Map // by model.ShardID, the files that Open has found
	segments   segmentPool
	ranges     rangeCache

	// sizeBytes and logCount are sums over the logs that have entries. sizeBytes includes segments.
	sizeBytes, logCount atomic.Int64
	// maxSizeBytes is what the volume can spare.
	maxSizeBytes atomic.Int64
}

// Open finds the existing logs. It discards what it cannot read.
func Open(options Options) (*Store, error) {
	s := &Store{
		options: options, closed: make(chan struct{}),
		encoders: make(chan *blockEncoder, maxOperationCount), readSlots: make(chan struct{}, maxOperationCount),
	}
	s.segments.store, s.segments.sizes = s, map[uint64]int64{}
	// Like a checkpoint, an append lets the Raft log release its segments.
	s.fileSystem = options.Scheduler.WrapFileSystem(options.FileSystem, map[vfs.DiskWriteCategory]diskshare.Class{writeCategory: diskshare.Checkpoint}, s.closed)
	for range maxOperationCount {
		s.encoders <- new(blockEncoder)
	}
	if err := s.findLogs(); err != nil {
		return nil, fmt.Errorf("open retained logs in %s: %w", options.Directory, err)
	}
	s.measureSpace()
	s.goroutines.Go(func() {
		for diskio.Sleep(s.closed, spaceInterval) {
			s.measureSpace()
			s.segments.expireSegments()
			s.ranges.clearIfIdle()
		}
	})
	return s, nil
}

func (s *Store) getPath(id fileID) string { return filepath.Join(s.options.Directory, id.formatName()) }

func (s *Store) createDirectory() error { return s.fileSystem.MkdirAll(s.options.Directory, 0o700) }

func (s *Store) findLogs() error {
	if err := s.createDirectory(); err != nil {
		return err
	}
	names, err := s.fileSystem.List(s.options.Directory)
	if err != nil {
		return err
	}
	ids := map[model.ShardID][]fileID{}
	var maxSegment uint64
	for _, name := range names {
		if id, isValid := parseFileName(name); isValid {
			ids[id.shard], maxSegment = append(ids[id.shard], id), max(maxSegment, id.firstSegment)
		} else if !s.segments.recoverSegment(name) {
			s.removeFile(filepath.Join(s.options.Directory, name))
		}
	}
	s.segments.finishRecovery(maxSegment)
	const maxScanCount = 16
	var scans errgroup.Group
	scans.SetLimit(maxScanCount)
	for shard, found := range ids {
		scans.Go(func() error {
			s.logs.Store(shard, s.recoverLog(found))
			return nil
		})
	}
	return scans.Wait()
}

func (s *Store) removeFile(path string) {
	if err := s.fileSystem.Remove(path); err != nil && !os.IsNotExist(err) {
		s.options.Logger.Warn("cannot delete a file of the retained log", "error", err)
	}
}

func (s *Store) measureSpace() {
	if usage, err := s.fileSystem.GetDiskUsage(s.options.Directory); err == nil { // Otherwise the last sample stays.
		s.maxSizeBytes.Store((int64(usage.AvailBytes) + s.sizeBytes.Load() - reserveBytes) / 2)
	}
}

// countShares returns the number of equal shares of the space: one for each log, and one for the segments of each.
func (s *Store) countShares() int64 { return s.logCount.Load() + s.segments.userCount.Load() }

// getMaxLogBytes divides the space equally once it is used up, so the largest logs shrink first.
func (s *Store) getMaxLogBytes() int64 {
	if maxBytes := s.maxSizeBytes.Load(); s.sizeBytes.Load() > maxBytes {
		return maxBytes / max(s.countShares(), 1)
	}
	return math.MaxInt64
}

// handle implements storage.RetainedLogs.
type handle struct {
	store *Store
	post  func(func())
}

// NewHandle returns a handle for one event loop. post must run its argument on that loop, and be safe to call from any goroutine.
func (s *Store) NewHandle(post func(func())) storage.RetainedLogs { return handle{s, post} }

func (h handle) OpenRetainedLog(shard model.ShardID) storage.RetainedLog {
	found, _ := h.store.logs.LoadAndDelete(shard)
	log, _ := found.(*shardLog)
	log = cmp.Or(log, &shardLog{store: h.store})
	log.shard, log.post = shard, h.post
	return log
}

// Close waits for the operations in progress. It must be called once, after the last call on any handle.
func (s *Store) Close() {
	close(s.closed)
	s.goroutines.Wait()
}

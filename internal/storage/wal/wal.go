package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/wakeup"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

// summaryDelay is the longest time from a write to the next summary, or to an empty batch if the summary is postponed.
const summaryDelay = 500 * time.Millisecond

// Options configures Open.
type Options struct {
	// Directory is created if it does not exist. The caller must exclude other processes from it.
	Directory string
	// MaxBytes is the size that the files stay under if shards obey GetReclaimIndex.
	MaxBytes int64
	// Fatal is called, on any goroutine, with an I/O error that must stop the node.
	Fatal func(error)
	// Quarantine durably moves files out of Directory, after Open has salvaged them. If it is nil, Open fails on damage.
	Quarantine func(damage error, paths ...string) error
	Logger     *slog.Logger
	// Scheduler is shared by all users of the disk. If it is nil, one is created.
	Scheduler *diskio.Scheduler
}

// Stats describes a Log.
type Stats struct {
	diskio.Stats
	// DiskBytes is the size of the segments that recovery needs.
	DiskBytes int64
}

// Log is the shared log of one node. It is safe for concurrent use.
type Log struct {
	writer      *writer
	goroutines  errgroup.Group
	cancelScrub context.CancelFunc
	wake        wakeup.Signal
	pacer       pacer
	logger      *slog.Logger
	losses      map[model.ShardID]storage.LogLoss // immutable

	mutex     sync.Mutex
	pending   submission
	recovered map[model.ShardID]recoveredShard
}

// submission collects the input of one batch.
type submission struct {
	records      []byte
	waiters      []*handle // one element per Sync call
	isLast       bool
	needsSummary bool
}

type recoveredShard struct {
	state   []byte
	entries []raftpb.Entry
}

// Open recovers or creates a log. It discards a torn final write. After any other damage,
// it keeps what it can of each shard, and storage.Log.GetLoss reports the rest.
func Open(options Options) (*Log, error) {
	log, err := openOnDevice(options, &device{write: writeDurably})
	if errors.Is(err, storage.ErrCorrupt) && options.Quarantine != nil {
		if err = salvageDirectory(options, err); err == nil {
			log, err = openOnDevice(options, &device{write: writeDurably})
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open Raft log %s: %w", options.Directory, err)
	}
	return log, nil
}

func openOnDevice(options Options, device *device) (*Log, error) {
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	device.scheduler = cmp.Or(options.Scheduler, diskio.NewScheduler(diskio.Caps{}))
	found, err := recoverDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	allocator := &allocator{
		directory:    options.Directory,
		device:       device,
		maxBytes:     options.MaxBytes,
		segmentLimit: min(max(options.MaxBytes/segmentsPerLimit&^(diskio.BlockBytes-1), minSegmentBytes), MaxSegmentBytes),
		wake:         wakeup.NewSignal(),
		prepared:     make(chan *segment),
	}
	if err := openSegments(found, allocator); err != nil {
		return nil, err
	}
	log := &Log{
		writer:    &writer{device: device, allocator: allocator, catalog: found.catalog, active: found.active},
		wake:      wakeup.NewSignal(),
		pacer:     newPacer(),
		recovered: map[model.ShardID]recoveredShard{},
		losses:    map[model.ShardID]storage.LogLoss{},
		logger:    cmp.Or(options.Logger, slog.Default()),
	}
	for id, shard := range found.catalog.shards {
		log.recovered[id] = recoveredShard{state: append([]byte(nil), shard.state...), entries: found.entries[id]}
		log.losses[id] = shard.loss
	}
	log.writer.locations.shards = map[model.ShardID][]Location{}
	log.writer.publishUsage()
	device.SetRetrying(true)
	log.startGoroutine(options, log.runWriter)
	prepared := found.prepared
	log.startGoroutine(options, func() error { return allocator.run(prepared) })
	ctx, cancel := context.WithCancel(context.Background())
	log.cancelScrub = cancel
	log.startGoroutine(options, func() error { return device.RunScrubs(ctx, device.scheduler, diskshare.Maintenance, log.scrubSegments) })
	return log, nil
}

// openSegments opens the files of found.active, which it creates in a new log, and found.prepared.
func openSegments(found *recovery, allocator *allocator) (err error) {
	if found.active == nil {
		if found.active, err = allocator.prepareSegment(); err != nil {
			return err
		}
		found.catalog.addSegment(found.active.segmentHeader)
		return diskio.SyncPath(filepath.Dir(allocator.directory))
	}
	allocator.firstSequence = found.catalog.segments[0].sequence
	for _, opened := range []*segment{found.active, found.prepared} {
		if opened == nil {
			continue
		}
		allocator.nextSequence = opened.sequence + 1
		if opened.file, err = openSegmentFile(formatPath(allocator.directory, opened.sequence, segmentSuffix)); err != nil {
			return err
		}
	}
	// The last write or rename of a killed process may be visible but not yet durable.
	return errors.Join(found.active.file.Sync(), diskio.SyncPath(allocator.directory))
}

func (l *Log) startGoroutine(options Options, run func() error) {
	l.goroutines.Go(func() error {
		err := run()
		if err != nil && l.writer.device.IsRetrying() {
			options.Fatal(fmt.Errorf("write Raft log %s: %w", options.Directory, err))
		}
		return err
	})
}

// runWriter is the group commit loop.
func (l *Log) runWriter() error {
	defer close(l.writer.allocator.wake)
	var current submission
	isSummaryScheduled := false
	for !current.isLast {
		<-l.wake
		l.mutex.Lock()
		current, l.pending = l.pending, submission{records: resetBuffer(current.records), waiters: current.waiters[:0]}
		l.pacer.clearInterrupt()
		l.mutex.Unlock()
		startTime := time.Now()
		hasSummary := current.needsSummary && l.writer.canWriteSummary()
		if current.needsSummary && !hasSummary {
			time.AfterFunc(summaryDelay, l.requestSummary)
		}
		// Even an empty batch tells damage to the previous one from a torn write.
		if len(current.records) > 0 || current.needsSummary {
			if err := l.writer.writeBatch(current.records, hasSummary); err != nil {
				return err
			}
		}
		for _, waiter := range current.waiters {
			waiter.completeSync()
		}
		if err := errors.Join(l.writer.updateLocations(), l.writer.updateCatalog(current.records)); err != nil {
			return err
		}
		isSummaryScheduled = isSummaryScheduled && !hasSummary
		if len(current.records) == 0 {
			continue
		}
		if !isSummaryScheduled {
			isSummaryScheduled = true
			time.AfterFunc(summaryDelay, l.requestSummary)
		}
		l.pacer.waitForToken(len(current.records))
		time.Sleep(l.writer.device.scheduler.GetSyncInterval() - time.Since(startTime))
	}
	// After a final summary, damage to the last records cannot be mistaken for a torn write.
	return l.writer.writeBatch(nil, true)
}

func (l *Log) requestSummary() {
	l.mutex.Lock()
	l.pending.needsSummary = true
	l.mutex.Unlock()
	l.wake.Notify()
}

// GetStats returns the current statistics.
func (l *Log) GetStats() Stats {
	return Stats{Stats: l.writer.device.GetStats(), DiskBytes: l.writer.allocator.liveBytes.Load()}
}

// Close completes the pending syncs, unless the disk is full, and closes the files.
// It must be called once, after the last call on any handle.
func (l *Log) Close() error {
	l.cancelScrub()
	l.writer.allocator.isAwaited.Store(true)
	l.writer.device.SetRetrying(false)
	l.mutex.Lock()
	l.pending.isLast = true
	l.mutex.Unlock()
	l.wake.Notify()
	err := l.goroutines.Wait()
	return errors.Join(err, l.writer.active.file.Close())
}

package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/edgechase/edgechase/internal/base/wakeup"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

const (
	segmentSuffix = ".wal"
	// freeSuffix marks a file that is being prepared or awaits reuse. Recovery deletes it.
	freeSuffix = ".free"

	minSegmentBytes = 128 << 10
	// MaxSegmentBytes is the largest preallocated size of a segment.
	MaxSegmentBytes = 16 << 20
	// segmentsPerLimit is the least number of segments that fit in Options.MaxBytes.
	segmentsPerLimit = 32
	minFreeFiles     = 4
)

func formatPath(directory string, sequence uint64, suffix string) string {
	return filepath.Join(directory, fmt.Sprintf("%016x%s", sequence, suffix))
}

// allocator prepares the next segment and recycles obsolete ones on its own goroutine,
// so that a sync never waits for a file system metadata update.
type allocator struct {
	directory    string
	device       *device
	segmentLimit int64
	// maxBytes is Options.MaxBytes. Above half of it, shards are asked to truncate.
	maxBytes int64

	// The writer sets these two fields and then signals wake.
	liveBytes      atomic.Int64
	oldestSequence atomic.Uint64 // as recorded by a durable batch
	wake           wakeup.Signal
	// isAwaited reports that the writer has outgrown its segment, and found no prepared one.
	isAwaited atomic.Bool
	// prepared is unbuffered, so at most one segment exists ahead of the writer's.
	prepared chan *segment

	firstSequence uint64 // of the oldest segment file
	nextSequence  uint64
	freePaths     []string // files of segmentLimit bytes
}

// run serves the writer until it closes a.wake. next is an already prepared segment, or nil.
func (a *allocator) run(next *segment) (err error) {
	for {
		if err := a.releaseSegments(); err != nil {
			return err
		}
		if next == nil {
			if next, err = a.prepareSegment(); err != nil {
				return err
			}
		}
		select {
		case a.prepared <- next:
			next = nil
			a.isAwaited.Store(false)
		case _, isOpen := <-a.wake:
			if !isOpen {
				return next.file.Close()
			}
		}
	}
}

// releaseSegments recycles or deletes obsolete segments, oldest first. It never recycles one that Log.LinkSegment has kept.
func (a *allocator) releaseSegments() error {
	for ; a.firstSequence < a.oldestSequence.Load(); a.firstSequence++ {
		path := formatPath(a.directory, a.firstSequence, segmentSuffix)
		var status syscall.Stat_t
		err := syscall.Stat(path, &status)
		if err == nil && status.Nlink == 1 && status.Size == a.segmentLimit && len(a.freePaths) < a.getMaxFreeFiles() {
			freePath := formatPath(a.directory, a.firstSequence, freeSuffix)
			a.freePaths = append(a.freePaths, freePath)
			err = a.renameDurably(path, freePath)
		} else {
			err = a.removeDurably(path)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // The scrub releases a missing segment like a damaged one.
			return err
		}
	}
	for ; len(a.freePaths) > a.getMaxFreeFiles(); a.freePaths = a.freePaths[1:] {
		if err := os.Remove(a.freePaths[0]); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// getMaxFreeFiles follows the live size, because checkpoints release segments in bursts, and a new file is written twice.
func (a *allocator) getMaxFreeFiles() int {
	liveBytes := a.liveBytes.Load()
	return max(int(min(liveBytes, a.getNormalBytes()-liveBytes)/a.segmentLimit), minFreeFiles)
}

// getNormalBytes leaves an eighth of the limit for growth until shards have truncated. The last eighth is for free files.
func (a *allocator) getNormalBytes() int64 { return a.maxBytes / 8 * 5 }

// prepareSegment returns an empty segment. A new file is about as large as the live
// log, so an idle log stays small and a busy one soon has segments of the full size.
func (a *allocator) prepareSegment() (*segment, error) {
	size := min(max(int64(diskio.RoundUpToBlock(int(a.liveBytes.Load()))), minSegmentBytes), a.segmentLimit)
	path := formatPath(a.directory, a.nextSequence, freeSuffix)
	if len(a.freePaths) > 0 {
		size = a.segmentLimit
		path = a.freePaths[0]
		a.freePaths = a.freePaths[1:]
	}
	next := &segment{segmentHeader: segmentHeader{sequence: a.nextSequence, salt: rand.Uint64(), size: size}}
	a.nextSequence++
	err := a.device.RetryWhileFull(func() (err error) {
		next.file, err = openSegmentFile(path)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := a.initializeFile(next); errors.Is(err, fs.ErrNotExist) { // The spare was deleted while it was open.
		a.nextSequence--
		if err := next.file.Close(); err != nil {
			return nil, err
		}
		return a.prepareSegment()
	} else if err != nil {
		return nil, errors.Join(err, next.file.Close())
	}
	return next, nil
}

// initializeFile gives the file its segment name only once its blocks and header are durable.
func (a *allocator) initializeFile(next *segment) error {
	info, err := next.file.Stat()
	if err != nil {
		return err
	}
	if info.Size() < next.size { // The file is new, or a spare was deleted or truncated.
		if err := a.fillWithZeros(next); err != nil {
			return err
		}
	}
	next.reserveTail(segmentHeaderBytes)
	if err := next.writeTail(a.device, next.appendTo(next.tail)); err != nil {
		return err
	}
	return a.renameDurably(next.file.Name(), formatPath(a.directory, next.sequence, segmentSuffix))
}

func (a *allocator) renameDurably(oldPath, newPath string) error {
	if err := a.device.RetryWhileFull(func() error { return os.Rename(oldPath, newPath) }); err != nil {
		return err
	}
	return diskio.SyncPath(a.directory)
}

func (a *allocator) removeDurably(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return diskio.SyncPath(a.directory)
}

// fillWithZeros saves later syncs a file system journal commit, which fallocate would not. It uses only spare capacity:
// once the writer needs the segment, the rest stays sparse, so a log that saturates the disk is not written twice.
func (a *allocator) fillWithZeros(next *segment) error {
	zeros, scheduler := diskio.AllocateBlocks(minSegmentBytes), a.device.scheduler
	for offset := int64(0); offset < next.size; {
		if a.isAwaited.Load() {
			return errors.Join(a.device.RetryWhileFull(func() error { return next.file.Truncate(next.size) }), next.file.Sync())
		}
		piece := zeros[:min(int(next.size-offset), len(zeros), scheduler.GetPieceBytes(diskshare.Maintenance))]
		if err := a.device.RetryWhileFull(func() error {
			return scheduler.RunPiece(nil, diskshare.Maintenance, func() (int, error) { return len(piece), a.device.write(next.file, piece, offset) })
		}); err != nil {
			return err
		}
		offset += int64(len(piece))
	}
	return nil
}

package retainedlog

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/wal"
)

const (
	segmentNameFormat = "%016x.segment"
	// minLimitBytes is the least space for the retained logs of a node with which they use segments.
	minLimitBytes = 8 * wal.MaxSegmentBytes
)

// segmentPool keeps segments of the Raft log, as hard links, for the references of all shards. It drops the oldest first.
// A segment's number is positive, and ascends with its sequence and across restarts. It is safe for concurrent use.
type segmentPool struct {
	store *Store
	// raftLog is nil until UseRaftLog.
	raftLog *wal.Log
	// numberOffset is a segment's number less its sequence, in this process.
	numberOffset uint64

	// The segments below firstNumber have expired, and so have the files that may refer to them.
	firstNumber atomic.Uint64
	// userCount is the number of logs that have references, or are appending some.
	userCount atomic.Int64
	// totalBytes is the last argument of ComputeShare.
	totalBytes              atomic.Int64
	sizeBytes, segmentCount atomic.Int64
	hasLinkFailed           atomic.Bool

	mutex sync.Mutex
	sizes map[uint64]int64 // by number
}

// UseRaftLog lets the logs refer to the segments of raftLog. It must precede NewHandle.
func (s *Store) UseRaftLog(raftLog *wal.Log) { s.segments.raftLog = raftLog }

func (p *segmentPool) getPath(number uint64) string {
	return filepath.Join(p.store.options.Directory, fmt.Sprintf(segmentNameFormat, number))
}

// recoverSegment reports whether name is that of a segment.
func (p *segmentPool) recoverSegment(name string) bool {
	var number uint64
	if _, err := fmt.Sscanf(name, segmentNameFormat, &number); err != nil || filepath.Base(p.getPath(number)) != name {
		return false
	}
	return p.measureSegment(number) == nil
}

// finishRecovery must follow the recovery of all segments. maxUsedNumber is the highest in the name of a log's file.
func (p *segmentPool) finishRecovery(maxUsedNumber uint64) {
	numbers := slices.Sorted(maps.Keys(p.sizes))
	p.numberOffset = slices.Max(append(numbers, maxUsedNumber)) + 1
	p.firstNumber.Store(slices.Min(append(numbers, p.numberOffset)))
	p.totalBytes.Store(math.MaxInt64)
}

func (p *segmentPool) getLimitBytes() int64 {
	return min(p.totalBytes.Load(), p.store.maxSizeBytes.Load())
}

// computeMinBytes returns the space that no log can take from the pool: an equal share for each of its users.
func (p *segmentPool) computeMinBytes() int64 {
	userCount := p.userCount.Load()
	return p.getLimitBytes() / max(p.store.countShares(), userCount, 1) * userCount
}

func (p *segmentPool) isUsable() bool {
	return p.raftLog != nil && !p.hasLinkFailed.Load() && p.getLimitBytes() >= minLimitBytes
}

func (p *segmentPool) measureSegment(number uint64) error {
	info, err := p.store.fileSystem.Stat(p.getPath(number))
	if err == nil {
		p.addBytes(info.Size() - p.sizes[number])
		p.sizes[number] = info.Size()
		p.segmentCount.Store(int64(len(p.sizes)))
	}
	return err
}

func (p *segmentPool) addBytes(byteCount int64) {
	p.sizeBytes.Add(byteCount)
	p.store.sizeBytes.Add(byteCount)
}

// keepSegment reports whether the pool durably has the segment with sequence.
func (p *segmentPool) keepSegment(sequence uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	number := sequence + p.numberOffset
	if number < p.firstNumber.Load() {
		return false
	}
	if _, isLinked := p.sizes[number]; !isLinked {
		err := p.raftLog.LinkSegment(sequence, p.getPath(number))
		if err == nil {
			err = diskio.SyncPath(p.store.options.Directory)
		}
		if err != nil {
			if !errors.Is(err, fs.ErrNotExist) && !p.hasLinkFailed.Swap(true) {
				p.store.options.Logger.Warn("cannot link a segment of the Raft log; the change feed writes its entries a second time", "error", err)
			}
			p.store.removeFile(p.getPath(number))
			return false
		}
	}
	return p.measureSegment(number) == nil // The Raft log may have extended it.
}

// expireSegments shrinks the pool to the space that the logs leave, or to computeMinBytes.
// It deletes a segment only in the next call, when the logs have dropped their references to it.
func (p *segmentPool) expireSegments() {
	for _, number := range p.advanceFirstNumber() {
		p.store.removeFile(p.getPath(number))
	}
}

// advanceFirstNumber returns the segments that had expired before the call, and forgets them.
func (p *segmentPool) advanceFirstNumber() (obsolete []uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	numbers := slices.Sorted(maps.Keys(p.sizes))
	obsoleteCount, _ := slices.BinarySearch(numbers, p.firstNumber.Load())
	for _, number := range numbers[:obsoleteCount] {
		p.addBytes(-p.sizes[number])
		delete(p.sizes, number)
	}
	p.segmentCount.Store(int64(len(p.sizes)))
	excessBytes := p.sizeBytes.Load()
	if p.userCount.Load() > 0 {
		excessBytes = min(excessBytes-p.computeMinBytes(), p.store.sizeBytes.Load()-p.getLimitBytes())
	}
	for _, number := range numbers[obsoleteCount:] {
		if excessBytes > 0 {
			p.firstNumber.Store(number + 1)
		}
		excessBytes -= p.sizes[number]
	}
	return numbers[:obsoleteCount]
}

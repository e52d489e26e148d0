package retainedlog

import (
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/wal"
)

// minSpanCount is the number of later segments that a file may always refer to. Each new file costs a sync of the directory.
const minSpanCount = 2

// reference replaces the data of an entry with a range of a segment that has it.
type reference struct {
	entryIndex uint64
	segmentRange
	// checksum is that of the data as the replica has applied it.
	checksum uint32
}

type segmentRange struct {
	segment        uint64
	offset, length int64
}

func (r *reference) Code(c *codec.Codec) {
	codec.Int(c, &r.entryIndex)
	codec.Int(c, &r.segment)
	codec.Int(c, &r.offset)
	codec.Int(c, &r.length)
	codec.Int(c, &r.checksum)
}

func (l *shardLog) AllowReferences(isAllowed bool) {
	pool := &l.store.segments
	l.allowsReferences = isAllowed && pool.isUsable()
	// Tracking continues through an interruption, whose entries may be appended after it.
	if isTracked := l.allowsReferences || l.isTracked && l.isPoolUser; isTracked != l.isTracked {
		l.isTracked = isTracked
		pool.raftLog.TrackEntries(l.shard, isTracked)
	}
}

// planReferences returns the locations that an append of entries may use, and its fileID.firstSegment.
// That is lastFirstSegment, of the newest file, if the append can continue that file.
func (l *shardLog) planReferences(entries storage.LogRange, lastFirstSegment uint64) (_ []wal.Location, firstSegment uint64) {
	if !l.allowsReferences {
		return nil, 0
	}
	pool := &l.store.segments
	locations, newestSequence := pool.raftLog.TakeLocations(l.shard, entries)
	firstNumber := pool.firstNumber.Load()
	// An entry that has waited in memory is copied: the later entries of the file would expire with its segment.
	maxAgeCount := uint64(max(pool.getLimitBytes()/(filesPerLog*wal.MaxSegmentBytes), minSpanCount))
	locations = slices.DeleteFunc(locations, func(location wal.Location) bool {
		return location.Sequence+pool.numberOffset < firstNumber || location.Sequence+maxAgeCount < newestSequence
	})
	if len(locations) > 0 {
		firstSegment = locations[0].Sequence + pool.numberOffset
	}
	// A file expires with its first segment, so it spans only a small part of the pool.
	spanCount := uint64(max(pool.segmentCount.Load()/filesPerLog, minSpanCount))
	isRecent := lastFirstSegment >= max(firstNumber, pool.numberOffset) && newestSequence+pool.numberOffset <= lastFirstSegment+spanCount
	if isRecent && (firstSegment == 0 || firstSegment >= lastFirstSegment) {
		return locations, lastFirstSegment
	}
	return locations, firstSegment
}

// setPoolUser counts l in segmentPool.userCount, or not.
func (l *shardLog) setPoolUser(isUser bool) {
	switch {
	case isUser && !l.isPoolUser:
		l.store.segments.userCount.Add(1)
	case !isUser && l.isPoolUser:
		l.store.segments.userCount.Add(-1)
	}
	l.isPoolUser = isUser
}

// countExpiredFiles returns the number of leading files that end with one whose segments may be gone.
func (l *shardLog) countExpiredFiles() (count int) {
	firstNumber := l.store.segments.firstNumber.Load()
	for index, file := range l.files {
		if file.firstSegment != 0 && file.firstSegment < firstNumber {
			count = index + 1
		}
	}
	return count
}

// makeReferences omits the locations whose segment cannot be kept.
func (p *segmentPool) makeReferences(entries storage.LogRange, locations []wal.Location) (references []reference) {
	isKept := false
	for index, location := range locations {
		if index == 0 || location.Sequence != locations[index-1].Sequence {
			isKept = p.keepSegment(location.Sequence)
		}
		if isKept {
			checksum := crc32.Checksum(entries.SelectAfter(location.Index - 1).Entries[0].Data, checksumTable)
			references = append(references, reference{location.Index, segmentRange{location.Sequence + p.numberOffset, location.Offset, location.Length}, checksum})
		}
	}
	return references
}

// resolveReferences sets the data of those of entries that have a reference.
func (s *Store) resolveReferences(shard model.ShardID, entries storage.LogRange, references []reference) (err error) {
	var finder wal.EntryFinder
	for _, next := range references {
		if next.entryIndex <= entries.Base.Index || next.entryIndex > entries.GetLastIndex() {
			continue
		}
		path, entry := s.segments.getPath(next.segment), &entries.SelectAfter(next.entryIndex - 1).Entries[0]
		content := s.ranges.findContent(next.segmentRange)
		isCached := content != nil
		if !isCached {
			content = make([]byte, next.length)
			err = s.readFile(path, func(file vfs.File) error { return s.readPieces(file, content, next.offset) })
		}
		if err == nil {
			entry.Data, err = finder.FindData(content, shard, entries.GetPosition(next.entryIndex))
		}
		if err == nil && crc32.Checksum(entry.Data, checksumTable) != next.checksum {
			err = errChecksum
		}
		if err != nil {
			return fmt.Errorf("%s at offset %d: %w", path, next.offset, err)
		}
		if !isCached && len(entry.Data) < wal.MaxFrameContentBytes {
			s.ranges.addContent(next.segmentRange, content)
		}
	}
	return nil
}

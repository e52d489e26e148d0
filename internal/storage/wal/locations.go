package wal

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// journal/feed-references.md has the measurements behind these bounds.
const (
	// MaxFrameContentBytes bounds a frame of several records while a shard is tracked, and so the read of one entry.
	MaxFrameContentBytes = 32 << 10
	// An entry gets a Location from minLocatedBytes on. A smaller one is cheaper to copy than to read with its whole frame.
	minLocatedBytes = 8 << 10
	// minLocatedBytesAtBottleneck applies while the disk is the bottleneck, because a copy then slows commits.
	minLocatedBytesAtBottleneck = 512
	// shareWindowBytes is the amount of records over which locationIndex averages.
	shareWindowBytes = 4 << 20
)

// Location is the range of a segment that has an entry, among other records.
type Location struct {
	storage.LogPosition
	Sequence       uint64
	Offset, Length int64
}

// locationIndex has the Locations of the durable entries of the tracked shards, until they are taken or truncated.
type locationIndex struct {
	mutex  sync.Mutex
	shards map[model.ShardID][]Location // in ascending order
	// newestSequence is that of the last batch.
	newestSequence uint64
	// A segment is kept as a whole, so entries get Locations only while eligibleBytes is at least half of totalBytes.
	eligibleBytes, totalBytes int
}

// TrackEntries starts or stops the recording of Locations for the later entries of shard.
func (l *Log) TrackEntries(shard model.ShardID, isTracked bool) {
	index := &l.writer.locations
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if delete(index.shards, shard); isTracked {
		index.shards[shard] = nil
	}
}

// TakeLocations returns the Locations of those of entries that have one, and the sequence of the newest segment.
// It forgets all Locations of shard through the last of entries.
func (l *Log) TakeLocations(shard model.ShardID, entries storage.LogRange) (taken []Location, newestSequence uint64) {
	index := &l.writer.locations
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if locations := index.shards[shard]; len(locations) > 0 {
		count := countLocationsBelow(locations, entries.GetLastIndex()+1)
		for _, location := range locations[countLocationsBelow(locations, entries.Base.Index+1):count] {
			if entries.GetPosition(location.Index) == location.LogPosition {
				taken = append(taken, location)
			}
		}
		index.shards[shard] = locations[count:]
	}
	return taken, index.newestSequence
}

// LinkSegment creates path as a hard link to a segment that has a live entry. The log never reuses a linked file.
func (l *Log) LinkSegment(sequence uint64, path string) error {
	return os.Link(formatPath(l.writer.allocator.directory, sequence, segmentSuffix), path)
}

func countLocationsBelow(locations []Location, entryIndex uint64) int {
	count, _ := slices.BinarySearchFunc(locations, entryIndex, func(location Location, target uint64) int { return cmp.Compare(location.Index, target) })
	return count
}

func (x *locationIndex) isTracking() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return len(x.shards) > 0
}

// addFrames accounts for frames, which are durable from offset on in the segment with sequence.
func (x *locationIndex) addFrames(parser *recordParser, frames []frame, sequence uint64, offset int64, minEntryBytes int) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.newestSequence = sequence
	for _, added := range frames {
		err := parser.visitRecords(added.content, func(next *record) error {
			x.applyRecord(next, Location{storage.LogPosition{Term: next.Term, Index: next.Index}, sequence, offset, int64(added.storedBytes)}, minEntryBytes)
			return nil
		})
		if err != nil {
			return err
		}
		offset += int64(added.storedBytes)
		if x.totalBytes += len(added.content); x.totalBytes > shareWindowBytes {
			x.eligibleBytes, x.totalBytes = x.eligibleBytes/2, x.totalBytes/2
		}
	}
	return nil
}

func (x *locationIndex) applyRecord(applied *record, location Location, minEntryBytes int) {
	locations, isTracked := x.shards[applied.shard]
	switch {
	case !isTracked:
		return
	case applied.kind == kindReset:
		locations = nil
	case applied.kind == kindTruncate:
		locations = locations[countLocationsBelow(locations, applied.Index+1):]
	case applied.kind == kindEntry:
		locations = locations[:countLocationsBelow(locations, applied.Index)]
		if len(applied.Data) < minEntryBytes {
			break
		}
		if x.eligibleBytes += len(applied.Data); 2*x.eligibleBytes >= x.totalBytes {
			locations = append(locations, location)
		}
	}
	x.shards[applied.shard] = locations
}

// EntryFinder extracts entries from the content of Locations. It keeps its buffers between calls. The zero value is ready.
type EntryFinder struct{ parser recordParser }

// FindData returns a copy of the data of an entry. It verifies no checksum.
func (f *EntryFinder) FindData(content []byte, shard model.ShardID, position storage.LogPosition) (data []byte, _ error) {
	err := f.parser.visitRecords(content, func(next *record) error {
		if next.kind == kindEntry && next.shard == shard && next.Index == position.Index && next.Term == position.Term {
			data = slices.Clone(next.Data)
		}
		return nil
	})
	if err == nil && data == nil {
		err = fmt.Errorf("entry %d of term %d is missing", position.Index, position.Term)
	}
	return data, err
}

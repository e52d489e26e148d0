package wal

import (
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// recovery replays the segment files of a directory.
type recovery struct {
	catalog *catalog
	entries map[model.ShardID][]raftpb.Entry
	// active is the segment to append to, and prepared is an empty one after it. Both may be nil.
	active, prepared *segment
	// oldestSequence is that of the last batch.
	oldestSequence uint64
}

func recoverDirectory(directory string) (*recovery, error) {
	files, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var segmentPaths []string
	for _, file := range files {
		path := filepath.Join(directory, file.Name())
		switch filepath.Ext(path) {
		case freeSuffix:
			if err := os.Remove(path); err != nil {
				return nil, err
			}
		case segmentSuffix:
			segmentPaths = append(segmentPaths, path)
		}
	}
	r, truncated := newRecovery(), readTruncations(segmentPaths)
	if err := visitSegments(segmentPaths, truncated, r.replaySegment); err != nil {
		return nil, err
	}
	if r.active != nil && r.active.sequence < truncated.sequence { // entries without their data would remain
		return nil, newCorruptionError("the first batch of segment %016x differs between two reads", truncated.sequence)
	}
	if r.active != nil && r.catalog.segments[0].sequence > r.oldestSequence {
		return nil, newCorruptionError("segment %016x is missing", r.catalog.segments[0].sequence-1)
	}
	return r, nil
}

func newRecovery() *recovery {
	return &recovery{
		catalog: &catalog{shards: map[model.ShardID]*shardCatalog{}},
		entries: map[model.ShardID][]raftpb.Entry{},
	}
}

func (r *recovery) replaySegment(path string, decoded *decodedSegment) error {
	if err := r.replayBatches(decoded); err != nil {
		return err
	}
	switch current := &decoded.segment; {
	case current.length > segmentHeaderBytes:
		r.active, r.oldestSequence = current, decoded.oldestSequence
		r.catalog.setNewestLength(current.length)
	case r.active == nil:
		r.active = current
		r.catalog.addSegment(current.segmentHeader)
	case current.sequence == r.active.sequence+1:
		r.prepared = current
	case r.prepared != nil:
		// The allocator prepared this segment before the first write to its predecessor completed.
		return os.Remove(path)
	default:
		return newCorruptionError("segment %016x is missing", current.sequence-1)
	}
	return nil
}

func (r *recovery) replayBatches(decoded *decodedSegment) error {
	current := &decoded.segment
	chunk, isOpen := <-decoded.chunks
	if isOpen {
		if r.active != nil && r.active.sequence+1 != current.sequence {
			return newCorruptionError("segment %016x is missing or empty", current.sequence-1)
		}
		r.catalog.addSegment(current.segmentHeader)
	}
	for ; isOpen; chunk, isOpen = <-decoded.chunks {
		for index := range chunk {
			if err := r.replayRecord(&chunk[index]); err != nil {
				return err
			}
		}
	}
	return decoded.err
}

func (r *recovery) replayRecord(replayed *record) error {
	r.catalog.applyRecord(replayed)
	entries := r.entries[replayed.shard]
	switch replayed.kind {
	case kindEntry:
		entries = entries[:storage.CountEntriesBelow(entries, replayed.Index)]
		if count := len(entries); count > 0 && entries[count-1].Index+1 != replayed.Index {
			return newCorruptionError("shard %d: entry %d follows entry %d",
				replayed.shard, replayed.Index, entries[count-1].Index)
		}
		if len(entries) == cap(entries) {
			entries = slices.Grow(entries, len(entries)) // append would grow by only a quarter.
		}
		r.entries[replayed.shard] = append(entries, replayed.Entry)
	case kindTruncate:
		count := storage.CountEntriesBelow(entries, replayed.Index+1)
		clear(entries[:count]) // The array outlives recovery, and would keep their pages alive.
		r.entries[replayed.shard] = entries[count:]
	case kindReset:
		delete(r.entries, replayed.shard)
	case kindLink:
		if r.active != nil && uint64(r.active.length) != replayed.Index {
			return newCorruptionError("the previous segment has %d valid bytes, expected %d", r.active.length, replayed.Index)
		}
	case kindState, kindLast, kindLoss, kindCompressed:
	}
	return nil
}

package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// recovery replays the segment files of a directory.
type recovery struct {
	catalog *catalog
	entries map[model.ShardID][]raftpb.Entry
	// active is the segment to append to, and prepared is an empty one after it. Both may be nil.
	active, prepared *segment
	// oldestSequence is that of the last batch.
	oldestSequence uint64

	// content is the file being replayed, and page receives copies of entry data.
	content bytes.Buffer
	page    []byte
}

func recoverDirectory(directory string) (*recovery, error) {
	files, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	r := newRecovery()
	for _, file := range files {
		path := filepath.Join(directory, file.Name())
		switch filepath.Ext(path) {
		case freeSuffix:
			err = os.Remove(path)
		case segmentSuffix:
			err = r.replayFile(path)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file.Name(), err)
		}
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

// readFile returns content that is valid until the next call.
func (r *recovery) readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	r.content.Reset()
	info, err := file.Stat()
	if err == nil {
		r.content.Grow(int(info.Size()) + bytes.MinRead) // ReadFrom would allocate four times as much by doubling.
		_, err = r.content.ReadFrom(file)
	}
	return r.content.Bytes(), errors.Join(err, file.Close())
}

// copyData shares one allocation among many entries.
func (r *recovery) copyData(data []byte) []byte {
	const pageBytes = 32 << 10
	if len(data) == 0 {
		return nil
	}
	if len(data) > len(r.page) {
		r.page = make([]byte, max(len(data), pageBytes))
	}
	copied := r.page[:len(data):len(data)]
	r.page = r.page[copy(copied, data):]
	return copied
}

func (r *recovery) replayFile(path string) error {
	data, err := r.readFile(path)
	if diskio.IsUnreadable(err) {
		return newCorruptionError("%v", err)
	} else if err != nil {
		return err
	}
	header, err := parseSegmentHeader(data)
	switch {
	case err != nil:
		return err
	case path != formatPath(filepath.Dir(path), header.sequence, segmentSuffix):
		return newCorruptionError("header has sequence %016x", header.sequence)
	case int64(len(data)) < header.size:
		return newCorruptionError("file has %d bytes, expected at least %d", len(data), header.size)
	}
	header.size = int64(len(data))
	current := &segment{segmentHeader: header}
	if err := r.replaySegment(current, data); err != nil {
		return err
	}
	switch {
	case current.length > segmentHeaderBytes:
		r.active = current
		r.catalog.setNewestLength(current.length)
	case r.active == nil:
		r.active = current
		r.catalog.addSegment(header)
	case header.sequence == r.active.sequence+1:
		r.prepared = current
	case r.prepared != nil:
		// The allocator prepared this segment before the first write to its predecessor completed.
		return os.Remove(path)
	default:
		return newCorruptionError("segment %016x is missing", header.sequence-1)
	}
	return nil
}

// replaySegment replays the valid batches of data, and sets the length and tail of current.
func (r *recovery) replaySegment(current *segment, data []byte) error {
	offset := segmentHeaderBytes
	for {
		next, isValid := parseBatch(data[offset:], current.salt)
		if !isValid {
			break
		}
		if offset == segmentHeaderBytes {
			if r.active != nil && r.active.sequence+1 != current.sequence {
				return newCorruptionError("segment %016x is missing or empty", current.sequence-1)
			}
			r.catalog.addSegment(current.segmentHeader)
		}
		r.oldestSequence = next.oldestSequence
		if err := visitRecords(next.records, new(record), r.replayRecord); err != nil {
			return fmt.Errorf("batch at offset %d: %w", offset, err)
		}
		offset += batchHeaderBytes + len(next.records)
	}
	// A write starts only after the previous one is durable, so no batch follows a torn one.
	if bytes.Contains(data[min(offset+1, len(data)):], binary.LittleEndian.AppendUint64(nil, current.salt)) {
		return newCorruptionError("the batch at offset %d is invalid and is not the last", offset)
	}
	current.length = int64(offset)
	current.reserveTail(diskio.BlockBytes)
	current.tail = append(current.tail, data[offset-offset%diskio.BlockBytes:offset]...)
	return nil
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
		entry := replayed.Entry
		entry.Data = r.copyData(entry.Data)
		if len(entries) == cap(entries) {
			entries = slices.Grow(entries, len(entries)) // append would grow by only a quarter.
		}
		r.entries[replayed.shard] = append(entries, entry)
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

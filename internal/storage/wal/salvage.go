package wal

import (
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// salvage replays a damaged log, and finds out what each shard has lost.
type salvage struct {
	shards map[model.ShardID]*salvagedShard
	// isGapOpen means that no summary has followed the last gap, so the gap may concern a shard that is not yet known.
	isGapOpen bool
}

// salvageDirectory writes the usable part of a damaged log to a new segment, and then quarantines the
// others. That segment resets every shard, so a salvage that is repeated after a crash gives the same result.
func salvageDirectory(options Options, damage error) error {
	segments, err := readDamagedDirectory(options.Directory)
	if err != nil || len(segments) == 0 {
		return err
	}
	replayed := salvage{shards: map[model.ShardID]*salvagedShard{}}
	if err := replayed.replaySegments(segments); err != nil {
		return err
	}
	header := segmentHeader{sequence: segments[len(segments)-1].sequence + 1, salt: rand.Uint64(), size: minSegmentBytes}
	if err := renameio.WriteFile(formatPath(options.Directory, header.sequence, segmentSuffix),
		replayed.encodeSegment(header), 0o600, renameio.WithTempDir(options.Directory)); err != nil {
		return err
	}
	if err := diskio.SyncPath(options.Directory); err != nil {
		return err
	}
	var paths []string
	for _, damaged := range segments {
		paths = append(paths, formatPath(options.Directory, damaged.sequence, segmentSuffix))
	}
	return options.Quarantine(damage, paths...)
}

func readDamagedDirectory(directory string) (segments []readableSegment, _ error) {
	files, err := os.ReadDir(directory)
	var sequences []uint64
	for _, file := range files {
		digits, isSegment := strings.CutSuffix(file.Name(), segmentSuffix)
		if sequence, err := strconv.ParseUint(digits, 16, 64); isSegment && err == nil {
			sequences = append(sequences, sequence)
		}
	}
	segments = make([]readableSegment, len(sequences))
	for index := 0; index < len(sequences) && err == nil; index++ {
		segments[index], err = readDamagedSegment(directory, sequences[index], index == len(sequences)-1)
	}
	return segments, err
}

func (s *salvage) replaySegments(segments []readableSegment) error {
	used := slices.DeleteFunc(slices.Clone(segments), func(found readableSegment) bool { return len(found.batches) == 0 })
	if len(used) == 0 {
		return nil
	}
	last := &used[len(used)-1]
	if used[0].sequence > last.batches[len(last.batches)-1].oldestSequence {
		s.markGap()
	}
	for index := range used {
		if index > 0 && !used[index].continues(&used[index-1]) {
			s.markGap()
		}
		for _, next := range used[index].batches {
			if err := s.replayBatch(next); err != nil {
				return err
			}
		}
	}
	if isEndLost(segments, last.sequence) {
		s.markGap()
	}
	return nil
}

// isEndLost reports whether durable batches may have followed the last valid one, which is in segment lastSequence.
func isEndLost(segments []readableSegment, lastSequence uint64) bool {
	expectedSequence := lastSequence
	for _, found := range segments {
		if found.sequence < lastSequence {
			continue
		}
		if found.isEndDamaged || found.sequence != expectedSequence {
			return true
		}
		expectedSequence++
	}
	return false
}

func (s *salvage) markGap() {
	s.isGapOpen = true
	for _, shard := range s.shards {
		shard.isUnverified = true
	}
}

func (s *salvage) replayBatch(replayed locatedBatch) error {
	if replayed.followsGap {
		s.markGap()
	}
	hasSummary := false
	err := new(recordParser).visitRecords(replayed.records, func(next *record) error {
		if next.kind == kindLink {
			return nil
		}
		if s.shards[next.shard] == nil {
			s.shards[next.shard] = &salvagedShard{isUnverified: s.isGapOpen}
		}
		s.shards[next.shard].applyRecord(next)
		hasSummary = hasSummary || next.kind == kindLast
		return nil
	})
	s.isGapOpen = s.isGapOpen && !hasSummary
	return err
}

func (s *salvage) encodeSegment(header segmentHeader) []byte {
	data := header.appendTo(nil)
	for id, shard := range s.shards {
		data = batch{oldestSequence: header.sequence, records: shard.appendRecords(nil, id)}.appendTo(data, header.salt)
	}
	// Even a log without shards needs a batch which says that no older segment is missing.
	data = batch{oldestSequence: header.sequence}.appendTo(data, header.salt)
	return append(data, make([]byte, max(diskio.RoundUpToBlock(len(data)), int(header.size))-len(data))...)
}

package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"

	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// readableSegment is what can be read of a segment file that may be damaged anywhere.
type readableSegment struct {
	sequence uint64
	batches  []locatedBatch
	// endOffset is the end of the last valid batch.
	endOffset int
	// isEndDamaged means that durable batches may follow endOffset.
	isEndDamaged bool
}

type locatedBatch struct {
	batch
	followsGap bool
}

// readBlocks fills data, except for the blocks that cannot be read, whose offsets it returns.
func readBlocks(file io.ReaderAt, data []byte) (isUnreadable map[int]bool) {
	isUnreadable = map[int]bool{}
	for offset := 0; offset < len(data); offset += diskio.BlockBytes {
		if _, err := file.ReadAt(data[offset:min(offset+diskio.BlockBytes, len(data))], int64(offset)); err != nil {
			isUnreadable[offset] = true
		}
	}
	return isUnreadable
}

// readDamagedSegment takes a newest file without a valid batch for the empty one that the allocator has prepared.
func readDamagedSegment(directory string, sequence uint64, isNewest bool) (readableSegment, error) {
	found := readableSegment{sequence: sequence, isEndDamaged: !isNewest}
	path := formatPath(directory, sequence, segmentSuffix)
	info, statError := os.Stat(path)
	file, err := os.Open(path)
	if err = errors.Join(statError, err); diskio.IsUnreadable(err) {
		return found, nil
	} else if err != nil {
		return found, err
	}
	data := make([]byte, max(info.Size(), diskio.BlockBytes))
	found.parseContent(data, readBlocks(file, data))
	found.isEndDamaged = found.isEndDamaged && (!isNewest || len(found.batches) > 0)
	return found, file.Close()
}

func (s *readableSegment) parseContent(data []byte, isUnreadable map[int]bool) {
	header, headerError := parseSegmentHeader(data)
	if headerError != nil {
		header.salt = binary.LittleEndian.Uint64(data[segmentHeaderBytes:]) // Each batch repeats it.
	}
	s.endOffset = segmentHeaderBytes
	hasInvalidBatch := header.salt != 0 && s.collectBatches(data, header.salt)
	s.isEndDamaged = hasInvalidBatch || int64(len(data)) < header.size || headerError != nil && len(s.batches) == 0 ||
		isUnreadable[s.endOffset&^(diskio.BlockBytes-1)] || isUnreadable[diskio.RoundUpToBlock(s.endOffset)]
}

// collectBatches finds batches by their salt. It reports whether more than a torn write follows the last valid one.
func (s *readableSegment) collectBatches(data []byte, salt uint64) (hasInvalidBatch bool) {
	encodedSalt := binary.LittleEndian.AppendUint64(nil, salt)
	for offset := s.endOffset; ; {
		distance := bytes.Index(data[offset:], encodedSalt)
		if distance < 0 {
			return hasInvalidBatch
		}
		offset += distance
		next, isValid := parseBatch(data[offset:], salt)
		hasInvalidBatch = !isValid && offset > s.endOffset
		if !isValid {
			offset++
			continue
		}
		s.batches = append(s.batches, locatedBatch{batch: next, followsGap: offset > s.endOffset})
		offset += batchHeaderBytes + len(next.records)
		s.endOffset = offset
	}
}

// continues reports whether no batch lies between the valid ones of previous and those of s.
func (s *readableSegment) continues(previous *readableSegment) bool {
	var link record
	_, err := link.parse(s.batches[0].records)
	return err == nil && link.kind == kindLink && s.sequence == previous.sequence+1 && link.Index == uint64(previous.endOffset)
}

package wal

import (
	"io"
	"os"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// truncations has the truncate records of the summary that starts one segment. Replaying that summary removes those
// entries of all earlier segments, often over half of the log, so a recovery need not keep their data until then.
type truncations struct {
	sequence uint64
	indexes  map[model.ShardID]uint64
}

// isObsolete reports whether candidate, which is in the segment with sequence, is an entry that the summary removes.
func (t *truncations) isObsolete(sequence uint64, candidate *record) bool {
	return candidate.kind == kindEntry && sequence < t.sequence && candidate.Index <= t.indexes[candidate.shard]
}

// readTruncations uses the last of paths that starts with a valid batch. It leaves all errors to the replay.
func readTruncations(paths []string) truncations {
	found := truncations{indexes: map[model.ShardID]uint64{}}
	for _, path := range slices.Backward(paths) {
		if header, first, isValid := readFirstBatch(path); isValid {
			found.sequence = header.sequence
			_ = new(recordParser).visitRecords(first.records, func(next *record) error {
				if next.kind == kindTruncate {
					found.indexes[next.shard] = next.Index
				}
				return nil
			})
			break
		}
	}
	return found
}

func readFirstBatch(path string) (header segmentHeader, first batch, isValid bool) {
	file, err := os.Open(path)
	if err != nil {
		return header, first, false
	}
	defer func() { _ = file.Close() }()
	data := make([]byte, segmentHeaderBytes+batchHeaderBytes)
	if _, err = io.ReadFull(file, data); err == nil {
		header, err = parseSegmentHeader(data)
	}
	if err != nil {
		return header, first, false
	}
	records, _ := io.ReadAll(io.LimitReader(file, int64(parseBatchLength(data[segmentHeaderBytes:])))) // a failed read leaves an invalid batch
	first, isValid = parseBatch(append(data[segmentHeaderBytes:], records...), header.salt)
	return header, first, isValid
}

// Package changelog stores the changes of an archive in numbered, append-only files.
//
// A file is the checksum at the end of the previous file, and then frames. Each frame's checksum covers that of the one before it,
// so no frame or file can be omitted, repeated or replaced. The caller stores the Position of the end durably, after SyncFiles.
// Bytes beyond that position are not part of the log. Package backup documents the format.
package changelog

import (
	"encoding/binary"
	"fmt"
	"math"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
)

// FileFormat gives the name of a file from its index.
const FileFormat = "changes-%08d.log"

const (
	checksumBytes  = 8
	timestampBytes = 8
	// A frame's header has its checksum, its resolved timestamp and the 4-byte size of its payload, all little-endian.
	sizeOffset  = checksumBytes + timestampBytes
	headerBytes = sizeOffset + 4
	// endOfFileSize marks the last frame of a file that has a successor. It has no payload.
	endOfFileSize = math.MaxUint32

	// A payload is an S2 block of a model.RowList, in which each value is a commit timestamp and an update.
	targetPayloadBytes = 256 << 10
	maxPayloadBytes    = targetPayloadBytes + 2*model.MaxValueBytes
)

// Position is the end of a frame, or with Bytes 0 the start of a file.
type Position struct {
	FileIndex int    `json:"file"`
	Bytes     int64  `json:"bytes"`
	Checksum  uint64 `json:"checksum,string"`
}

func getFilePath(directory string, index int) string {
	return filepath.Join(directory, fmt.Sprintf(FileFormat, index))
}

// computeChecksum covers all of frame except its checksum field.
func computeChecksum(previous uint64, frame []byte) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(previous)
	_, _ = digest.Write(frame[checksumBytes:]) // It never fails.
	return digest.Sum64()
}

// Change is one element of a ChangeList.
type Change struct {
	Key []byte
	// CommitTimestamp is in Unix nanoseconds.
	CommitTimestamp int64
	// Update is opaque to this package.
	Update []byte
}

// ChangeList is the decoded payload of a frame.
type ChangeList model.RowList

// ListChanges yields the changes, which alias l.
func (l ChangeList) ListChanges(yield func(Change) bool) {
	for key, value := range model.RowList(l).ListRows {
		if !yield(Change{key, int64(binary.LittleEndian.Uint64(value)), value[timestampBytes:]}) {
			return
		}
	}
}

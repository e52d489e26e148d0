package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/compression"
)

// doc.go describes this format.
const (
	segmentMagic       = "ECRL"
	formatVersion      = 3 // Version 2 lacks kindCompressed, and version 1 also kindLast and kindLoss.
	segmentHeaderBytes = 36
	batchHeaderBytes   = 28
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", storage.ErrCorrupt, fmt.Sprintf(format, arguments...))
}

// segmentHeader starts a segment file.
type segmentHeader struct {
	sequence uint64
	// salt is drawn at random for each use of a file and starts each of its batches, so
	// that neither the previous content of a recycled file nor user data parses as a batch.
	salt uint64
	// size is the preallocated file size. Writes may extend the file beyond it.
	size int64
}

func (h segmentHeader) appendTo(buffer []byte) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, segmentMagic...), formatVersion)
	for _, field := range []uint64{h.sequence, h.salt, uint64(h.size)} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], checksumTable))
}

func parseSegmentHeader(data []byte) (segmentHeader, error) {
	if len(data) < segmentHeaderBytes || !bytes.HasPrefix(data, []byte(segmentMagic)) ||
		crc32.Checksum(data[:32], checksumTable) != binary.LittleEndian.Uint32(data[32:]) {
		return segmentHeader{}, newCorruptionError("invalid segment header")
	}
	if version := binary.LittleEndian.Uint32(data[4:]); version < 1 || version > formatVersion {
		return segmentHeader{}, fmt.Errorf("unsupported format version %d, expected 1 to %d", version, formatVersion)
	}
	return segmentHeader{
		sequence: binary.LittleEndian.Uint64(data[8:]),
		salt:     binary.LittleEndian.Uint64(data[16:]),
		size:     int64(binary.LittleEndian.Uint64(data[24:])),
	}, nil
}

// batch is the content of one durable write.
type batch struct {
	// oldestSequence is the oldest segment that recovery needs.
	oldestSequence uint64
	records        []byte
}

func (b batch) appendTo(buffer []byte, salt uint64) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint64(buffer, salt)
	buffer = binary.LittleEndian.AppendUint32(buffer, 0)
	buffer = binary.LittleEndian.AppendUint64(buffer, b.oldestSequence)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(len(b.records)))
	buffer = append(buffer, b.records...)
	binary.LittleEndian.PutUint32(buffer[start+8:], crc32.Checksum(buffer[start+12:], checksumTable))
	return buffer
}

func parseBatchLength(header []byte) uint64 { return binary.LittleEndian.Uint64(header[20:]) }

// parseBatch returns the batch at the start of data.
func parseBatch(data []byte, salt uint64) (parsed batch, isValid bool) {
	if len(data) < batchHeaderBytes || binary.LittleEndian.Uint64(data) != salt {
		return batch{}, false
	}
	length := parseBatchLength(data)
	if length > uint64(len(data)-batchHeaderBytes) {
		return batch{}, false
	}
	data = data[:batchHeaderBytes+length]
	return batch{oldestSequence: binary.LittleEndian.Uint64(data[12:]), records: data[batchHeaderBytes:]},
		crc32.Checksum(data[12:], checksumTable) == binary.LittleEndian.Uint32(data[8:])
}

type recordKind uint8

const (
	kindEntry    recordKind = iota + 1 // replaces the shard's entries from Index on
	kindState                          // Data replaces the shard's state
	kindReset                          // removes all of the shard's entries
	kindTruncate                       // removes the shard's entries through Index
	kindLink                           // starts a segment; Index is the used length of the previous one
	kindLast                           // part of a summary: Term and Index are those of the shard's last entry
	kindLoss                           // Term and Index replace the shard's storage.LogLoss
	// kindCompressed has a frame of other records as its Data. visitRecords visits those instead.
	kindCompressed
)

// record is one operation. All kinds use the fields of a Raft entry for their arguments.
type record struct {
	raftpb.Entry
	kind  recordKind
	shard model.ShardID
}

func appendRecord(buffer []byte, kind recordKind, shard model.ShardID, entry *raftpb.Entry) []byte {
	buffer = append(buffer, byte(kind), byte(entry.Type))
	for _, field := range [...]uint64{uint64(shard), entry.Index, entry.Term, uint64(len(entry.Data))} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	return append(buffer, entry.Data...)
}

// recordParser keeps its buffers between batches. The zero value is ready.
type recordParser struct {
	current      record
	frameContent []byte
}

// visitRecords passes each of records to visit. The record and its Data are valid only during that call.
func (p *recordParser) visitRecords(records []byte, visit func(*record) error) (err error) {
	for len(records) > 0 && err == nil {
		if records, err = p.current.parse(records); err != nil {
			return err
		}
		if p.current.kind == kindCompressed {
			err = p.visitFrame(p.current.Data, visit)
		} else {
			err = visit(&p.current)
		}
	}
	return err
}

func (p *recordParser) visitFrame(frame []byte, visit func(*record) error) error {
	records, err := compression.DecodeFrame(p.frameContent, frame)
	if err != nil {
		return newCorruptionError("%v", err)
	}
	p.frameContent = nil // A nested frame must not overwrite records.
	err = p.visitRecords(records, visit)
	p.frameContent = records
	return err
}

// parse fills r from the start of data and returns the remainder. r.Data aliases data.
func (r *record) parse(data []byte) ([]byte, error) {
	if len(data) < 2 || data[0] < byte(kindEntry) || data[0] > byte(kindCompressed) {
		return nil, newCorruptionError("invalid record kind")
	}
	r.kind = recordKind(data[0])
	r.Type = raftpb.EntryType(data[1])
	data = data[2:]
	var fields [4]uint64
	for index := range fields {
		field, size := binary.Uvarint(data)
		if size <= 0 {
			return nil, newCorruptionError("invalid varint in record field %d", index)
		}
		fields[index], data = field, data[size:]
	}
	length := fields[3]
	if length > uint64(len(data)) {
		return nil, newCorruptionError("record length %d exceeds the remaining %d bytes", length, len(data))
	}
	r.shard = model.ShardID(fields[0])
	r.Index = fields[1]
	r.Term = fields[2]
	r.Data = data[:length]
	return data[length:], nil
}

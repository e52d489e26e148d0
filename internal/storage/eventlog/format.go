package eventlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// FormatVersion is the version of the segment format. Version 1 has no Header.PreviousIncarnation, and 2 no Record.Class.
const FormatVersion = 3

const firstVersionWithClasses = 3

// FileExtension ends the name of every segment file.
const FileExtension = ".events"

// A segment is the magic string, one version byte, a header block, record blocks
// and an end block. While it is being written, zeros follow its last block.
const (
	magic = "EDGEEVT"

	// A block starts with a CRC-32C of the rest of the block, the payload size, the size
	// of the file's durable prefix when the block was written, and the block kind.
	blockHeaderBytes = 13
	maxPayloadBytes  = 1 << 30
)

type blockKind uint8

const (
	blockHeader blockKind = iota + 1
	blockRecords
	blockRotated // the stream continues in the next segment
	blockClosed  // the stream is complete; the payload is the wall time
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// StreamID identifies the records of one event loop in one run of a node process.
type StreamID struct {
	Node model.NodeID
	// Incarnation is the wall time, in Unix nanoseconds, at which the process opened its
	// log, raised if necessary above the incarnations that were in its directory.
	Incarnation int64
	LoopIndex   int
}

// Header describes one segment.
type Header struct {
	StreamID
	ClusterID string
	LoopCount int
	// Number counts the segments of a stream from 0.
	Number uint64
	// PreviousIncarnation is the newest incarnation with records that was in the directory when this one began, or 0.
	PreviousIncarnation int64
}

// Code implements codec.Value.
func (h *Header) Code(c *codec.Codec) {
	codec.String(c, &h.ClusterID)
	codec.Int(c, &h.Node)
	codec.Fixed64(c, &h.Incarnation)
	codec.Int(c, &h.LoopIndex)
	codec.Int(c, &h.LoopCount)
	codec.Int(c, &h.Number)
	if isVersion1 := c.IsAtEnd(); !isVersion1 {
		codec.Fixed64(c, &h.PreviousIncarnation)
	}
}

const fileNameFormat = "node%d-%016x-loop%d-%08d" + FileExtension

func (h *Header) formatFileName() string {
	return fmt.Sprintf(fileNameFormat, h.Node, h.Incarnation, h.LoopIndex, h.Number)
}

func parseFileName(name string) (header Header, isSegment bool) {
	_, err := fmt.Sscanf(name, fileNameFormat, &header.Node, &header.Incarnation, &header.LoopIndex, &header.Number)
	return header, err == nil && header.formatFileName() == name
}

func appendBlock(buffer []byte, kind blockKind, durableBytes int64, payload []byte) []byte {
	return append(appendBlockPrefix(buffer, kind, durableBytes, &chunkedBuffer{tail: payload}), payload...)
}

// appendBlockPrefix appends the blockHeaderBytes that precede payload.
func appendBlockPrefix(buffer []byte, kind blockKind, durableBytes int64, payload *chunkedBuffer) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, 0, 0, 0, 0), uint32(payload.getSize()))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(durableBytes))
	buffer = append(buffer, byte(kind))
	checksum := crc32.Checksum(buffer[start+4:], checksumTable)
	for _, chunk := range payload.listChunks {
		checksum = crc32.Update(checksum, checksumTable, chunk)
	}
	binary.LittleEndian.PutUint32(buffer[start:], checksum)
	return buffer
}

// blockPrefix is the decoded start of a block.
type blockPrefix struct {
	checksum     uint32
	payloadBytes int64
	durableBytes int64
	kind         blockKind
}

// parseBlockPrefix decodes the first blockHeaderBytes of data, and reports whether the fields are in range.
func parseBlockPrefix(data []byte) (blockPrefix, bool) {
	prefix := blockPrefix{
		checksum:     binary.LittleEndian.Uint32(data),
		payloadBytes: int64(binary.LittleEndian.Uint32(data[4:])),
		durableBytes: int64(binary.LittleEndian.Uint32(data[8:])),
		kind:         blockKind(data[12]),
	}
	return prefix, prefix.kind >= blockHeader && prefix.kind <= blockClosed && prefix.payloadBytes <= maxPayloadBytes
}

package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// These bound the memory that is ahead of the replay. A segment's size does not, because it is compressed.
const (
	maxQueuedChunks  = 32
	chunkDataBytes   = 1 << 20
	chunkRecordCount = 4096
	bytesPerDecoder  = 2*MaxSegmentBytes + maxQueuedChunks*chunkDataBytes
)

// decodedSegment is the output of a segmentDecoder.
type decodedSegment struct {
	// chunks has the records of the valid batches. It has an element, possibly empty, if there is such a batch.
	chunks chan []record
	// The header of segment is valid from the first chunk on, and all else once chunks is closed.
	segment segment
	// oldestSequence is that of the last batch.
	oldestSequence uint64
	err            error
}

func (s *decodedSegment) discardChunks() {
	for isOpen := true; isOpen; {
		_, isOpen = <-s.chunks
	}
}

// segmentDecoder does the part of a recovery that needs no other segment: reading, checksums, decompression and copying.
type segmentDecoder struct {
	output     *decodedSegment
	truncated  truncations
	parser     recordParser
	chunk      []record
	chunkBytes int
	// content is the file being decoded, and page receives copies of record data.
	content bytes.Buffer
	page    []byte
}

// visitSegments decodes the files of paths in parallel, and passes them to visit in order.
// visit must receive all chunks unless it fails.
func visitSegments(paths []string, truncated truncations, visit func(path string, decoded *decodedSegment) error) error {
	decoders := make([]segmentDecoder, min(runtime.GOMAXPROCS(0), memorybudget.LogRecovery.GetBytes()/bytesPerDecoder, len(paths)))
	startFile := func(pathIndex int) {
		if decoder := &decoders[pathIndex%len(decoders)]; pathIndex < len(paths) {
			decoder.startDecoding(func() error { return decoder.decodeFile(paths[pathIndex]) })
		}
	}
	for index := range decoders {
		decoders[index].truncated = truncated
		startFile(index)
	}
	defer func() {
		for index := range decoders {
			decoders[index].output.discardChunks()
		}
	}()
	for index, path := range paths {
		if err := visit(path, decoders[index%len(decoders)].output); err != nil {
			return fmt.Errorf("%s: %w", filepath.Base(path), err)
		}
		startFile(index + len(decoders))
	}
	return nil
}

// startDecoding runs decode in the background, with a new output.
func (d *segmentDecoder) startDecoding(decode func() error) {
	output := &decodedSegment{chunks: make(chan []record, maxQueuedChunks)}
	d.output = output
	go func() {
		output.err = decode()
		close(output.chunks)
	}()
}

func (d *segmentDecoder) decodeFile(path string) error {
	data, err := d.readFile(path)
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
	return d.decodeBatches(header, data)
}

// decodeBatches collects the records of the valid batches of data, and finds the length and tail of the segment.
func (d *segmentDecoder) decodeBatches(header segmentHeader, data []byte) error {
	current := &d.output.segment
	current.segmentHeader = header
	offset := segmentHeaderBytes
	for {
		next, isValid := parseBatch(data[offset:], header.salt)
		if !isValid {
			break
		}
		d.output.oldestSequence = next.oldestSequence
		if err := d.parser.visitRecords(next.records, d.addRecord); err != nil {
			return fmt.Errorf("batch at offset %d: %w", offset, err)
		}
		offset += batchHeaderBytes + len(next.records)
	}
	if offset > segmentHeaderBytes {
		d.sendChunk()
	}
	// A write starts only after the previous one is durable, so no batch follows a torn one.
	if bytes.Contains(data[min(offset+1, len(data)):], binary.LittleEndian.AppendUint64(nil, header.salt)) {
		return newCorruptionError("the batch at offset %d is invalid and is not the last", offset)
	}
	current.length = int64(offset)
	current.reserveTail(diskio.BlockBytes)
	current.tail = append(current.tail, data[offset-offset%diskio.BlockBytes:offset]...)
	return nil
}

func (d *segmentDecoder) addRecord(decoded *record) error {
	if d.truncated.isObsolete(d.output.segment.sequence, decoded) {
		decoded.Data = nil
	}
	decoded.Data = d.copyData(decoded.Data)
	d.chunk, d.chunkBytes = append(d.chunk, *decoded), d.chunkBytes+len(decoded.Data)
	if len(d.chunk) == chunkRecordCount || d.chunkBytes >= chunkDataBytes {
		d.sendChunk()
	}
	return nil
}

func (d *segmentDecoder) sendChunk() {
	d.output.chunks <- d.chunk
	d.chunk, d.chunkBytes = make([]record, 0, len(d.chunk)), 0
}

// readFile returns content that is valid until the next call.
func (d *segmentDecoder) readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	d.content.Reset()
	info, err := file.Stat()
	if err == nil {
		d.content.Grow(int(info.Size()) + bytes.MinRead) // ReadFrom would allocate four times as much by doubling.
		_, err = d.content.ReadFrom(file)
	}
	return d.content.Bytes(), errors.Join(err, file.Close())
}

// copyData shares one allocation among many entries.
func (d *segmentDecoder) copyData(data []byte) []byte {
	const pageBytes = 32 << 10
	if len(data) == 0 {
		return nil
	}
	if len(data) > len(d.page) {
		d.page = make([]byte, max(len(data), pageBytes))
	}
	copied := d.page[:len(data):len(data)]
	d.page = d.page[copy(copied, data):]
	return copied
}

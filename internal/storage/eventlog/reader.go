package eventlog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Ending says how a segment ends.
type Ending uint8

// Segment endings.
const (
	// EndingTorn has no end marker: the process crashed or is still running.
	// Records that were not synced may be missing.
	EndingTorn Ending = iota
	// EndingRotated is complete, and the stream continues in the next segment.
	EndingRotated
	// EndingClosed is complete, and so is the stream.
	EndingClosed
	// EndingCorrupt stops at damage to records that had been durable.
	EndingCorrupt
)

// String returns the name of the ending in lower case.
func (e Ending) String() string { return [...]string{"torn", "rotated", "closed", "corrupt"}[e] }

// ErrNoHeader reports a file without a valid segment header.
var ErrNoHeader = errors.New("no valid event log segment header")

const readBufferBytes = 64 << 10

// Reader reads the records of one segment.
type Reader struct {
	Header Header
	// Ending is valid once Next has returned io.EOF.
	Ending Ending
	// CloseTime is the wall time of EndingClosed in Unix nanoseconds.
	CloseTime int64

	source  *io.SectionReader
	input   *bufio.Reader
	offset  int64 // of the next block
	block   []byte
	decoder recordDecoder
	isAtEnd bool
}

// NewReader reads the header of the segment in the first size bytes of source.
func NewReader(source io.ReaderAt, size int64) (*Reader, error) {
	r := &Reader{source: io.NewSectionReader(source, 0, size), offset: int64(len(magic) + 1)}
	r.input = bufio.NewReaderSize(r.source, int(min(size, readBufferBytes)))
	signature := make([]byte, r.offset)
	if _, err := io.ReadFull(r.input, signature); ignoreEOF(err) != nil {
		return nil, err
	} else if err != nil || string(signature[:len(magic)]) != magic {
		return nil, ErrNoHeader
	}
	if version := signature[len(magic)]; version < 1 || version > FormatVersion {
		return nil, fmt.Errorf("event log format version is %d, expected 1 to %d", version, FormatVersion)
	}
	r.decoder.lacksClasses = signature[len(magic)] < firstVersionWithClasses
	kind, payload, err := r.readBlock(r.input, r.offset)
	if err != nil {
		return nil, err
	}
	if kind != blockHeader || codec.Unmarshal(payload, &r.Header) != nil || r.Header.Node > model.MaxNodeID ||
		r.Header.LoopIndex < 0 || r.Header.LoopIndex >= r.Header.LoopCount || r.Header.LoopCount > model.MaxLoopCount {
		return nil, ErrNoHeader
	}
	r.offset += int64(blockHeaderBytes + len(payload))
	return r, nil
}

// OpenFile opens the segment at path. The caller must close the returned file.
func OpenFile(path string) (*Reader, io.Closer, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	reader, err := NewReader(file, info.Size())
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("%q: %w", path, err), file.Close())
	}
	return reader, file, nil
}

// ReadFile opens the segment at path, passes it to read, and closes it.
func ReadFile(path string, read func(*Reader) error) error {
	reader, file, err := OpenFile(path)
	if err != nil {
		return err
	}
	return errors.Join(read(reader), file.Close())
}

// Next overwrites record with the next record. After the last one it returns io.EOF;
// any other error comes from the source. record.Key shares memory with the other
// keys of its block, so clone it before keeping it for long.
func (r *Reader) Next(record *Record) error {
	for r.decoder.block == "" && !r.isAtEnd {
		if err := r.advanceBlock(); err != nil {
			return err
		}
	}
	if !r.isAtEnd && !r.decoder.decodeRecord(record) {
		r.isAtEnd, r.Ending = true, EndingCorrupt
	}
	if r.isAtEnd {
		return io.EOF
	}
	return nil
}

func (r *Reader) advanceBlock() error {
	kind, payload, err := r.readBlock(r.input, r.offset)
	r.isAtEnd = kind != blockRecords
	switch {
	case err != nil:
	case kind == blockRecords:
		r.decoder.block = string(payload)
		r.offset += int64(blockHeaderBytes + len(payload))
	case kind == blockRotated:
		r.Ending = EndingRotated
	case kind == blockClosed && len(payload) == 8:
		r.Ending, r.CloseTime = EndingClosed, int64(binary.LittleEndian.Uint64(payload))
	default:
		r.Ending, err = r.classifyInvalidBlock()
	}
	return err
}

// readBlock reads the block at offset from input. It returns kind 0 if the block is invalid.
func (r *Reader) readBlock(input io.Reader, offset int64) (kind blockKind, payload []byte, err error) {
	r.block = slices.Grow(r.block[:0], blockHeaderBytes)[:blockHeaderBytes]
	if _, err := io.ReadFull(input, r.block); err != nil {
		return 0, nil, ignoreEOF(err)
	}
	prefix, isValid := parseBlockPrefix(r.block)
	if !isValid || offset+blockHeaderBytes+prefix.payloadBytes > r.source.Size() {
		return 0, nil, nil
	}
	r.block = slices.Grow(r.block, int(prefix.payloadBytes))[:blockHeaderBytes+prefix.payloadBytes]
	_, err = io.ReadFull(input, r.block[blockHeaderBytes:])
	if err != nil || crc32.Checksum(r.block[4:], checksumTable) != prefix.checksum {
		return 0, nil, ignoreEOF(err)
	}
	return prefix.kind, r.block[blockHeaderBytes:], nil
}

func (r *Reader) openSuffix(offset int64) io.Reader {
	return io.NewSectionReader(r.source, offset, r.source.Size()-offset)
}

// classifyInvalidBlock distinguishes corruption from a torn tail: the invalid block
// at r.offset is corrupt if a valid later block states that it had been durable.
func (r *Reader) classifyInvalidBlock() (Ending, error) {
	input := bufio.NewReader(r.openSuffix(r.offset))
	for offset := r.offset; ; offset++ {
		data, err := input.Peek(blockHeaderBytes)
		if err != nil {
			return EndingTorn, ignoreEOF(err)
		}
		if prefix, isValid := parseBlockPrefix(data); isValid && prefix.durableBytes > r.offset && prefix.durableBytes <= offset {
			laterKind, _, laterErr := r.readBlock(r.openSuffix(offset), offset)
			// A running node may have written the block at r.offset since the first read.
			currentKind, _, currentErr := r.readBlock(r.openSuffix(r.offset), r.offset)
			if err := errors.Join(laterErr, currentErr); err != nil || currentKind != 0 {
				return EndingTorn, err
			}
			if laterKind != 0 {
				return EndingCorrupt, nil
			}
		}
		_, _ = input.Discard(1) // cannot fail after Peek
	}
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}

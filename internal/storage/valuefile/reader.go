package valuefile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/compression"
)

// File is an open value file.
type File interface {
	io.ReaderAt
	io.Closer
}

// Reader resolves stored values, each with one read. One goroutine uses it. An error that comes from no system call means damage.
type Reader struct {
	// OpenFile opens the file with the given number.
	OpenFile func(number uint64) (File, error)
	// RejectsEscapes makes an escaped value an error, because it may be an unescaped one from before value files.
	RejectsEscapes bool

	// encoded and content are reused buffers.
	encoded, content []byte
}

// ResolveValue returns the value of the row key from its stored form. It is valid until the next call, and as long as stored is.
func (r *Reader) ResolveValue(key, stored []byte) ([]byte, error) {
	if r.RejectsEscapes && bytes.HasPrefix(stored, []byte(escapeTag)) {
		return nil, fmt.Errorf("the encoding of row %q is unknown, because damage prevented the conversion of its shard", key)
	}
	pointer, isPointer := ParsePointer(stored)
	if !isPointer {
		return UnescapeValue(stored), nil
	}
	content, err := r.readBlock(pointer.BlockAddress, pointer.computeContentBound(key))
	if err != nil {
		return nil, err
	}
	return pointer.findValue(content, key)
}

func (p Pointer) computeContentBound(key []byte) int {
	return max(computePairBound(len(key), p.ValueBytes), maxBlockBytes)
}

// IsInSmallBlock reports whether ReadSmallBlock can read the block with the value of the row key.
func (p Pointer) IsInSmallBlock(key []byte) bool { return p.computeContentBound(key) == maxBlockBytes }

// ReadSmallBlock returns the pairs of a block, which are valid until the next call.
func (r *Reader) ReadSmallBlock(address BlockAddress) (iter.Seq2[[]byte, []byte], error) {
	content, err := r.readBlock(address, maxBlockBytes)
	return listPairs(content), err
}

func listPairs(content []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		key, value, rest, isComplete := chunk.CutPair(content)
		for isComplete && yield(key, value) {
			key, value, rest, isComplete = chunk.CutPair(rest)
		}
	}
}

func (p Pointer) findValue(content, key []byte) ([]byte, error) {
	for foundKey, value := range listPairs(content) {
		if bytes.Equal(foundKey, key) && len(value) == p.ValueBytes {
			return value, nil
		}
	}
	return nil, p.wrapError(fmt.Errorf("the block has no value of %d bytes for the key", p.ValueBytes))
}

func (a BlockAddress) wrapError(err error) error {
	return fmt.Errorf("value file %d, block at offset %d: %w", a.FileNumber, a.Offset, err)
}

// MeasureCompression returns the size on disk of the block with the value of the row key, divided by the size of its values.
func (r *Reader) MeasureCompression(key []byte, pointer Pointer) (ratio float64, _ error) {
	content, err := r.readBlock(pointer.BlockAddress, pointer.computeContentBound(key))
	if err != nil {
		return 0, err
	}
	valueBytes := 0
	for _, value := range listPairs(content) {
		valueBytes += len(value)
	}
	return float64(blockHeaderBytes+parseFrameLength(r.encoded)) / float64(max(valueBytes, 1)), nil
}

// computeBlockBound returns the most that a block takes on disk. Pointers lack its real size.
func computeBlockBound(maxContentBytes int) int { return blockHeaderBytes + 1 + maxContentBytes }

func (r *Reader) readBlock(address BlockAddress, maxContentBytes int) ([]byte, error) {
	readError := r.readBytes(address, computeBlockBound(maxContentBytes))
	return r.decodeBlock(r.encoded, address, readError)
}

// readBytes sets r.encoded to as many of the bytes as it can read.
func (r *Reader) readBytes(start BlockAddress, byteCount int) error {
	r.encoded = r.encoded[:0]
	file, err := r.OpenFile(start.FileNumber)
	if err != nil {
		return err
	}
	r.encoded = slices.Grow(r.encoded, byteCount)
	count, err := file.ReadAt(r.encoded[:byteCount], start.Offset)
	r.encoded = r.encoded[:count]
	return errors.Join(err, file.Close())
}

// decodeBlock ignores readError if data starts with an intact block, because it then concerns only later bytes.
func (r *Reader) decodeBlock(data []byte, address BlockAddress, readError error) ([]byte, error) {
	frame, err := parseBlock(data, address)
	if err != nil {
		return nil, address.wrapError(errors.Join(err, readError))
	}
	if r.content, err = compression.DecodeFrame(slices.Grow(r.content[:0], maxBlockBytes), frame); err != nil {
		return nil, address.wrapError(err)
	}
	return r.content, nil
}

// ShrinkBuffers frees the buffers of a large value, because many Readers are idle.
func (r *Reader) ShrinkBuffers() {
	if max(cap(r.encoded), cap(r.content)) > 8*maxBlockBytes {
		r.encoded, r.content = nil, nil
	}
}

// ListKeys passes visit the key and the pointer of each value in the blocks from start, until they
// have minValueBytes or the file ends at length. It returns the offset of the next block.
func (r *Reader) ListKeys(start BlockAddress, length int64, minValueBytes int, visit func(key []byte, pointer Pointer)) (nextOffset int64, _ error) {
	file, err := r.OpenFile(start.FileNumber)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	blocks, address := bufio.NewReaderSize(io.NewSectionReader(file, start.Offset, length-start.Offset), maxExtentBytes), start
	var block bytes.Buffer
	for ; address.Offset < length && minValueBytes > 0; address.Offset += int64(block.Len()) {
		readError := copyBlock(&block, blocks)
		content, err := r.decodeBlock(block.Bytes(), address, readError)
		if err != nil {
			return 0, err
		}
		for key, value := range listPairs(content) {
			visit(key, Pointer{address, len(value)})
			minValueBytes -= len(value)
		}
	}
	return address.Offset, nil
}

// copyBlock replaces the content of block with the next one of source.
func copyBlock(block *bytes.Buffer, source io.Reader) error {
	block.Reset()
	_, err := io.CopyN(block, source, blockHeaderBytes)
	if err == nil {
		_, err = io.CopyN(block, source, parseFrameLength(block.Bytes()))
	}
	return err
}

func parseFrameLength(block []byte) int64 { return int64(binary.LittleEndian.Uint32(block[4:])) }

// parseBlock returns the frame of the block at the start of data.
func parseBlock(data []byte, address BlockAddress) ([]byte, error) {
	if len(data) < blockHeaderBytes || parseFrameLength(data) > int64(len(data)-blockHeaderBytes) {
		return nil, errors.New("the block is truncated, or its length is invalid")
	}
	data = data[:blockHeaderBytes+parseFrameLength(data)]
	if address.computeChecksum(data[4:]) != binary.LittleEndian.Uint32(data) {
		return nil, errors.New("checksum mismatch")
	}
	return data[blockHeaderBytes:], nil
}

// VerifyFile checks the checksums of all blocks that info covers.
func VerifyFile(file io.ReaderAt, info Info) error {
	content := io.NewSectionReader(file, 0, info.Length)
	var block bytes.Buffer
	for offset := int64(0); offset < info.Length; offset += int64(block.Len()) {
		readError := copyBlock(&block, content)
		if _, err := parseBlock(block.Bytes(), BlockAddress{info.Number, offset}); err != nil {
			return fmt.Errorf("block at offset %d: %w", offset, errors.Join(err, readError))
		}
	}
	return nil
}

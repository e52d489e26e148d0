package valuefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/compression"
)

// maxCachedBytes bounds a Reader's decompressed blocks. Each checkpoint writes its values in key
// order, so a scan needs one block for each checkpoint whose values are live, and reads it only once.
const maxCachedBytes = 16 << 20

// Reader resolves stored values. One goroutine uses it. An error that comes from no system call means damage.
type Reader struct {
	// OpenFile opens the file with the given number.
	OpenFile func(number uint64) (vfs.File, error)
	// RejectsEscapes makes an escaped value an error, because it may be an unescaped one from before value files.
	RejectsEscapes bool

	files       map[uint64]vfs.File
	blocks      map[blockAddress][]byte
	cachedBytes int
	// encoded and spareContent are reused buffers.
	encoded, spareContent []byte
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
	content, err := r.loadBlock(pointer.blockAddress, pointer.computeContentBound(key))
	for err == nil {
		foundKey, value, rest, isComplete := chunk.CutPair(content)
		if content = rest; !isComplete {
			err = fmt.Errorf("the block has no value of %d bytes for the key", pointer.ValueBytes)
		} else if bytes.Equal(foundKey, key) && len(value) == pointer.ValueBytes {
			return value, nil
		}
	}
	return nil, fmt.Errorf("value file %d, block at offset %d: %w", pointer.FileNumber, pointer.offset, err)
}

func (p Pointer) computeContentBound(key []byte) int {
	return max(computePairBound(len(key), p.ValueBytes), maxBlockBytes)
}

// MeasureCompression returns the size on disk of the block with the value of the row key, divided by the size of its values.
func (r *Reader) MeasureCompression(key []byte, pointer Pointer) (ratio float64, _ error) {
	delete(r.blocks, pointer.blockAddress) // The length on disk is known only after a read.
	content, err := r.loadBlock(pointer.blockAddress, pointer.computeContentBound(key))
	if err != nil {
		return 0, fmt.Errorf("value file %d, block at offset %d: %w", pointer.FileNumber, pointer.offset, err)
	}
	valueBytes := 0
	for _, value, rest, isComplete := chunk.CutPair(content); isComplete; _, value, rest, isComplete = chunk.CutPair(rest) {
		valueBytes += len(value)
	}
	return float64(blockHeaderBytes+parseFrameLength(r.encoded)) / float64(max(valueBytes, 1)), nil
}

func (r *Reader) loadBlock(address blockAddress, maxContentBytes int) ([]byte, error) {
	if content, isCached := r.blocks[address]; isCached {
		return content, nil
	}
	if r.files == nil {
		r.files, r.blocks = map[uint64]vfs.File{}, map[blockAddress][]byte{}
	}
	file, isOpen := r.files[address.FileNumber]
	if !isOpen {
		var err error
		if file, err = r.OpenFile(address.FileNumber); err != nil {
			return nil, err
		}
		r.files[address.FileNumber] = file
	}
	size := blockHeaderBytes + 1 + maxContentBytes
	r.encoded = slices.Grow(r.encoded[:0], size)[:size]
	count, readError := file.ReadAt(r.encoded, address.offset)
	frame, err := parseBlock(r.encoded[:count], address)
	if err != nil { // Otherwise readError concerns only the bytes after the block.
		return nil, errors.Join(err, readError)
	}
	if r.cachedBytes > maxCachedBytes {
		r.dropBlocks()
	}
	content, err := compression.DecodeFrame(slices.Grow(r.spareContent[:0], maxContentBytes), frame)
	if err == nil {
		r.blocks[address], r.spareContent = content, nil
		r.cachedBytes += cap(content)
	}
	return content, err
}

func (r *Reader) dropBlocks() {
	for _, content := range r.blocks {
		r.spareContent = content
		break
	}
	clear(r.blocks)
	r.cachedBytes = 0
}

// Close closes the files, which may then be deleted. The Reader remains usable.
func (r *Reader) Close() (err error) {
	for _, file := range r.files {
		err = errors.Join(err, file.Close())
	}
	clear(r.files)
	r.dropBlocks()
	return err
}

func parseFrameLength(block []byte) int64 { return int64(binary.LittleEndian.Uint32(block[4:])) }

// parseBlock returns the frame of the block at the start of data.
func parseBlock(data []byte, address blockAddress) ([]byte, error) {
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
		block.Reset()
		_, readError := io.CopyN(&block, content, blockHeaderBytes)
		if readError == nil {
			_, readError = io.CopyN(&block, content, parseFrameLength(block.Bytes()))
		}
		if _, err := parseBlock(block.Bytes(), blockAddress{info.Number, offset}); err != nil {
			return fmt.Errorf("block at offset %d: %w", offset, errors.Join(err, readError))
		}
	}
	return nil
}

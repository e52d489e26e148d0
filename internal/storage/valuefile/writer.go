package valuefile

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/compression"
)

// writeBytes is the amount of blocks that share a system call.
const writeBytes = 128 << 10

// Writer appends to one file.
type Writer struct {
	// Info includes the values that are not yet durable.
	Info
	file        vfs.File
	appendFrame func(buffer, content []byte) []byte
	// content is that of the block at Length. blocks are the earlier ones that are not yet written.
	content, blocks []byte
	isDirty         bool
}

// NewWriter takes ownership of file, which must be empty. appendFrame makes a frame of the package compression.
func NewWriter(file vfs.File, info Info, appendFrame func(buffer, content []byte) []byte) *Writer {
	return &Writer{Info: info, file: file, appendFrame: appendFrame}
}

// AddValue returns a pointer that is usable after the next Sync.
func (w *Writer) AddValue(key, value []byte) (_ Pointer, err error) {
	if len(w.content)+computePairBound(len(key), len(value)) > maxBlockBytes {
		if w.finishBlock(); len(w.blocks) >= writeBytes {
			err = w.writeBlocks()
		}
	}
	w.content, w.isDirty = chunk.AppendPair(bufferpool.Grow(w.content, computePairBound(len(key), len(value))), key, value), true
	w.ValueBytes += int64(len(value))
	return Pointer{BlockAddress{w.Number, w.Length}, len(value)}, err
}

func computePairBound(keyBytes, valueBytes int) int {
	return keyBytes + valueBytes + 2*binary.MaxVarintLen32
}

func (w *Writer) finishBlock() {
	if len(w.content) == 0 {
		return
	}
	start := len(w.blocks)
	w.blocks = bufferpool.Grow(w.blocks, blockHeaderBytes+compression.ComputeBufferBytes(len(w.content)))
	w.blocks = w.appendFrame(append(w.blocks, make([]byte, blockHeaderBytes)...), w.content)
	block := w.blocks[start:]
	binary.LittleEndian.PutUint32(block[4:], uint32(len(block)-blockHeaderBytes))
	binary.LittleEndian.PutUint32(block, BlockAddress{w.Number, w.Length}.computeChecksum(block[4:]))
	w.Length += int64(len(block))
	w.content = w.content[:0]
}

func (w *Writer) writeBlocks() error {
	_, err := w.file.Write(w.blocks)
	w.blocks = w.blocks[:0]
	return err
}

// Sync makes all values durable, but not the file's name. It releases the buffers, because every replica has an idle Writer.
func (w *Writer) Sync() error {
	if !w.isDirty {
		return nil
	}
	w.finishBlock()
	if err := w.writeBlocks(); err != nil {
		return err
	}
	bufferpool.Release(w.content)
	bufferpool.Release(w.blocks)
	w.content, w.blocks, w.isDirty = nil, nil, false
	return w.file.SyncData()
}

// Close discards the values since the last Sync.
func (w *Writer) Close() error { return w.file.Close() }

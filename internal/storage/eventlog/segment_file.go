package eventlog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

// A segment is extended with zeros ahead of its records, by its current size within
// these bounds, because fdatasync needs no metadata commit for an overwritten block.
const (
	minPreallocationBytes = 16 << 10
	maxPreallocationBytes = 1 << 20
)

var zeroBytes [diskshare.MinPieceBytes]byte

// segmentFile writes the blocks of one segment, and retries while the disk is full.
type segmentFile struct {
	vfs.File
	writer       *Writer
	path         string
	durableBytes int64
	// allocatedBytes is below targetBytes while an extension is in progress.
	allocatedBytes, targetBytes int64
	// unsynced holds the bytes that follow durableBytes, because they must be written again after a failed sync.
	unsynced chunkedBuffer
}

func createSegmentFile(writer *Writer, header *Header) (*segmentFile, error) {
	f := &segmentFile{writer: writer, path: writer.fileSystem.PathJoin(writer.options.Directory, header.formatFileName())}
	data := appendBlock(append([]byte(magic), FormatVersion), blockHeader, 0, codec.Marshal(header))
	f.durableBytes = int64(len(data))
	return f, writer.disk.RetryWhileFull(func() (err error) {
		if f.File, err = writer.fileSystem.Create(f.path, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		_, err = f.WriteAt(data, 0)
		if err = errors.Join(err, f.SyncData(), writer.syncDirectory(writer.options.Directory)); err != nil {
			return errors.Join(err, f.Close())
		}
		return nil
	})
}

func (f *segmentFile) writeBlock(kind blockKind, payload *chunkedBuffer) error {
	start := f.unsynced.getSize()
	f.unsynced.tail = appendBlockPrefix(f.unsynced.tail, kind, f.durableBytes, payload)
	f.unsynced.appendBuffer(payload)
	return f.writer.disk.RetryWhileFull(func() error { return f.writeUnsynced(start) })
}

// writeUnsynced writes the bytes of unsynced from the offset start.
func (f *segmentFile) writeUnsynced(start int) error {
	for offset, chunk := range f.unsynced.listChunks {
		if skippedBytes := max(start-offset, 0); skippedBytes < len(chunk) {
			if _, err := f.WriteAt(chunk[skippedBytes:], f.durableBytes+int64(offset+skippedBytes)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *segmentFile) syncBlocks() error {
	needsRewrite := false
	err := f.writer.disk.RetryWhileFull(func() error {
		if needsRewrite {
			if err := f.writeUnsynced(0); err != nil {
				return err
			}
		}
		needsRewrite = true
		return f.SyncData()
	})
	if err == nil {
		f.durableBytes += int64(f.unsynced.getSize())
		f.unsynced = recycleBuffer(f.unsynced)
	}
	return err
}

func (f *segmentFile) writeEnding(kind blockKind, payload []byte) error {
	if err := f.writeBlock(kind, &chunkedBuffer{tail: payload}); err != nil {
		return err
	}
	return f.syncBlocks()
}

// preallocateBlocks begins an extension when less than a quarter of one is unused. Each
// call writes one piece of it, so that a request for a sync never waits for the whole.
func (f *segmentFile) preallocateBlocks() error {
	size := f.durableBytes + int64(f.unsynced.getSize())
	start := max(size, f.allocatedBytes)
	if extension := min(max(size, minPreallocationBytes), maxPreallocationBytes); start >= f.targetBytes && start-size < extension/4 {
		f.targetBytes = min(start+extension, f.writer.segmentBytes)
	}
	if start >= f.targetBytes {
		return nil
	}
	piece := zeroBytes[:min(int64(len(zeroBytes)), f.targetBytes-start)]
	if err := f.writer.disk.RetryWhileFull(func() error {
		_, err := f.WriteAt(piece, start)
		return err
	}); err != nil {
		return err
	}
	if f.allocatedBytes = start + int64(len(piece)); f.allocatedBytes < f.targetBytes {
		return nil
	}
	return f.syncBlocks()
}

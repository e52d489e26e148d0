package changelog

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// Writer appends to a log. It is not safe for concurrent use, and must be closed after an error.
type Writer struct {
	directory    string
	maxFileBytes int64
	file         *os.File
	end          Position
	// resolvedTimestamp covers the appended changes, and pending has those that are in no frame yet.
	resolvedTimestamp int64
	pending           model.RowList
	value, frame      []byte
}

// OpenWriter continues the log at end, and removes what follows it. It checks that all files exist, and the content of the last.
// A new log starts at a Position with only a Checksum, which should be random. A file is closed once it has maxFileBytes.
func OpenWriter(ctx context.Context, directory string, end Position, maxFileBytes int64) (*Writer, error) {
	writer := &Writer{directory: directory, maxFileBytes: maxFileBytes, end: end}
	if end.Bytes == 0 {
		return writer, writer.createFile()
	}
	for index := range end.FileIndex {
		if _, err := os.Stat(getFilePath(directory, index)); err != nil {
			return nil, newGapError(err)
		}
	}
	lastFile := &fileReader{directory: directory, position: Position{FileIndex: end.FileIndex}, end: end, isStartUnknown: true}
	if err := lastFile.readFile(ctx, func(Frame) error { return nil }); err != nil {
		return nil, err
	}
	var err error
	for index := end.FileIndex + 1; err == nil; index++ {
		err = os.Remove(getFilePath(directory, index))
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	path := getFilePath(directory, end.FileIndex)
	if err := os.Truncate(path, end.Bytes); err != nil {
		return nil, err
	}
	writer.file, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	return writer, err
}

// createFile replaces any earlier file of that name, which is then beyond the end of the log.
func (w *Writer) createFile() (err error) {
	if w.file, err = os.OpenFile(getFilePath(w.directory, w.end.FileIndex), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
		return err
	}
	w.end.Bytes = checksumBytes
	return binary.Write(w.file, binary.LittleEndian, w.end.Checksum)
}

// AppendChange copies change.
func (w *Writer) AppendChange(change Change) error {
	w.value = append(binary.LittleEndian.AppendUint64(w.value[:0], uint64(change.CommitTimestamp)), change.Update...)
	if w.pending = w.pending.AppendRow(change.Key, w.value); len(w.pending) < targetPayloadBytes {
		return nil
	}
	_, err := w.Flush()
	return err
}

// SetResolvedTimestamp states that all changes up to timestamp have been appended.
func (w *Writer) SetResolvedTimestamp(timestamp int64) { w.resolvedTimestamp = timestamp }

// Flush writes a frame with the pending changes and the resolved timestamp, and returns its end.
func (w *Writer) Flush() (Position, error) {
	if len(w.pending) > maxPayloadBytes {
		return Position{}, fmt.Errorf("a frame has %d bytes of changes; the limit is %d", len(w.pending), maxPayloadBytes)
	}
	if w.end.Bytes >= w.maxFileBytes {
		if err := w.startNextFile(); err != nil {
			return Position{}, err
		}
	}
	w.frame = slices.Grow(w.frame[:0], headerBytes+s2.MaxEncodedLen(len(w.pending)))
	payloadBytes := len(s2.Encode(w.frame[headerBytes:cap(w.frame)], w.pending))
	w.pending = w.pending[:0]
	err := w.writeFrame(w.frame[:headerBytes+payloadBytes], uint32(payloadBytes))
	return w.end, err
}

// startNextFile repeats no resolved timestamp in the last frame, because the pending changes follow it.
func (w *Writer) startNextFile() error {
	if err := cmp.Or(w.writeFrame(make([]byte, headerBytes), endOfFileSize), w.file.Close()); err != nil {
		return err
	}
	w.end.FileIndex++
	return w.createFile()
}

// writeFrame fills in the header of frame.
func (w *Writer) writeFrame(frame []byte, size uint32) error {
	if size != endOfFileSize {
		binary.LittleEndian.PutUint64(frame[checksumBytes:], uint64(w.resolvedTimestamp))
	}
	binary.LittleEndian.PutUint32(frame[sizeOffset:], size)
	w.end.Checksum, w.end.Bytes = computeChecksum(w.end.Checksum, frame), w.end.Bytes+int64(len(frame))
	binary.LittleEndian.PutUint64(frame, w.end.Checksum)
	_, err := w.file.Write(frame)
	return err
}

// Close discards the pending changes.
func (w *Writer) Close() error { return w.file.Close() }

// SyncFiles makes the log durable up to end, if it was up to start. It may run concurrently with a Writer.
func SyncFiles(directory string, start, end Position) error {
	for index := start.FileIndex; index <= end.FileIndex; index++ {
		if err := diskio.SyncPath(getFilePath(directory, index)); err != nil {
			return err
		}
	}
	if start.Bytes > 0 && start.FileIndex == end.FileIndex {
		return nil
	}
	return diskio.SyncPath(directory)
}

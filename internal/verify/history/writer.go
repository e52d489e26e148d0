package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/s2"

	"github.com/edgechase/edgechase/internal/base/codec"
)

// compressionWorkers bounds the blocks that are compressed and written in the background.
const compressionWorkers = 8

// Writer streams a history file. It is not safe for concurrent use.
type Writer struct {
	stream      *s2.Writer
	codec       codec.Codec
	buffer      []byte
	prefix      []byte
	lastEndTime int64
}

// NewWriter writes header to output and returns a Writer for the attempts.
func NewWriter(output io.Writer, header Header) (*Writer, error) {
	if _, err := output.Write(append([]byte(fileMagic), formatVersion)); err != nil {
		return nil, fmt.Errorf("write history header: %w", err)
	}
	writer := &Writer{stream: s2.NewWriter(output, s2.WriterConcurrency(compressionWorkers))}
	return writer, writer.writeRecord(&header)
}

// Append records attempt and keeps no reference to it. An EndTime before the previous
// attempt's is raised to it: that keeps the file sorted, and a later end claims less.
func (w *Writer) Append(attempt *Attempt) error {
	attempt.EndTime = max(attempt.EndTime, w.lastEndTime)
	w.lastEndTime = attempt.EndTime
	return w.writeRecord(attempt)
}

func (w *Writer) writeRecord(value codec.Value) error {
	w.buffer = w.codec.Append(w.buffer[:0], value)
	if len(w.buffer) > maxRecordBytes {
		return fmt.Errorf("history record has %d bytes; the limit is %d", len(w.buffer), maxRecordBytes)
	}
	w.prefix = binary.AppendUvarint(w.prefix[:0], uint64(len(w.buffer)))
	for _, data := range [...][]byte{w.prefix, w.buffer} {
		if _, err := w.stream.Write(data); err != nil {
			return fmt.Errorf("write history: %w", err)
		}
	}
	return nil
}

// Close marks the file complete and flushes it. It does not close the output.
func (w *Writer) Close() error {
	_, err := w.stream.Write([]byte{0})
	if err = errors.Join(err, w.stream.Close()); err != nil {
		return fmt.Errorf("close history: %w", err)
	}
	return nil
}

package history

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
)

// Chunk holds consecutive attempts in encoded form, so that several goroutines can decode one file.
type Chunk struct {
	data       []byte
	endOffsets []int
	firstIndex int64
}

// ReadChunk overwrites chunk with about targetBytes of attempts. It returns the
// errors of Next; chunk then holds the attempts that precede the error.
func (r *Reader) ReadChunk(chunk *Chunk, targetBytes int) error {
	*chunk = Chunk{data: chunk.data[:0], endOffsets: chunk.endOffsets[:0], firstIndex: r.attemptCount}
	for len(chunk.data) < targetBytes {
		data, err := r.appendRecord(chunk.data)
		if err = r.countAttempt(err); err != nil {
			return err
		}
		chunk.data, chunk.endOffsets = data, append(chunk.endOffsets, len(data))
	}
	return nil
}

// countAttempt returns the error of Next for a record that was read with the result err.
func (r *Reader) countAttempt(err error) error {
	if r.isComplete {
		return io.EOF
	}
	if err != nil {
		return fmt.Errorf("after attempt %d: %w", r.attemptCount, err)
	}
	r.attemptCount++
	return nil
}

// appendRecord appends the bytes of the next record to buffer.
func (r *Reader) appendRecord(buffer []byte) ([]byte, error) {
	size, err := binary.ReadUvarint(r.stream)
	if err != nil {
		return nil, r.classifyError(err)
	}
	if size > maxRecordBytes {
		return nil, fmt.Errorf("record has %d bytes; the limit is %d", size, maxRecordBytes)
	}
	r.isComplete = r.isComplete || size == 0
	start := len(buffer)
	buffer = slices.Grow(buffer, int(size))[:start+int(size)]
	if _, err := io.ReadFull(r.stream, buffer[start:]); err != nil {
		return nil, r.classifyError(err)
	}
	return buffer, nil
}

// DecodeAttempts passes each attempt to visit. The Attempt is reused between calls,
// and its values are valid until the next ReadChunk into c.
func (c *Chunk) DecodeAttempts(visit func(*Attempt)) error {
	var decoder codec.Codec
	var attempt Attempt
	start := 0
	for index, end := range c.endOffsets {
		if err := decoder.Decode(c.data[start:end], &attempt); err != nil {
			return fmt.Errorf("after attempt %d: %w", c.firstIndex+int64(index), err)
		}
		visit(&attempt)
		start = end
	}
	return nil
}

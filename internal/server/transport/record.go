package transport

import (
	"encoding/binary"
	"fmt"
	"io"
)

// MaxFrameBytes is the size limit of one frame.
const MaxFrameBytes = 256 << 20

const (
	recordHeaderBytes      = 20
	initialReadBufferBytes = 2 << 10
	// maxRetainedBufferBytes bounds the capacity that an empty buffer keeps.
	maxRetainedBufferBytes = 256 << 10
)

// record is the unit of an established connection. One without a frame is a loss
// notice, or, if its sequence is 0, a bare acknowledgment.
type record struct {
	sequence     uint64
	acknowledged uint64 // highest sequence that the sender has received
	frame        []byte
}

func appendRecord(buffer []byte, r record) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(r.frame)))
	buffer = binary.LittleEndian.AppendUint64(buffer, r.sequence)
	buffer = binary.LittleEndian.AppendUint64(buffer, r.acknowledged)
	return append(buffer, r.frame...)
}

// parseRecord returns the first record of data and its encoded size, which is 0 if data is incomplete.
func parseRecord(data []byte) (r record, size int, err error) {
	if len(data) < recordHeaderBytes {
		return record{}, 0, nil
	}
	frameBytes := binary.LittleEndian.Uint32(data)
	if frameBytes > MaxFrameBytes {
		return record{}, 0, fmt.Errorf("frame of %d bytes exceeds the limit of %d", frameBytes, MaxFrameBytes)
	}
	size = recordHeaderBytes + int(frameBytes)
	if size > len(data) {
		return record{}, 0, nil
	}
	return record{
		sequence:     binary.LittleEndian.Uint64(data[4:]),
		acknowledged: binary.LittleEndian.Uint64(data[12:]),
		frame:        data[recordHeaderBytes:size],
	}, size, nil
}

// recordReader splits a stream into records. Its buffer grows with the bytes
// received, never with a declared length.
type recordReader struct {
	source io.Reader
	// reportPartialRecord is called before each wait for the rest of a record.
	reportPartialRecord func()
	buffer              []byte
	start, end          int
}

// readRecord returns the next record, whose frame is valid until the next call.
func (r *recordReader) readRecord() (record, error) {
	for {
		next, size, err := parseRecord(r.buffer[r.start:r.end])
		if size > 0 || err != nil {
			r.start += size
			return next, err
		}
		if r.start < r.end {
			r.reportPartialRecord()
		}
		r.prepareBuffer()
		count, err := io.ReadAtLeast(r.source, r.buffer[r.end:], 1)
		if err != nil {
			return record{}, err
		}
		r.end += count
	}
}

// prepareBuffer moves the unparsed bytes to the start of a buffer with free space.
func (r *recordReader) prepareBuffer() {
	unparsed := r.buffer[r.start:r.end]
	switch size := len(r.buffer); {
	case len(unparsed) == size, r.end == size && size < maxRetainedBufferBytes:
		r.buffer = make([]byte, max(2*size, initialReadBufferBytes))
	case len(unparsed) == 0 && size > maxRetainedBufferBytes:
		r.buffer = make([]byte, initialReadBufferBytes)
	case r.start == 0:
		return
	}
	r.start, r.end = 0, copy(r.buffer, unparsed)
}

// Package compression encodes the frames of the Raft log and of value files. A frame is a codec byte and that codec's output.
package compression

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// Codec is a compression algorithm. Its value is stored.
type Codec byte

// The codecs.
const (
	None Codec = iota
	// Fast is S2. It shrinks JSON with random identifiers to 70%, at over 1 GB/s.
	Fast
	// Strong is Zstandard. It shrinks the same to 50%, for seven times the CPU time.
	Strong
)

// minSavingDivisor rejects an output that saves less than this part of the input, because each read would pay for it.
const minSavingDivisor = 16

// strongDecoder is safe for concurrent use. The options are constant and valid, so its constructor cannot fail.
var strongDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))

// Compressor is safe for concurrent use. The zero value is ready.
type Compressor struct {
	// strongEncoders, unlike one concurrent encoder, has tables only for the goroutines that compress at the same time.
	strongEncoders sync.Pool
}

// ComputeBufferBytes returns the free capacity with which AppendFrame needs no larger buffer for contentBytes.
func ComputeBufferBytes(contentBytes int) int { return 1 + s2.MaxEncodedLen(contentBytes) }

// AppendFrame appends the frame of content, which is at most one byte longer than content.
func (c *Compressor) AppendFrame(buffer, content []byte, codec Codec) []byte {
	start := len(buffer)
	buffer = append(buffer, byte(codec))
	switch codec {
	case Fast:
		buffer = slices.Grow(buffer, s2.MaxEncodedLen(len(content)))
		buffer = buffer[:len(buffer)+len(s2.Encode(buffer[len(buffer):cap(buffer)], content))]
	case Strong:
		encoder, isReused := c.strongEncoders.Get().(*zstd.Encoder)
		if !isReused { // Callers have their own checksums.
			encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
				zstd.WithEncoderCRC(false), zstd.WithWindowSize(128<<10))
		}
		buffer = encoder.EncodeAll(content, buffer)
		c.strongEncoders.Put(encoder)
	case None:
	}
	if size := len(buffer) - start - 1; size == 0 || size >= len(content)-len(content)/minSavingDivisor {
		return append(append(buffer[:start], byte(None)), content...)
	}
	return buffer
}

// DecodeFrame returns the content of frame in the memory of buffer, if that is large enough.
func DecodeFrame(buffer, frame []byte) ([]byte, error) {
	if len(frame) == 0 {
		return nil, errors.New("compressed frame is empty")
	}
	switch codec, payload := Codec(frame[0]), frame[1:]; codec {
	case None:
		return append(buffer[:0], payload...), nil
	case Fast:
		return s2.Decode(buffer[:cap(buffer)], payload)
	case Strong:
		return strongDecoder.DecodeAll(payload, buffer[:0])
	default:
		return nil, fmt.Errorf("frame has the unknown codec %d", codec)
	}
}

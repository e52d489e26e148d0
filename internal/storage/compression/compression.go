package compression

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"
)

// Codec is a trade-off between CPU time and size. See journal/cost-of-a-commit.md.
type Codec byte

// The codecs.
const (
	None Codec = iota
	// Fast shrinks JSON with random identifiers to half, at about 1 GB/s with AVX2 or NEON.
	Fast
	// Strong takes up to twice as long, and saves a sixth more on prose and on small records.
	Strong
)

// The stored formats.
const (
	formatNone byte = iota
	// formatS2 is written only for content that exceeds a MinLZ block.
	formatS2
	// formatZstandard is in the data of earlier releases.
	formatZstandard
	formatMinLZ
)

// minSavingDivisor rejects an output that saves less than this part of the input, because each read would pay for it.
const minSavingDivisor = 16

// minLZLevels are those with entropy coding.
var minLZLevels = [...]int{Fast: minlz.LevelSuperFastSIMD, Strong: minlz.LevelFastestSIMD}

// getZstandardDecoder returns a decoder that is safe for concurrent use.
var getZstandardDecoder = sync.OnceValue(func() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0)) // The options are constant and valid.
	return decoder
})

// ComputeBufferBytes returns the free capacity with which AppendFrame needs no larger buffer for contentBytes.
func ComputeBufferBytes(contentBytes int) int {
	return 1 + max(minlz.MaxEncodedLen(contentBytes), s2.MaxEncodedLen(contentBytes))
}

// AppendFrame appends the frame of content, which is at most one byte longer than content.
func AppendFrame(buffer, content []byte, codec Codec) []byte {
	buffer = slices.Grow(buffer, ComputeBufferBytes(len(content)))
	format, block := formatMinLZ, buffer[len(buffer)+1:cap(buffer)]
	switch {
	case codec == None:
		block = nil
	case len(content) > minlz.MaxBlockSize:
		format, block = formatS2, s2.Encode(block, content)
	default:
		block, _ = minlz.Encode(block, content, minLZLevels[codec]) // The size and the level are valid.
	}
	if len(block) == 0 || len(block) >= len(content)-len(content)/minSavingDivisor {
		format, block = formatNone, content
	}
	return append(append(buffer, format), block...) // A block that is already in position is not moved.
}

// DecodeFrame returns the content of frame in the memory of buffer, if that is large enough.
func DecodeFrame(buffer, frame []byte) ([]byte, error) {
	if len(frame) == 0 {
		return nil, errors.New("compressed frame is empty")
	}
	switch format, block := frame[0], frame[1:]; format {
	case formatNone:
		return append(buffer[:0], block...), nil
	case formatS2:
		return s2.Decode(buffer[:cap(buffer)], block)
	case formatZstandard:
		return getZstandardDecoder().DecodeAll(block, buffer[:0])
	case formatMinLZ:
		return minlz.Decode(buffer[:cap(buffer)], block)
	default:
		return nil, fmt.Errorf("frame has the unknown format %d", format)
	}
}

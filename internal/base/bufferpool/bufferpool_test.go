package bufferpool

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

const maxRetainedBytes = 256 << 10

func TestGrowKeepsTheContentAndSharesNoMemory(t *testing.T) {
	var buffers, expected [2][]byte
	for round := range 60 {
		index, data := round%2, bytes.Repeat([]byte{byte(round)}, round*round<<8)
		if round%7 == 0 {
			buffers[index], expected[index] = Reset(buffers[index], maxRetainedBytes), nil
			require.LessOrEqual(t, cap(buffers[index]), maxRetainedBytes)
		}
		buffers[index], expected[index] = append(Grow(buffers[index], len(data)), data...), append(expected[index], data...)
		require.True(t, bytes.Equal(expected[0], buffers[0]) && bytes.Equal(expected[1], buffers[1]), "round %d", round)
	}
}

// A sync.Pool may drop any one buffer, and does so at random under the race detector.
func TestLargeBuffersAreReused(t *testing.T) {
	const roundCount, byteCount = 100, 1<<20 + 1
	addresses := map[*byte]bool{}
	for range roundCount {
		buffer := Grow(nil, byteCount)[:byteCount]
		addresses[&buffer[0]] = true
		require.Nil(t, Reset(buffer, maxRetainedBytes))
	}
	require.Less(t, len(addresses), roundCount*3/4)
}

func TestReleasedBuffersArePoisonedInTests(t *testing.T) {
	buffer := Allocate(100)
	Release(buffer)
	require.Equal(t, bytes.Repeat([]byte{poisonByte}, cap(buffer)), buffer[:cap(buffer)])
}

func TestEachSizeHasAClassAtMostAQuarterLarger(t *testing.T) {
	for size := minPooledBytes; size < 1<<30; size += 1 + size/1000 {
		class := findClass(size)
		require.True(t, computeClassBytes(class) <= size && size < computeClassBytes(class+1), "size %d", size)
		require.LessOrEqual(t, computeClassBytes(findClass(size-1)+1), size+size/4)
	}
}

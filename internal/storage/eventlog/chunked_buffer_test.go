package eventlog

import (
	"runtime"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLargeIterationIsAllocatedOnce(t *testing.T) {
	const keySuffixBytes, smallIterationCount = 900, 100
	directory, expected, keyBytes := t.TempDir(), generateRecords(40_000), uint64(0)
	for index := range expected {
		if record := &expected[index]; record.Key != "" {
			record.Key += strings.Repeat("x", keySuffixBytes)
			keyBytes += uint64(len(record.Key))
		}
	}
	log := openTestLog(t, directory, 1<<30, vfs.Default)
	log.appendRecords(expected[:smallIterationCount])

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	end := len(expected) - smallIterationCount
	for index := smallIterationCount; index < end; index++ {
		log.Append(&expected[index])
	}
	log.appendAndSync(expected[end:])
	runtime.ReadMemStats(&after)

	require.Less(t, after.TotalAlloc-before.TotalAlloc, 3*keyBytes)
	records, _, _ := readLastStream(t, directory)
	require.Equal(t, expected, records)
}

func TestRecycledBufferKeepsSharedChunksUnchanged(t *testing.T) {
	var source, target chunkedBuffer
	var expected, actual []byte
	for _, letter := range []string{"a", "b", "c"} {
		for _, size := range []int{fullChunkBytes, 10} {
			data := strings.Repeat(letter, size)
			expected = append(expected, data...)
			source.tail = append(source.tail, data...)
			source.sealFullTail()
		}
		target.appendBuffer(&source)
		source = recycleBuffer(source)
	}
	for offset, chunk := range target.listChunks {
		require.Len(t, actual, offset)
		actual = append(actual, chunk...)
	}
	require.Equal(t, len(expected), target.getSize())
	require.Equal(t, expected, actual)
}

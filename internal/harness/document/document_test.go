package document

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDocumentHasItsSizeAndBalance(t *testing.T) {
	var decoder Decoder
	for _, balance := range []int64{0, -1_234_567, math.MinInt64} {
		digits := strconv.FormatInt(balance, 10)
		for sizeBytes := range 300 {
			value := Append([]byte("earlier"), "row", balance, sizeBytes)[len("earlier"):]
			require.True(t, json.Valid(value), "%s", value)
			require.Equal(t, digits, string(decoder.Decode("row", value)))
			if sizeBytes > len(prefix)+len(digits) {
				require.Len(t, value, sizeBytes)
			}
		}
	}
}

func TestDecodeChecksEveryByte(t *testing.T) {
	var decoder Decoder
	value := Append(nil, "row", 42, 1000)
	require.Equal(t, value, decoder.Decode("another row", value))
	for index := range value {
		damaged := bytes.Clone(value)
		damaged[index] ^= 1
		require.Equal(t, damaged, decoder.Decode("row", damaged))
		require.Equal(t, value[:index], decoder.Decode("row", value[:index]))
	}
}

func TestRowsAndVersionsCompressToHalfTogether(t *testing.T) {
	for _, sizeBytes := range []int{1000, 1 << 20} {
		var values []byte
		for index := 0; len(values) < 1<<20; index++ {
			values = Append(values, strconv.Itoa(index/4), int64(index%4), sizeBytes)
		}
		var compressed bytes.Buffer
		writer, err := flate.NewWriter(&compressed, flate.BestCompression)
		require.NoError(t, err)
		_, err = writer.Write(values)
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		require.InDelta(t, 1.9, float64(len(values))/float64(compressed.Len()), 0.15)
	}
}

func BenchmarkAppend(b *testing.B) {
	var buffer []byte
	for b.Loop() {
		buffer = Append(buffer[:0], "{17}account1/9", 123_456, 1000)
	}
}

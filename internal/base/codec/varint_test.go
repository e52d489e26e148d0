package codec

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVarintsOfEveryLengthMatchPackageBinary(t *testing.T) {
	for bitCount := range 65 {
		for _, value := range []uint64{1<<bitCount - 1, 1 << bitCount, 0xA5C3_96E1_7B2D_F048 >> bitCount} {
			var encoder Codec
			encoder.writeUvarint(value)
			require.Equal(t, binary.AppendUvarint(nil, value), encoder.buffer)
			checkDecodedVarint(t, encoder.buffer)
			checkDecodedVarint(t, append(encoder.buffer, bytes.Repeat([]byte{0xFF}, wordBytes)...))
		}
	}
}

func checkDecodedVarint(t *testing.T, data []byte) {
	expected, size := binary.Uvarint(data)
	decoder := Codec{buffer: data, decoding: true}
	require.Equal(t, expected, decoder.readUvarint())
	require.Equal(t, size <= 0, decoder.failed)
	require.Equal(t, max(size, 0), decoder.offset)
}

func FuzzVarint(f *testing.F) {
	for length := range binary.MaxVarintLen64 + 2 {
		for _, last := range []byte{0, 1, 2, 0x7F, 0x80} {
			f.Add(append(bytes.Repeat([]byte{0xFF}, length), last))
		}
	}
	f.Fuzz(checkDecodedVarint)
}

package transport

import (
	"bytes"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func appendPacket(buffer []byte, p packet) []byte {
	return append(appendHeader(buffer, &p), p.payload...)
}

func FuzzPacketReader(f *testing.F) {
	first := appendPacket(nil, packet{source: 1, destination: 2, sequence: 1, payload: appendFrame(nil, []byte("frame"))})
	f.Add(appendPacket(first, packet{kind: kindDistances, payload: make([]byte, 3*initialReadBufferBytes)}))
	f.Add(bytes.Repeat([]byte{0xff}, packetHeaderBytes))
	f.Add(bytes.Repeat([]byte{0x0f}, packetHeaderBytes))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := packetReader{source: iotest.HalfReader(bytes.NewReader(data))}
		var encoded []byte
		for next, err := reader.readPacket(); err == nil; next, err = reader.readPacket() {
			encoded = appendPacket(encoded, next)
			require.True(t, bytes.Contains(next.payload, new(link).acceptFrames(next.sequence, next.payload)))
		}
		require.True(t, bytes.HasPrefix(data, encoded))
		_, unreadSize, _ := parsePacket(data[len(encoded):])
		require.Zero(t, unreadSize)
		require.LessOrEqual(t, len(reader.buffer), max(2*len(data), initialReadBufferBytes))
	})
}

func TestReadersThatShareLargeBuffersKeepTheirPackets(t *testing.T) {
	var streams [2]bytes.Buffer
	readers := []packetReader{{source: &streams[0]}, {source: &streams[1]}}
	for round, sizeBytes := range []int{4 * maxRetainedBufferBytes, 1, 2 * maxRetainedBufferBytes, 8 * maxRetainedBufferBytes, 1} {
		var expected, received [2]packet
		for index := range readers {
			expected[index].payload = bytes.Repeat([]byte{byte(2*round + index)}, sizeBytes)
			streams[index].Write(appendPacket(nil, expected[index]))
			var err error
			received[index], err = readers[index].readPacket()
			require.NoError(t, err)
		}
		require.Equal(t, expected, received)
	}
	require.LessOrEqual(t, cap(readers[0].buffer), maxRetainedBufferBytes)
}

package transport

import (
	"bytes"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func FuzzRecordReader(f *testing.F) {
	f.Add(appendRecord(appendRecord(nil, record{1, 2, []byte("frame")}), record{2, 2, make([]byte, 3*initialReadBufferBytes)}))
	f.Add(bytes.Repeat([]byte{0xff}, recordHeaderBytes))
	f.Add(bytes.Repeat([]byte{0x0f}, recordHeaderBytes))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := recordReader{source: iotest.HalfReader(bytes.NewReader(data)), reportPartialRecord: func() {}}
		var encoded []byte
		for next, err := reader.readRecord(); err == nil; next, err = reader.readRecord() {
			encoded = appendRecord(encoded, next)
		}
		require.True(t, bytes.HasPrefix(data, encoded))
		_, unreadSize, _ := parseRecord(data[len(encoded):])
		require.Zero(t, unreadSize)
		require.LessOrEqual(t, len(reader.buffer), max(2*len(data), initialReadBufferBytes))
	})
}

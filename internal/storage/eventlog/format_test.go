package eventlog

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersion1HeaderIsRead(t *testing.T) {
	payload := []byte("\x01c\x02\x07\x00\x00\x00\x00\x00\x00\x00\x00\x02\x03")
	data := append(appendBlockPrefix(append([]byte(magic), 1), blockHeader, 0, &chunkedBuffer{tail: payload}), payload...)
	reader, err := NewReader(bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	require.Equal(t, Header{StreamID: StreamID{Node: 2, Incarnation: 7}, ClusterID: "c", LoopCount: 2, Number: 3}, reader.Header)
}

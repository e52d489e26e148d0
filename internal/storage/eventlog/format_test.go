package eventlog

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

func TestVersion1HeaderIsRead(t *testing.T) {
	payload := []byte("\x01c\x02\x07\x00\x00\x00\x00\x00\x00\x00\x00\x02\x03")
	data := append(appendBlockPrefix(append([]byte(magic), 1), blockHeader, 0, &chunkedBuffer{tail: payload}), payload...)
	reader, err := NewReader(bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	require.Equal(t, Header{StreamID: StreamID{Node: 2, Incarnation: 7}, ClusterID: "c", LoopCount: 2, Number: 3}, reader.Header)
}

func TestVersion2WaitHasNoClass(t *testing.T) {
	const wait = "\x63\xff\x09\x00\x00\x00\x00\x80\x05\x03key\x01\x00"
	header := codec.Marshal(&Header{LoopCount: 1})
	data := append(appendBlockPrefix(append([]byte(magic), 2), blockHeader, 0, &chunkedBuffer{tail: header}), header...)
	data = append(appendBlockPrefix(data, blockRecords, 0, &chunkedBuffer{tail: []byte(wait + wait)}), wait+wait...)
	reader, err := NewReader(bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	for timestamp := model.Timestamp(1); timestamp <= 2; timestamp++ {
		var record Record
		require.NoError(t, reader.Next(&record))
		require.Equal(t, Record{
			Type: Wait, Timestamp: timestamp, Txn: model.TxnID{Sequence: uint64(timestamp), Coordinator: 9},
			Request: 5, Key: "key", Mode: model.Exclusive, Priority: 1, Age: timestamp,
		}, record)
	}
}

func TestWaitsKeepTheirClasses(t *testing.T) {
	var encoder deltaState
	var decoder recordDecoder
	for index, class := range []string{"", "booking", "booking", "settlement", "", "booking"} {
		expected := Record{Type: Wait, Key: "key", Class: class, Carried: index == 3}
		decoder.block = string(encoder.appendRecord(nil, &expected))
		var actual Record
		require.True(t, decoder.decodeRecord(&actual))
		require.Equal(t, class, actual.Class)
	}
}

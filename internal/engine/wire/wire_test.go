package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

func makeEmptyMessages() []Message {
	var messages []Message
	for kind := range KindCount {
		if message := NewMessage(Kind(kind)); message != nil {
			messages = append(messages, message)
		}
	}
	return messages
}

var sampleRequest = LockRequest{
	Wait: model.WaitID{Txn: model.TxnID{Sequence: 7, Coordinator: 9}, Request: 2}, Epoch: 3, Mode: model.Exclusive,
	Timeout: 5, ClassName: []byte("class"), Label: []byte("label"), HeldShards: []model.ShardID{17, 203}, Keys: [][]byte{[]byte("key")},
}

func TestFrameRoundTrip(t *testing.T) {
	frame := AppendEnvelope(make([]byte, FrameHeaderBytes), new(codec.Codec), 399, 4, &sampleRequest)
	SetFrameHeader(frame, 42, LaneMain)
	timestamp, envelopes, err := ParseFrame(frame, nil)
	require.NoError(t, err)
	require.EqualValues(t, 42, timestamp)
	require.Equal(t, []Envelope{{Payload: codec.Marshal(&sampleRequest), Route: 399, Kind: KindLockRequest, SourceLoop: 4}}, envelopes)
	var decoded LockRequest
	require.NoError(t, codec.Unmarshal(envelopes[0].Payload, &decoded))
	require.Equal(t, sampleRequest, decoded)
}

func TestTruncatedOrPaddedMessageIsMalformed(t *testing.T) {
	encoded := codec.Marshal(&sampleRequest)
	for length := range encoded {
		require.ErrorIs(t, codec.Unmarshal(encoded[:length], new(LockRequest)), codec.ErrMalformed)
	}
	require.ErrorIs(t, codec.Unmarshal(append(encoded, 0), new(LockRequest)), codec.ErrMalformed)
}

func FuzzMessages(f *testing.F) {
	f.Add(codec.Marshal(&sampleRequest))
	for kind := range byte(16) {
		f.Add(append([]byte{kind}, make([]byte, 14)...))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for index, message := range makeEmptyMessages() {
			if codec.Unmarshal(data, message) != nil {
				continue
			}
			encoded, again := codec.Marshal(message), makeEmptyMessages()[index]
			require.NoError(t, codec.Unmarshal(encoded, again))
			require.Equal(t, encoded, codec.Marshal(again))
		}
	})
}

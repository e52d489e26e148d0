package rpcbatch

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

func TestQueueSplitsByBytesIntoStandardMessages(t *testing.T) {
	var queue Queue
	expected := &pb.SessionResponse{Draining: true}
	for handle := range uint64(200) {
		reply := &pb.Reply{Handle: handle, Rows: []*pb.Row{{Value: make([]byte, 1000)}}}
		expected.Replies = append(expected.Replies, reply)
		queue.AppendElement(reply)
	}
	queue.AppendFields(&pb.SessionResponse{Draining: true})
	require.Equal(t, proto.Size(expected), queue.GetByteCount())

	messages := queue.TakeMessages(nil)
	require.Len(t, messages, 4)
	var actual pb.SessionResponse
	for _, message := range messages {
		require.NoError(t, proto.UnmarshalOptions{Merge: true}.Unmarshal(message, &actual))
	}
	require.True(t, proto.Equal(expected, &actual))
	require.Zero(t, queue.GetByteCount())
	require.Empty(t, queue.TakeMessages(nil))
}

func FuzzVisitElementsAgreesWithProtobuf(f *testing.F) {
	seed, err := proto.Marshal(&pb.SessionRequest{Calls: []*pb.Call{
		{Handle: 1, Label: "a", Keys: [][]byte{{1}}}, {Writes: []*pb.Write{{Delete: true}}},
	}})
	require.NoError(f, err)
	f.Add(seed)
	f.Add(seed[:len(seed)-1])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		elementCount := 0
		_, err := Message(encoded).VisitElements(func(element []byte) error {
			elementCount++
			_ = new(pb.Call).UnmarshalVTUnsafe(element) // It may fail, but must not panic.
			return nil
		})
		var expected pb.SessionRequest
		if proto.Unmarshal(encoded, &expected) == nil {
			require.NoError(t, err)
			require.Len(t, expected.Calls, elementCount)
		}
	})
}

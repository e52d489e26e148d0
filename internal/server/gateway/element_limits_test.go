package gateway

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// requireTruncatedLists checks every repeated field of message. Nothing truncates those of nested messages, so they must have none.
func requireTruncatedLists(t *testing.T, message protoreflect.MessageDescriptor, decode func([]byte) protoreflect.Message) {
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		require.False(t, field.IsMap(), "nothing limits the map %s", field.FullName())
		if field.Message() != nil {
			requireTruncatedLists(t, field.Message(), nil)
		}
		if !field.IsList() {
			continue
		}
		require.NotNil(t, decode, "nothing limits the nested list %s", field.FullName())
		wireType := protowire.BytesType
		if field.IsPacked() {
			wireType = protowire.VarintType
		}
		element := append(protowire.AppendTag(nil, field.Number(), wireType), 0)
		decoded := decode(bytes.Repeat(element, 10*model.MaxTxnLocks))
		require.Equal(t, model.MaxTxnLocks+1, decoded.Get(field).List().Len(), field.FullName())
	}
}

func TestEveryListOfEveryRequestIsTruncated(t *testing.T) {
	call := new(pb.Call).ProtoReflect().Descriptor()
	requireTruncatedLists(t, call, func(encoded []byte) protoreflect.Message {
		decoded := new(pb.Call)
		require.NoError(t, decodeCall(encoded, decoded))
		return decoded.ProtoReflect()
	})
	protoregistry.GlobalFiles.RangeFilesByPackage(call.ParentFile().Package(), func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			methods := file.Services().Get(serviceIndex).Methods()
			for index := range methods.Len() {
				if method := methods.Get(index); !method.IsStreamingClient() { // Those requests are lists of calls, which are decoded one by one.
					requireTruncatedLists(t, method.Input(), func(encoded []byte) protoreflect.Message {
						request := dynamicpb.NewMessage(method.Input())
						require.NoError(t, decodeRequest(encoded, request))
						return request
					})
				}
			}
		}
		return true
	})
}

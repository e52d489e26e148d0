package gateway

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/edgechase/edgechase/internal/base/model"
)

// decodedElementBytes is the memory of a decoded pb.Step with its pointers, apart from its key and value.
const decodedElementBytes = 192

// estimateDecodedBytes adds the elements of the lists of messages in message to its size. decodeRequest reports a malformed field.
func estimateDecodedBytes(message []byte, messageType proto.Message) int64 {
	fields, elementCount := messageType.ProtoReflect().Descriptor().Fields(), 0
	for rest := message; len(rest) > 0 && elementCount <= model.MaxTxnLocks; {
		number, _, fieldBytes := protowire.ConsumeField(rest)
		if fieldBytes < 0 {
			break
		}
		if field := fields.ByNumber(number); field != nil && field.IsList() && field.Message() != nil {
			elementCount++
		}
		rest = rest[fieldBytes:]
	}
	return int64(len(message) + elementCount*decodedElementBytes)
}

// truncateLists returns message with at most model.MaxTxnLocks+1 elements in each repeated field of its type, which decoded
// take up to 60 times their size. A list that exceeded its limit still does, so its request is refused as usual. It overwrites message.
func truncateLists(message []byte, messageType proto.Message) ([]byte, error) {
	const minElementBytes = 2
	if len(message) <= minElementBytes*model.MaxTxnLocks {
		return message, nil
	}
	fields := messageType.ProtoReflect().Descriptor().Fields()
	elementCounts, keptBytes := make([]int, fields.Len()), 0
	for offset := 0; offset < len(message); {
		number, _, fieldBytes := protowire.ConsumeField(message[offset:])
		if fieldBytes < 0 {
			return nil, protowire.ParseError(fieldBytes)
		}
		elementCount := 0
		if field := fields.ByNumber(number); field != nil && field.IsList() {
			elementCounts[field.Index()]++
			elementCount = elementCounts[field.Index()]
		}
		if elementCount <= model.MaxTxnLocks+1 {
			if keptBytes != offset {
				copy(message[keptBytes:], message[offset:offset+fieldBytes])
			}
			keptBytes += fieldBytes
		}
		offset += fieldBytes
	}
	return message[:keptBytes], nil
}

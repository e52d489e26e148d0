package gateway

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/edgechase/edgechase/internal/base/model"
)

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

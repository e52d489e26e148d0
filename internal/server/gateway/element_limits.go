package gateway

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/edgechase/edgechase/internal/base/model"
)

// The numbers of the repeated fields whose decoded elements take up to 60 times their encoded size.
var (
	callListFields    = []protowire.Number{7, 10, 21} // Call.keys, Call.writes and Call.steps
	getRowsListFields = []protowire.Number{2}         // GetRowsRequest.keys
)

// truncateLists returns message with at most model.MaxTxnLocks+1 elements in each of listFields. A list that
// exceeded the limit still does, so its request is refused as usual, but at a bounded cost. It overwrites message.
func truncateLists(message []byte, listFields []protowire.Number) ([]byte, error) {
	const minElementBytes = 2
	if len(message) <= minElementBytes*model.MaxTxnLocks {
		return message, nil
	}
	elementCounts, keptBytes := make([]int, len(listFields)), 0
	for offset := 0; offset < len(message); {
		number, _, fieldBytes := protowire.ConsumeField(message[offset:])
		if fieldBytes < 0 {
			return nil, protowire.ParseError(fieldBytes)
		}
		index := slices.Index(listFields, number)
		if index >= 0 {
			elementCounts[index]++
		}
		if index < 0 || elementCounts[index] <= model.MaxTxnLocks+1 {
			if keptBytes != offset {
				copy(message[keptBytes:], message[offset:offset+fieldBytes])
			}
			keptBytes += fieldBytes
		}
		offset += fieldBytes
	}
	return message[:keptBytes], nil
}

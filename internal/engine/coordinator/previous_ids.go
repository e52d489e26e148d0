package coordinator

import (
	"math"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

const maxPreviousIDCount = math.MaxUint8

// parsePreviousIDs returns call.PreviousTxnIds, without the IDs that no node can have issued yet.
func parsePreviousIDs(context *loop.Context, call *pb.Call) (ids []model.TxnID, end ending) {
	if len(call.GetPreviousTxnIds()) > maxPreviousIDCount { // The gateway truncates a long list.
		return nil, makeInvalid("previous_txn_ids has more than %d IDs, the limit for one call", maxPreviousIDCount)
	}
	for index, text := range call.GetPreviousTxnIds() {
		var id model.TxnID
		if id.UnmarshalText([]byte(text)) != nil {
			return nil, makeInvalid("previous_txn_ids[%d] %.32q is not the ID of a transaction", index, text)
		}
		if !isFutureID(context, id) {
			ids = append(ids, id)
		}
	}
	return ids, ending{}
}

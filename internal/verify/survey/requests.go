package survey

import (
	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// RequestResult is the transaction that a reply to an idempotent call has named.
type RequestResult struct {
	keyHash   uint64
	Txn       model.TxnID
	LockPoint model.Timestamp
}

func appendRequestResult(results []RequestResult, attempt *history.Attempt) []RequestResult {
	if len(attempt.Request.ResultHashes) == 0 {
		return results
	}
	return append(results, RequestResult{xxhash.Sum64String(attempt.Request.Key), attempt.Txn, model.Timestamp(attempt.LockPoint)})
}

// FindRequestResult reports whether a history has a result for idempotencyKey.
func (s *historySurvey) FindRequestResult(idempotencyKey string) (result RequestResult, exists bool) {
	result, exists = s.requestResults[xxhash.Sum64String(idempotencyKey)]
	return result, exists
}

package shard

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// conflictRetention covers a client's detection of a silent coordinator, and its resume on another.
const conflictRetention = 2 * time.Second

// failWithConflict ends the last request of txn at its caller's limit, and keeps the answer for a wire.FailureQuery.
// blocker may be nil.
func (r *lockReplier) failWithConflict(txn *transaction, outcome model.Outcome, key string, blocker *transaction) {
	txn.State.setBlocker(blocker)
	if id := txn.ID; txn.State.request.number > 1 { // A first request is not resumed.
		r.conflicts[id] = &wire.FailureReply{Outcome: outcome, Key: key, Blocker: txn.State.getBlocker()}
		r.env.context.Schedule(conflictRetention, func() { delete(r.conflicts, id) })
	}
	r.failRequest(txn, outcome)
}

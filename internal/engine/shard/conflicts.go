package shard

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// conflictRetention covers a client's detection of a silent coordinator, and its resume on another.
const conflictRetention = 2 * time.Second

// maxCarriedConflicts keeps a flood of conflicts from making a table too large for a handover.
const maxCarriedConflicts = 256

// failWithConflict ends the last request of txn at its caller's limit, and keeps the answer for a wire.FailureQuery.
// blocker may be nil.
func (r *lockReplier) failWithConflict(txn *transaction, outcome model.Outcome, key string, blocker *transaction) {
	txn.State.setBlocker(blocker)
	// A first request is not resumed, and its coordinator knows the key unless some were granted.
	if txn.State.request.number > 1 || txn.State.request.grantedCount > 0 {
		reported := txn.State.getBlocker()
		r.keepConflict(stored.Conflict{Txn: txn.ID, Outcome: outcome, Key: key, BlockerID: reported.Txn, BlockerLabel: reported.Label})
	}
	r.failRequest(txn, outcome)
}

// keepInvalidCall keeps the end of an invalid call of id for a wire.FailureQuery. Its resume would otherwise report LOCK_LOST without a fault (P9).
func (r *lockReplier) keepInvalidCall(id model.TxnID) {
	r.keepConflict(stored.Conflict{Txn: id, Outcome: model.OutcomeInvalidArgument})
}

func (r *lockReplier) keepConflict(conflict stored.Conflict) {
	r.conflicts[conflict.Txn] = &conflict
	r.env.context.Schedule(conflictRetention, func() {
		if r.mayRepeatFailure(conflict.Txn) {
			r.keepConflict(conflict)
		} else {
			delete(r.conflicts, conflict.Txn)
		}
	})
}

// mayRepeatFailure reports whether the table can still answer a repeated request of id with its failure.
func (r *lockReplier) mayRepeatFailure(id model.TxnID) bool {
	txn := r.stager.txns.find(id)
	return r.env.isCurrent && txn != nil && txn.State.phase == phaseFailed
}

// getConflictKey returns nil if no conflict of id is kept.
func (r *lockReplier) getConflictKey(id model.TxnID) []byte {
	if conflict := r.conflicts[id]; conflict != nil {
		return []byte(conflict.Key)
	}
	return nil
}

func (r *lockReplier) listRecentConflicts() (conflicts []stored.Conflict) {
	ids := sortTxnIDs(r.conflicts)
	for index, id := range ids {
		if index >= len(ids)-maxCarriedConflicts || r.mayRepeatFailure(id) {
			conflicts = append(conflicts, *r.conflicts[id])
		}
	}
	return conflicts
}

func makeConflictReply(conflict *stored.Conflict) wire.FailureReply {
	return wire.FailureReply{Outcome: conflict.Outcome, Key: conflict.Key, Blocker: wire.Blocker{Txn: conflict.BlockerID, Label: conflict.BlockerLabel}}
}

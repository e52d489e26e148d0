package shard

import (
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
)

// lockReleaser ends locks as soon as pins and fences allow.
type lockReleaser struct {
	env           *environment
	locks         *lockTable
	txns          *txnRegistry
	detector      *deadlock.Detector
	waits         *waitManager
	largeReleases *releaseQueue
	restrictor    *restrictor
	stager        *commitStager
	tokens        *tokenLogger

	// queuedCount is the number of this table's entries in largeReleases. Their transactions
	// may have left txns, so a handover must wait for them, or its image would be inconsistent.
	queuedCount int
}

// endUnlessCommitting ends a transaction that has not proposed its writes.
func (r *lockReleaser) endUnlessCommitting(txn *transaction, outcome model.Outcome) {
	if !txn.State.hasProposedWrites() {
		r.endTxn(txn, outcome)
	}
}

// endWhenRevoked is endUnlessCommitting for a transaction whose client may still claim its locks.
func (r *lockReleaser) endWhenRevoked(txn *transaction, outcome model.Outcome) {
	r.restrictor.runWhenRevoked(txn, func() { r.endUnlessCommitting(txn, outcome) })
}

// revokeTxn is endWhenRevoked without a message from the transaction's coordinator, which may still ask for a vote.
// It then calls done, unless the owner has changed.
func (r *lockReleaser) revokeTxn(txn *transaction, done func()) {
	r.restrictor.runWhenRevoked(txn, func() {
		r.txns.watermarks.recordRevocation(txn)
		r.endUnlessCommitting(txn, model.OutcomeLockLost)
		done()
	})
}

// endTxn ends the wait and the locks of txn, and removes it. Unless txn has proposed writes, the cause must be a message
// from its coordinator, because a later commit request without writes counts as repeated, and gets a yes vote.
func (r *lockReleaser) endTxn(txn *transaction, outcome model.Outcome) {
	txn.State.end()
	r.endToken(txn) // A pin may defer the release beyond the entry that has the vote or the commit.
	r.releaseWhenUnpinned(txn, outcome)
}

// endToken does nothing if the token of txn has already ended.
func (r *lockReleaser) endToken(txn *transaction) {
	if state := &txn.State; !state.isTokenEnded && !state.isReleased() {
		state.isTokenEnded = true
		r.tokens.endToken(state.token)
	}
}

func (r *lockReleaser) releaseWhenUnpinned(txn *transaction, outcome model.Outcome) {
	if r.detector.IsPinned(txn.ID) {
		r.detector.RunWhenUnpinned(txn.Share().ID, func() { r.releaseWhenUnpinned(txn, outcome) })
		return
	}
	if txn.Wait != nil {
		r.waits.withdraw(txn, outcome)
	}
	if state := &txn.State; !state.isReleased() {
		r.endToken(txn)
		state.releaseLocks()
		if state.phase == phaseStaged {
			r.stager.settleCommit(txn, 0)
		}
		if len(txn.Grants) > 0 {
			r.env.recorder.recordRelease(txn.ID, outcome)
		}
		if !state.isFenced || seededbug.IsActive(seededbug.EarlyRegrant) {
			r.freeRows(txn)
		}
		if state.isFenced {
			r.detector.ReportRelease(txn.ID)
		}
	}
	r.txns.removeIfDone(txn)
}

// freeRows makes the rows of a released and unfenced transaction grantable. Those of a large one are freed in a
// later iteration. Until then they block others as a fence would, but not for longer than the queue takes to drain.
func (r *lockReleaser) freeRows(txn *transaction) {
	if len(txn.Grants) <= maxImmediateReleaseLocks {
		r.freeRowsNow(txn)
		return
	}
	r.queuedCount++
	txn.Share()
	r.largeReleases.add(func() {
		r.queuedCount--
		r.freeRowsNow(txn)
	})
}

func (r *lockReleaser) freeRowsNow(txn *transaction) {
	r.locks.Release(txn)
	r.env.markDirty()
	if victim := txn.State.victim; victim != nil && victim.cycleClosedAt != 0 {
		r.env.stats.CycleLifetimes.Observe(time.Duration(r.env.context.NextTimestamp() - victim.cycleClosedAt))
	}
}

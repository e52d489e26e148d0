package shard

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

func (t *table) handleRelease(release *wire.Release) {
	switch txn := t.txns[release.Txn]; {
	case txn == nil:
	case txn.State.phase >= phasePreparing:
		t.abortPrepared(txn, release.Outcome)
	default:
		t.endUnprepared(txn, release.Outcome)
	}
}

// endUnprepared ends a transaction unless it has begun to commit.
func (t *table) endUnprepared(txn *transaction, outcome model.Outcome) {
	if txn.State.phase < phaseCommitting {
		t.endTxn(txn, outcome)
	}
}

// endTxn ends the wait and the locks of txn, and forgets it.
func (t *table) endTxn(txn *transaction, outcome model.Outcome) {
	txn.State.isEnded = true
	t.releaseWhenUnpinned(txn, outcome)
}

func (t *table) releaseWhenUnpinned(txn *transaction, outcome model.Outcome) {
	if t.detector.IsPinned(txn.ID) {
		t.detector.RunWhenUnpinned(txn.ID, func() { t.releaseWhenUnpinned(txn, outcome) })
		return
	}
	if txn.Wait != nil {
		t.withdraw(txn, outcome)
	}
	if state := &txn.State; !state.isReleased {
		state.isReleased = true
		if len(txn.Grants) > 0 {
			t.appendEvent(eventlog.Record{Type: eventlog.Release, Txn: txn.ID, Outcome: outcome})
		}
		if !state.isFenced || seededbug.IsActive(seededbug.EarlyRegrant) {
			t.freeRows(txn)
		}
		if state.isFenced {
			t.detector.ReportRelease(txn.ID)
		}
	}
	t.removeTxnIfDone(txn)
}

// freeRows makes the rows of a released and unfenced transaction grantable.
func (t *table) freeRows(txn *transaction) {
	if len(txn.Grants) > maxImmediateReleaseLocks {
		t.queueLargeRelease(txn)
	} else {
		t.freeRowsNow(txn)
	}
}

func (t *table) freeRowsNow(txn *transaction) {
	t.locks.Release(txn)
	t.markDirty()
	if victim := txn.State.victim; victim != nil && victim.cycleClosedAt != 0 {
		t.stats.CycleLifetimes.observe(time.Duration(t.Context.NextTimestamp() - victim.cycleClosedAt))
	}
}

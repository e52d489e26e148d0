package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// reclaimDuration is how long a new epoch accepts claims for the locks of the previous one.
	reclaimDuration = 5 * time.Second
	// reservationDuration covers a client's detection of a silent coordinator, and its resume on another.
	reservationDuration = 700 * time.Millisecond
)

// reclaimPeriod is what a new epoch tracks so that it restores only locks that nobody else has been granted since.
// Comparing values instead would let two transactions hold conflicting locks, as their clients see it, and both commit (P6).
// Its maps are nil outside the period. A handover ends it.
type reclaimPeriod struct {
	env   *environment
	locks *lockTable

	previous endedEpoch
	// failureTime is a Timestamp at which the previous leader probably still served.
	failureTime model.Timestamp
	// grantedModes has the strongest mode in which this epoch has granted or restored each row.
	grantedModes map[string]rowModes
	// closedTxns may not reclaim: they have done so, have ended, or were reported as not committed.
	closedTxns map[model.TxnID]bool
	// reservations has a placeholder holder for each row whose waiters have returned before its holder.
	reservations map[string]*transaction
	// reservers has the transaction that may end each reservation which only a wire.ActionReserve has asked for.
	reservers map[string]model.TxnID
}

// rowModes keeps restored locks apart, because they do not exclude the claim of a commit that had released the row before them.
type rowModes struct{ granted, restored model.Mode }

func (p *reclaimPeriod) start(previous endedEpoch) {
	context := p.env.context
	p.previous = previous
	p.failureTime = context.NextTimestamp() - model.Timestamp(2*p.env.cluster.Timers.Election+p.env.cluster.Timers.Lease)
	p.grantedModes, p.closedTxns, p.reservations = map[string]rowModes{}, map[model.TxnID]bool{}, map[string]*transaction{}
	p.reservers = map[string]model.TxnID{}
	context.Schedule(reservationDuration, func() {
		for _, key := range slices.Sorted(maps.Keys(p.reservations)) {
			p.endReservation(key)
		}
		p.reservations, p.reservers = nil, nil
	})
	context.Schedule(reclaimDuration, p.refuseClaims)
}

func (p *reclaimPeriod) refuseClaims() { p.grantedModes, p.closedTxns = nil, nil }

func (p *reclaimPeriod) observeGrant(grant *lockRequest) {
	if p.grantedModes != nil {
		p.raiseModes(grant.GetKey(), rowModes{granted: grant.Mode})
	}
}

func (p *reclaimPeriod) raiseModes(key string, added rowModes) {
	known := p.grantedModes[key]
	p.grantedModes[key] = rowModes{max(known.granted, added.granted), max(known.restored, added.restored)}
}

func (p *reclaimPeriod) closeTxn(id model.TxnID) {
	if p.closedTxns != nil {
		p.closedTxns[id] = true
	}
}

// isClaimExpected reports whether the client of a transaction that is not in the table may just be resuming it.
func (p *reclaimPeriod) isClaimExpected(id model.TxnID) bool {
	return p.reservations != nil && !p.closedTxns[id]
}

// reserveRow keeps the row of a returning wait closed, so that the holder that blocked it can still reclaim it.
// A recent first request may only have been sent to the failed node, and then has no such holder.
func (p *reclaimPeriod) reserveRow(request *wire.LockRequest) {
	if p.reservations == nil || len(request.HeldShards) == 0 && request.QueuedAt > p.failureTime && !request.IsRequeued {
		return
	}
	key := string(request.Keys[0])
	delete(p.reservers, key)
	p.tryReserve(key)
}

func (p *reclaimPeriod) tryReserve(key string) (isReserved bool) {
	if _, wasHeld := p.grantedModes[key]; wasHeld || p.reservations == nil || len(p.locks.GetHolders(key)) > 0 {
		return false
	}
	p.reservations[key] = &transaction{State: txnState{status: statusEnded}}
	p.locks.Restore(p.reservations[key], key, model.Exclusive, 0)
	return true
}

func (p *reclaimPeriod) updateReservations(claim *wire.Claim) {
	for _, claimed := range claim.Grants {
		if claim.Action == wire.ActionReserve && p.tryReserve(claimed.Key) {
			p.reservers[claimed.Key] = claim.Txn
		} else if claim.Action == wire.ActionUnreserve && p.reservers[claimed.Key] == claim.Txn {
			p.endReservation(claimed.Key)
		}
	}
}

func (p *reclaimPeriod) endReservation(key string) {
	if placeholder := p.reservations[key]; placeholder != nil {
		delete(p.reservations, key)
		p.locks.Release(placeholder)
		p.env.markDirty()
	}
}

func (p *reclaimPeriod) canRestore(claim *wire.Claim) bool {
	if hasReadLostWrite := claim.Dependency > p.previous.lastCommit; hasReadLostWrite && !seededbug.IsActive(seededbug.ReclaimLostRead) {
		return false
	}
	isFromPreviousEpoch := claim.HeldEpoch == p.previous.number || seededbug.IsActive(seededbug.ReclaimFromAnyEpoch)
	isClosed := p.closedTxns[claim.Txn] && !seededbug.IsActive(seededbug.ReclaimAfterLookup)
	return p.grantedModes != nil && isFromPreviousEpoch && !isClosed &&
		!slices.ContainsFunc(claim.Grants, func(claimed wire.ClaimedGrant) bool { return p.isTaken(claim, claimed) })
}

// isTaken also finds the prepared locks, fences and reclaimed locks that conflict with claimed.
func (p *reclaimPeriod) isTaken(claim *wire.Claim, claimed wire.ClaimedGrant) bool {
	mode := seededbug.SelectValue(seededbug.ReclaimGrantedRow, p.grantedModes[claimed.Key].granted, 0)
	if claim.MayRepeatSteps { // It is ordered at its next lock point, and so after any holder that followed its release.
		mode = max(mode, p.grantedModes[claimed.Key].restored)
	}
	if holders := p.locks.GetHolders(claimed.Key); len(holders) > 0 && p.reservations[claimed.Key] == nil {
		mode = max(mode, holders[0].Mode)
	}
	return mode != 0 && max(mode, claimed.Mode) == model.Exclusive
}

// restoreGrants requires canRestore.
func (p *reclaimPeriod) restoreGrants(txn *transaction, claim *wire.Claim) {
	p.closeTxn(txn.ID)
	for index, claimed := range claim.Grants {
		p.endReservation(claimed.Key)
		p.raiseModes(claimed.Key, rowModes{restored: claimed.Mode})
		if held := p.locks.FindGrant(txn, []byte(claimed.Key)); held != nil {
			held.Mode = max(held.Mode, claimed.Mode)
		} else {
			p.locks.Restore(txn, claimed.Key, claimed.Mode, uint32(index+1))
		}
	}
	for _, grant := range txn.Grants {
		p.env.recorder.recordReclaim(grant)
	}
}

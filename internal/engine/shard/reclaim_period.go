package shard

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/escrow"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

const (
	// reclaimDuration is how long a new epoch accepts claims for the locks of the previous one.
	reclaimDuration = 5 * time.Second
	// reservationDuration covers a client's detection of a silent coordinator, and its resume on another.
	reservationDuration = 700 * time.Millisecond
	// claimIdleTimeout without a claim ends the reservations that no long wait has asked for. A busy row
	// often has no holder that will return, because the last one has committed or was never told of its grant.
	claimIdleTimeout = 2 * minOpeningDuration
)

// reclaimPeriod is what a new epoch tracks so that it restores only locks that nobody else has been granted since.
// Comparing values instead would let two transactions hold conflicting locks, as their clients see it, and both commit (P6).
// Its maps are nil outside the period. A handover ends it.
type reclaimPeriod struct {
	env      *environment
	locks    *lockTable
	accounts *escrow.Table
	held     *heldRequests
	prefixes *prefixLocker

	previous endedEpoch
	// failureTime is a Timestamp at which the previous leader probably still served.
	failureTime model.Timestamp
	// grantedModes combines the modes in which this epoch has granted or restored each row.
	grantedModes map[string]rowModes
	overlaps     overlapHistory
	// closedTxns may not reclaim: they have done so, have ended, or were reported as not committed.
	closedTxns map[model.TxnID]bool
	// reservations has the rows that stay closed until their holder returns.
	reservations  map[string]*reservation
	lastClaimTime time.Duration
}

type reservation struct {
	placeholder transaction
	// claimant, unless it is zero, has announced its claim with wire.ActionReserve.
	claimant model.TxnID
	// hasWaiter is set by a returning wait, and hasLongWait by one from before failureTime.
	hasWaiter, hasLongWait bool
}

// rowModes keeps restored locks apart, because they do not exclude the claim of a commit that had released the row before them.
type rowModes struct{ granted, restored model.Mode }

func (p *reclaimPeriod) start(previous endedEpoch) {
	context := p.env.context
	p.previous = previous
	p.failureTime = context.NextTimestamp() - model.Timestamp(2*p.env.cluster.Timers.Election+p.env.cluster.Timers.Lease)
	p.grantedModes, p.closedTxns, p.reservations = map[string]rowModes{}, map[model.TxnID]bool{}, map[string]*reservation{}
	p.lastClaimTime, p.overlaps = context.Now(), makeOverlapHistory(p.prefixes.txns.shareAll())
	context.Schedule(claimIdleTimeout, p.endShortReservations)
	context.Schedule(reservationDuration, func() {
		p.endReservations(func(*reservation) bool { return true })
		p.reservations = nil
		p.held.retryAllRequests() // See isClaimExpected.
	})
	context.Schedule(reclaimDuration, p.refuseClaims)
}

func (p *reclaimPeriod) endShortReservations() {
	delay := p.lastClaimTime + claimIdleTimeout - p.env.context.Now()
	if delay <= 0 {
		delay = claimIdleTimeout
		p.endReservations(func(r *reservation) bool { return !r.hasLongWait && r.claimant == model.TxnID{} })
	}
	if p.reservations != nil {
		p.env.context.Schedule(delay, p.endShortReservations)
	}
}

func (p *reclaimPeriod) endReservations(isSelected func(*reservation) bool) {
	for _, key := range slices.Sorted(maps.Keys(p.reservations)) {
		if isSelected(p.reservations[key]) {
			p.endReservation(key)
		}
	}
}

func (p *reclaimPeriod) refuseClaims() {
	p.grantedModes, p.closedTxns, p.overlaps = nil, nil, overlapHistory{}
	p.env.markDirty() // The flush answers the blockedClaims.
}

func (p *reclaimPeriod) observeGrant(grant *lockRequest) {
	if p.grantedModes != nil {
		mode := grant.Mode
		if isRowIncrement(grant) { // Its test did not count the reservations that are still to be claimed.
			mode = model.Exclusive
		}
		p.raiseModes(strings.Clone(grant.GetKey()), rowModes{granted: mode})
	}
}

func (p *reclaimPeriod) raiseModes(key string, added rowModes) {
	p.overlaps.observeScan(key, added.granted.Combine(added.restored))
	known := p.grantedModes[key]
	p.grantedModes[key] = rowModes{known.granted.Combine(added.granted), known.restored.Combine(added.restored)}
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
	if r := p.ensureReservation(string(request.Keys[0])); r != nil {
		r.hasWaiter, r.hasLongWait = true, r.hasLongWait || request.QueuedAt <= p.failureTime
	}
}

// ensureReservation returns nil if it is too late for one, or key has had a holder in this epoch.
func (p *reclaimPeriod) ensureReservation(key string) *reservation {
	if _, wasHeld := p.grantedModes[key]; !wasHeld && p.reservations != nil && len(p.locks.GetHolders(key)) == 0 {
		p.reservations[key] = &reservation{placeholder: transaction{State: txnState{status: statusEnded}}}
		p.locks.Restore(&p.reservations[key].placeholder, key, model.Exclusive, 0)
	}
	return p.reservations[key]
}

func (p *reclaimPeriod) updateReservations(claim *wire.Claim) {
	for _, claimed := range claim.Grants {
		if model.IsPrefixLockKey(claimed.Key) { // A placeholder would make it active without its writers.
			continue
		}
		if claim.Action == wire.ActionReserve {
			if r := p.ensureReservation(claimed.Key); r != nil {
				r.claimant = claim.Txn
			}
		} else if r := p.reservations[claimed.Key]; r != nil && r.claimant == claim.Txn {
			if r.claimant = (model.TxnID{}); !r.hasWaiter {
				p.endReservation(claimed.Key)
			}
		}
	}
}

func (p *reclaimPeriod) endReservation(key string) {
	if r := p.reservations[key]; r != nil {
		delete(p.reservations, key)
		p.locks.Release(&r.placeholder)
		p.env.markDirty()
	}
}

func (p *reclaimPeriod) canRestore(claim *wire.Claim) bool {
	return p.isValid(claim) && !p.hasOverlap(claim) && !slices.ContainsFunc(claim.Grants, func(claimed wire.ClaimedGrant) bool { return p.isTaken(claim, claimed) })
}

// awaitsRecoveredHolder reports whether only holders that this epoch has neither granted nor restored prevent canRestore.
func (p *reclaimPeriod) awaitsRecoveredHolder(claim *wire.Claim) bool {
	return p.isValid(claim) && !p.canRestore(claim) && !p.hasOverlap(claim) && !slices.ContainsFunc(claim.Grants, func(claimed wire.ClaimedGrant) bool {
		return p.grantedModes[claimed.Key].granted.Combine(p.grantedModes[claimed.Key].restored).ConflictsWith(claimed.Mode)
	})
}

// isValid is canRestore without the check of the rows.
func (p *reclaimPeriod) isValid(claim *wire.Claim) bool {
	if hasReadLostWrite := claim.Dependency > p.previous.lastCommit; hasReadLostWrite && !seededbug.IsActive(seededbug.ReclaimLostRead) {
		return false
	}
	isFromPreviousEpoch := claim.HeldEpoch == p.previous.number || seededbug.IsActive(seededbug.ReclaimFromAnyEpoch)
	isClosed := p.closedTxns[claim.Txn] && !seededbug.IsActive(seededbug.ReclaimAfterLookup)
	return p.grantedModes != nil && isFromPreviousEpoch && !isClosed
}

// isTaken also finds the prepared locks, fences and reclaimed locks that conflict with claimed.
func (p *reclaimPeriod) isTaken(claim *wire.Claim, claimed wire.ClaimedGrant) bool {
	mode := seededbug.SelectValue(seededbug.ReclaimGrantedRow, p.grantedModes[claimed.Key].granted, 0)
	if claim.MayRepeatSteps { // It is ordered at its next lock point, and so after any holder that followed its release.
		mode = mode.Combine(p.grantedModes[claimed.Key].restored)
	}
	if holders := p.locks.GetHolders(claimed.Key); len(holders) > 0 && p.reservations[claimed.Key] == nil {
		mode = mode.Combine(holders[0].Mode)
	}
	return mode.ConflictsWith(claimed.Mode)
}

// restoreGrants requires canRestore.
func (p *reclaimPeriod) restoreGrants(txn *transaction, claim *wire.Claim) {
	p.closeTxn(txn.ID)
	p.activateClaimedPrefixes(claim)
	for index, claimed := range claim.Grants {
		p.endReservation(claimed.Key)
		p.raiseModes(claimed.Key, rowModes{restored: claimed.Mode})
		if held := p.locks.FindGrant(txn, []byte(claimed.Key)); held != nil {
			held.Mode = held.Mode.Combine(claimed.Mode)
		} else if grant := p.locks.Restore(txn, claimed.Key, claimed.Mode, uint32(index+1)); isRowIncrement(grant) {
			restoreReservation(p.accounts, grant, *claimed.Change, !claim.MayHaveVoted) // A vote needs no reservation, and a resume is tested again.
		}
	}
	p.restoreImpliedGrants(txn)
	for _, grant := range txn.Grants {
		p.env.recorder.recordGrantAs(grant, eventlog.GrantReclaimed)
	}
}

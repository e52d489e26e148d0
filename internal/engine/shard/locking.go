package shard

import (
	"cmp"
	"math"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// lockAcquirer decides whether each lock request is new, and then grants, queues or refuses it.
type lockAcquirer struct {
	env          *environment
	locks        *lockTable
	txns         *txnRegistry
	waits        *waitManager
	prefixes     *prefixLocker
	noWait       *noWaitChecker
	early        *earlyReleaser
	victims      *victimKeeper
	replier      *lockReplier
	reclaims     *reclaimPeriod
	restrictions *restrictionSet
	restores     *restoreKeeper
	cpu          *admission.CPUMarker
	isFull       func() bool
	// hasAborted reports whether this shard is known to have aborted a transaction as a victim.
	hasAborted func(model.TxnID) bool
}

func isWellFormed(request *wire.LockRequest) bool {
	isUndefined := func(mode model.Mode) bool { return mode < model.Shared || mode > model.Increment }
	keyCount := len(request.Keys)
	hasValidModes := !isUndefined(request.Mode) && (len(request.Modes) == 0 ||
		request.Action == wire.ActionTry && len(request.Modes) == keyCount && !slices.ContainsFunc(request.Modes, isUndefined))
	hasValidChanges := !request.HasIncrements() || len(request.Changes) == keyCount && (keyCount == 1 || request.Action != wire.ActionAcquire)
	return hasValidModes && hasValidChanges && request.Wait.Request > 0 && keyCount > 0 && keyCount <= math.MaxUint16 &&
		request.KeptKeyCount >= 0 && request.KeptKeyCount <= keyCount && (request.Scan == nil || isWellFormedScan(request))
}

func (a *lockAcquirer) handleRequest(request *wire.LockRequest) {
	if len(request.Keys) > 1 {
		a.prefetchKeys(request.Keys[1:])
	}
	id, coordinator := request.Wait, request.Owner.GetCoordinator(request.Wait.Txn)
	highestSerial := a.txns.watermarks.observeSerial(coordinator, request.Serial)
	if request.Serial <= highestSerial && !seededbug.IsActive(seededbug.AcceptLateDelegation) { // It may follow its recall or its withdrawal.
		request.Delegation = nil
	}
	switch txn := a.txns.borrow(id.Txn); {
	case !isWellFormed(request):
		a.replier.sendRefusal(id, request.Owner, model.OutcomeInvalidArgument)
	case txn == nil && request.Token == 0 && request.Serial <= highestSerial:
		a.env.context.SendToCoordinator(coordinator, &wire.RepeatRequest{Wait: id, Shard: a.env.shard, HighestSerial: highestSerial})
	case (txn == nil || txn.State.isReleased() || id.Request > txn.State.request.number) && a.restrictions.isReplaced(id.Txn, request.Owner):
		// The successor may have ended it.
		a.replier.send(request.Owner, wire.LockReply{Wait: id, Status: wire.LockNotOwner})
	case txn == nil && request.Token == 0:
		a.admitTxn(request)
	case txn != nil && txn.State.owner != request.Owner:
		a.replier.refuseWrongOwner(id, request.Owner, txn)
	case txn != nil && txn.State.isLiveIn(phasePrepared) && request.Owner.Generation > 0 && id.Request >= txn.State.request.number:
		a.readPreparedRows(txn, request)
	case txn != nil && txn.State.request.number < request.Owner.GetFirstRequest() && request.Owner.Generation > 0:
		a.handleFirstRequestOfOwner(txn, request)
	case txn != nil && id.Request < txn.State.request.number:
		// The coordinator has received the reply, or it would not have sent a later request.
	case txn != nil && id.Request == txn.State.request.number:
		a.repeatReply(txn, request)
	case request.Token == 0 && len(txn.Grants) == 0 && txn.State.isLiveIn(phaseIdle): // A try has left it without a lock.
		a.acquireLocks(txn, request)
	case !canContinue(txn, request.Token):
		a.replier.sendRefusal(id, request.Owner, model.OutcomeLockLost)
	case request.Action == wire.ActionReturn:
		a.returnLocks(txn, request)
	default:
		a.acquireLocks(txn, request)
	}
}

// admitTxn handles the first request of a transaction on this shard.
func (a *lockAcquirer) admitTxn(request *wire.LockRequest) {
	id, owner := request.Wait, request.Owner
	mayBeVictim := request.IsRequeued && len(request.HeldShards) > 0
	switch {
	case mayBeVictim && a.restrictions.mustRefuseCall(id.Txn, mayBeVictim, request.QueuedAt),
		owner.Generation > 0 && a.hasAborted(id.Txn): // Its resume has omitted the call that was aborted (P4).
		a.replier.sendRefusal(id, owner, model.OutcomeLockLost)
	case a.restores.isIncomplete():
		a.replier.send(owner, wire.LockReply{Wait: id, Status: wire.LockRestoring})
	case !request.IsAdmitted && a.isFull():
		a.replier.sendRefusal(id, owner, model.OutcomeOverloaded)
	default:
		a.markIfOverloaded(request)
		txn := a.txns.create(id.Txn, owner, string(request.Label))
		txn.State.className = a.env.buffers.classNames.findName(request)
		a.acquireLocks(txn, request)
	}
}

// handleFirstRequestOfOwner replaces the wait of an earlier owner. The new one knows the token only if there was a grant.
func (a *lockAcquirer) handleFirstRequestOfOwner(txn *transaction, request *wire.LockRequest) {
	if txn.State.isLiveIn(phaseWaiting) {
		if a.deferWhilePinned(txn, request) {
			return
		}
		a.waits.dropReplacedWait(txn)
	}
	if !canContinue(txn, cmp.Or(request.Token, txn.State.token)) {
		a.replier.sendRefusal(request.Wait, request.Owner, model.OutcomeLockLost)
		return
	}
	a.waits.probeOwner(txn)        // A grant of the replaced wait carried a floor.
	if holdsOnlyPrefixLocks(txn) { // The new owner may not know of them, and must list this shard before it waits (P7).
		txn.State.startRequest(request.Wait.Request)
		a.replier.sendGrant(txn, nil)
	} else {
		a.acquireLocks(txn, request)
	}
}

// readPreparedRows answers a pipelined call that is repeated after its prepare. The prepared writes are not
// applied yet, so the call reads the same values as before, and computes the same writes.
func (a *lockAcquirer) readPreparedRows(txn *transaction, request *wire.LockRequest) {
	isMissing := func(key []byte) bool {
		grant := a.locks.FindGrant(txn, key)
		return grant == nil || !grant.Mode.Covers(request.Mode) ||
			grant.Mode == model.Increment && (!grant.Reservation.IsReserved() || grant.Reservation.Change != request.Changes[0])
	}
	if request.Token != txn.State.token || slices.ContainsFunc(request.Keys, isMissing) {
		a.replier.sendRefusal(request.Wait, request.Owner, model.OutcomeLockLost)
		return
	}
	txn.State.startPreparedRead(request.Wait.Request)
	txn.State.request.class, txn.State.request.reads = request.Class, makeReadOptions(request, a.env.context.Now())
	if a.replier.increments.needsExclusiveMode(txn, request, 0) {
		a.replier.sendGrant(txn, nil)
	} else {
		a.replier.sendGrant(txn, request.Keys)
	}
}

// deferWhilePinned reports whether txn is pinned, and if so has its coordinator repeat request when that ends.
func (a *lockAcquirer) deferWhilePinned(txn *transaction, request *wire.LockRequest) (isDeferred bool) {
	if !a.waits.detector.IsPinned(txn.ID) {
		return false
	}
	a.repeatWhenUnpinned(txn.ID, txn, request)
	return true
}

// repeatWhenUnpinned has the coordinator of txn repeat request once pinned has no pin.
func (a *lockAcquirer) repeatWhenUnpinned(pinned model.TxnID, txn *transaction, request *wire.LockRequest) {
	repeat := &wire.RepeatRequest{Wait: request.Wait, Shard: a.env.shard}
	txn.Share()
	a.waits.detector.RunWhenUnpinned(pinned, func() { a.env.context.SendToCoordinator(getCoordinator(txn), repeat) })
}

// returnLocks undoes the end of a try. The grants that it has added are the last of txn, in the order of its keys.
// It has upgraded only kept keys, and every earlier grant has a lower number, also after a reclaim.
func (a *lockAcquirer) returnLocks(txn *transaction, request *wire.LockRequest) {
	if a.deferWhilePinned(txn, request) {
		return
	}
	txn.State.startRequest(request.Wait.Request)
	a.victims.returnLastGrants(txn, func(grant *lockRequest) bool {
		return grant.Number == request.ReturnedTry &&
			!slices.ContainsFunc(request.Keys[:request.KeptKeyCount], func(kept []byte) bool { return string(kept) == grant.GetKey() })
	})
	a.replier.sendGrant(txn, nil)
}

func (a *lockAcquirer) acquireLocks(txn *transaction, request *wire.LockRequest) {
	if request.Scan != nil && !a.prepareScan(txn, request) {
		return
	}
	txn.State.startRequest(request.Wait.Request)
	a.cpu.Charge(request.Class, len(request.Keys), 0)
	txn.State.request.class = request.Class
	txn.State.request.isTry = request.Action == wire.ActionTry
	txn.State.request.reads = makeReadOptions(request, a.env.context.Now())
	acceptDelegation(txn, request, a.env.shard)
	if request.QueuedAt != 0 && (request.Scan == nil || !request.Scan.SkipsLocked) { // A placeholder would make a prefix active without its writers.
		a.reclaims.reserveRow(request)
	}
	switch {
	case a.grantFreeKeys(txn, request):
	case txn.State.request.isTry, a.replier.increments.needsExclusiveMode(txn, request, 0):
		a.replier.sendGrant(txn, nil)
	case request.NoWait:
		txn.State.deferRequest()
		a.noWait.addRequest(txn.Share(), request)
	default:
		a.prefixes.startWait(txn, request)
	}
}

// grantFreeKeys answers the last request of txn with the keys before the first that is blocked.
// It does nothing and returns false if there are none.
func (a *lockAcquirer) grantFreeKeys(txn *transaction, request *wire.LockRequest) bool {
	var count uint16
	startedAt := a.env.recorder.lastRecord.Timestamp // A key may be repeated.
	for index, key := range request.Keys {
		number := txn.State.request.number
		if !txn.State.request.isTry {
			number += uint32(count)
		} else if !a.canTry(txn, request, index) {
			break
		}
		if a.replier.increments.needsExclusiveMode(txn, request, index) {
			break
		}
		if a.prefixes.hasPrefixes() && !a.prefixes.tryLockPrefixes(txn, key, request.GetMode(index), number, a.reclaims.observeGrant) {
			break
		}
		grant := a.acquireKey(txn, key, request.GetMode(index), number)
		if grant == nil {
			break
		}
		if isRowIncrement(grant) && grant.Reservation == nil {
			txn.Share() // Its account keeps the key.
			addReservation(grant, request.Changes[index])
		}
		if grant.Number == number && grant.Since <= startedAt {
			a.env.recorder.recordGrant(grant)
			a.reclaims.observeGrant(grant)
		}
		count++
	}
	if count > 0 {
		txn.State.grantKeys(count)
		a.replier.sendGrant(txn, request.Keys[:count])
	}
	return count > 0
}

// canTry excludes a key whose reply would wait, and an upgrade that a return would have to undo. A refused increment also causes one.
func (a *lockAcquirer) canTry(txn *transaction, request *wire.LockRequest, index int) bool {
	key := request.Keys[index]
	if index >= request.KeptKeyCount || index > 0 && txn.State.hasIncrements {
		if held := a.locks.FindGrant(txn, key); held != nil && !held.Mode.Covers(request.GetMode(index)) {
			return false
		}
	}
	return !a.replier.mustWaitForWriter(txn, string(key))
}

// acquireKey returns nil if the request would have to wait.
func (a *lockAcquirer) acquireKey(txn *transaction, key []byte, mode model.Mode, number uint32) *lockRequest {
	grant := a.locks.TryAcquire(txn, key, mode, number)
	if grant == nil && txn.State.request.reads.acceptsProvisional && a.early.releaseHolders(key) {
		grant = a.locks.TryAcquire(txn, key, mode, number)
	}
	if grant == nil && mode != model.Exclusive {
		grant = a.waits.passConvoy(txn, key, mode, number)
	}
	return grant
}

func (a *lockAcquirer) repeatReply(txn *transaction, request *wire.LockRequest) {
	txn.State.request.reads = makeReadOptions(request, a.env.context.Now())
	switch txn.State.phase {
	case phaseStaged:
		if isStagedByDelegation(txn) {
			a.replier.repeatStagedGrant(txn)
		}
	case phaseWaiting:
		acceptDelegation(txn, request, a.env.shard)
		a.waits.raiseRankFloor(request.Wait, request.Floor)
		a.waits.sendWaitNotice(txn)
	case phaseDeferred:
		a.noWait.addRequest(txn.Share(), request)
	case phaseFailed:
		a.replier.sendFailure(txn)
	case phaseIdle:
		a.replier.sendGrant(txn, request.Keys[:min(int(txn.State.request.grantedCount), len(request.Keys))])
	default:
	}
}

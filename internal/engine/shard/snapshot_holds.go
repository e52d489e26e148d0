package shard

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// holdBudgetFactor is the least ratio of all time to the time in which a table is held.
	holdBudgetFactor = 4
	// holdBudgetBurst is how far holds may run ahead of that budget.
	holdBudgetBurst = 50 * time.Millisecond
)

// snapshotHold is one question to the coordinators of a table's exclusive and increment holders: which have passed their order point?
// Unless it is a probe, the answer stays true until it ends: the table grants nothing, and the others do not pass theirs.
type snapshotHold struct {
	request           wire.SnapshotControl
	caller            caller
	number            model.Timestamp
	startTime, expiry time.Duration
	timer             *timers.Timer
	// grantCount is that of the recorder at the start. Timers and applied commands can still add a holder.
	grantCount uint64
	// deferredTxns have a deferred lock request. A probe that overtook it would find no wait, and be lost.
	deferredTxns map[model.TxnID]bool
	// orderedTxns has the exclusive holders that no coordinator has reported as held.
	orderedTxns                          []*transaction
	silentCoordinators, heldCoordinators []uint32
	// resumingTxns are held by an owner whose resume has not finished.
	resumingTxns []*transaction
	// onEnded has the owner changes that wait, because the hold has not asked those owners.
	onEnded []func()
}

func (h *snapshotHold) isProbe() bool { return h.request.Step == wire.StepProbe }

// holdKeeper runs the holds of a table. While a hold lasts, most of the table's messages wait here, in order.
type holdKeeper struct {
	env  *environment
	txns *txnRegistry
	// onAnswered is called once all coordinators of a hold have answered.
	onAnswered      func(*snapshotHold)
	deliverDeferred func([]deferredMessage)

	holds []*snapshotHold
	// blockingHold is the one of holds that is not a probe, or nil. Its duration bounds deferred.
	blockingHold *snapshotHold
	deferred     []deferredMessage
	// busyUntil is when the ended holds will have been paid for at holdBudgetFactor.
	busyUntil time.Duration
}

// canStart gives holds of all shards a larger burst, so that those of one tag cannot starve them.
func (k *holdKeeper) canStart(step wire.SnapshotStep) bool {
	burst := 2 * holdBudgetBurst
	if step == wire.StepHoldAndCut {
		burst = holdBudgetBurst
	}
	return (step == wire.StepProbe || k.blockingHold == nil) && k.busyUntil-k.env.context.Now() <= burst
}

// mayWrite reports whether txn can write a row with prefix without another grant, in a command not yet proposed.
func mayWrite(txn *transaction, prefix string) bool {
	state := &txn.State
	return state.isLiveIn(phaseStaged) ||
		(state.isLiveIn(phaseIdle) || state.getStatus() == statusLive && state.hasProposedPrepare()) && holdsPrefixForWriting(txn, prefix)
}

func holdsPrefixForWriting(txn *transaction, prefix string) bool {
	return slices.ContainsFunc(txn.Grants, func(grant *lockRequest) bool {
		return grant.Mode != model.Shared && strings.HasPrefix(grant.GetKey(), prefix)
	})
}

func (k *holdKeeper) startHold(from caller, request *wire.SnapshotControl) {
	hold := &snapshotHold{request: *request, caller: from, number: k.env.context.NextTimestamp(), grantCount: k.env.recorder.grantCount}
	query := wire.CommitHold{Shard: k.env.shard, Number: hold.number}
	if k.holds = append(k.holds, hold); !hold.isProbe() {
		k.blockingHold, query.Duration = hold, request.Duration
		hold.startTime, hold.deferredTxns = k.env.context.Now(), map[model.TxnID]bool{}
	}
	byCoordinator := map[uint32][]model.TxnID{}
	for _, txn := range k.txns.shareAll() {
		if mayWrite(txn, request.Prefix) {
			hold.orderedTxns = append(hold.orderedTxns, txn)
			byCoordinator[getCoordinator(txn)] = append(byCoordinator[getCoordinator(txn)], txn.ID)
		}
	}
	hold.silentCoordinators = slices.Sorted(maps.Keys(byCoordinator))
	for _, coordinator := range hold.silentCoordinators {
		query.Coordinator, query.Txns = coordinator, byCoordinator[coordinator]
		k.env.context.SendToCoordinator(coordinator, &query)
	}
	// The coordinators' holds start later and last longer, so they cover this one.
	duration := max(time.Duration(float64(request.Duration)*(1-config.MaxClockDrift)), 1)
	hold.expiry = k.env.context.Now() + duration
	hold.timer = k.env.context.Schedule(duration, func() { k.failHold(hold) })
	if len(hold.silentCoordinators) == 0 {
		k.onAnswered(hold)
	}
}

func (k *holdKeeper) handleReply(reply *wire.CommitHoldReply) {
	holdIndex := slices.IndexFunc(k.holds, func(hold *snapshotHold) bool { return hold.number == reply.Number })
	if holdIndex < 0 {
		return
	}
	hold := k.holds[holdIndex]
	index, isAwaited := slices.BinarySearch(hold.silentCoordinators, reply.Coordinator)
	if !isAwaited {
		return
	}
	if reply.IsRefused || !hold.addResumes(k.txns, reply.Resumes) {
		k.failHold(hold)
		return
	}
	hold.silentCoordinators = slices.Delete(hold.silentCoordinators, index, index+1)
	if len(reply.Txns) > 0 {
		hold.heldCoordinators = append(hold.heldCoordinators, reply.Coordinator)
	}
	slices.SortFunc(reply.Txns, model.TxnID.Compare)
	hold.orderedTxns = slices.DeleteFunc(hold.orderedTxns, func(txn *transaction) bool {
		_, isHeld := slices.BinarySearchFunc(reply.Txns, txn.ID, model.TxnID.Compare)
		return isHeld
	})
	if len(hold.silentCoordinators) == 0 {
		k.onAnswered(hold)
	}
}

// findHold returns the blocking hold if it belongs to id, and otherwise nil.
func (k *holdKeeper) findHold(id wire.SnapshotID) *snapshotHold {
	if hold := k.blockingHold; hold != nil && hold.request.Snapshot == id {
		return hold
	}
	return nil
}

// isIntact reports whether the answers of hold are complete and still true. Messages are handled before due timers.
func (k *holdKeeper) isIntact(hold *snapshotHold) bool {
	return len(hold.silentCoordinators) == 0 && hold.grantCount == k.env.recorder.grantCount && k.env.context.Now() < hold.expiry
}

func (k *holdKeeper) failHold(hold *snapshotHold) {
	hold.caller.sendStatus(wire.StatusRetry)
	k.endHold(hold)
}

func (k *holdKeeper) endHold(hold *snapshotHold) {
	hold.timer.Stop()
	k.holds = slices.DeleteFunc(k.holds, func(other *snapshotHold) bool { return other == hold })
	if hold.isProbe() {
		return
	}
	for _, coordinator := range slices.Concat(hold.heldCoordinators, hold.silentCoordinators) {
		k.env.context.SendToCoordinator(coordinator, &wire.CommitHold{Shard: k.env.shard, Number: hold.number, IsEnded: true})
	}
	k.blockingHold = nil
	k.busyUntil = max(k.busyUntil, hold.startTime) + holdBudgetFactor*(min(k.env.context.Now(), hold.expiry)-hold.startTime)
	for _, callback := range hold.onEnded {
		callback()
	}
	k.resumeDelivery()
}

func (k *holdKeeper) resumeDelivery() {
	deferred := k.deferred
	k.deferred = nil
	k.env.markDirty()
	k.deliverDeferred(deferred)
}

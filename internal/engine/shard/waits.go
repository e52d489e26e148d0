package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/locktable"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// waitManager keeps the lock queues, the detector's waits and the transactions' phases in step.
type waitManager struct {
	env      *environment
	locks    *lockTable
	txns     *txnRegistry
	detector *deadlock.Detector
	replier  *lockReplier
	reclaims *reclaimPeriod
	// convoyTimer is pending while the table has convoys, unless isConvoyCheckDue.
	convoyTimer      *timers.Timer
	isConvoyCheckDue bool
}

// startWait queues, records and reports a new request.
func (m *waitManager) startWait(txn *transaction, request *wire.LockRequest) {
	request.Floor = max(request.Floor, txn.State.request.rankFloor)
	class := locktable.ClassHolder
	if request.Floor > 0 { // Only a lock with waiters raises its holders' floors.
		class = locktable.ClassQueueBlocker
	} else if len(request.HeldShards) == 0 {
		class = locktable.ClassEntrant
	}
	wait := m.enqueue(txn, request, class)
	if request.QueuedAt != 0 && !wait.IsUpgrade { // Only the last remaining upgrader can be granted, so their order is irrelevant.
		m.locks.MoveAhead(wait, func(other *lockRequest) bool { return other.Txn.State.waiting.queuedAt > request.QueuedAt })
	}
	wait.Since = m.env.recorder.append(makeWaitRecord(wait, request.Priority, request.Age))
	m.sendWaitNotice(txn)
	if request.QueuedAt == 0 { // A holder would count a wait that continues after a failure or a resume as a second waiter.
		m.sendWaiterNotices(wait)
	}
	if wait.DetectStall(m.env.context.Now()) {
		m.sendStallNotice(wait, 0)
	}
	m.env.markDirty() // A reader that has passed a writer may be grantable.
}

// enqueue makes txn wait for the first key of request. The caller records the wait.
func (m *waitManager) enqueue(txn *transaction, request *wire.LockRequest, class locktable.Class) *lockRequest {
	now := m.env.context.NextTimestamp()
	details := &waitDetails{queuedAt: cmp.Or(request.QueuedAt, now)}
	txn.State.startWait(details)
	wait := m.locks.Enqueue(txn, request.Keys[0], request.Mode, request.Wait.Request, class)
	details.startTime, details.holderClass = m.env.context.Now(), findHolderClass(wait)
	if isRowIncrement(wait) || request.MayDowngrade() && !wait.IsUpgrade {
		addReservation(wait, request.Changes[0])
	}
	if request.TimeToDeadline > 0 {
		wait.Deadline = m.env.context.Now() + request.TimeToDeadline
	}
	if request.Timeout > 0 {
		details.deadline = m.env.context.Now() + request.Timeout
		details.timer = m.env.context.Schedule(request.Timeout, func() { m.expireWait(txn) })
	}
	m.env.stats.WaitCount++
	m.scheduleConvoyCheck()
	m.detector.AddWait(deadlock.Wait{
		ID:         request.Wait,
		Key:        wait.GetKey(),
		Priority:   request.Priority,
		IsUpgrade:  wait.IsUpgrade,
		Age:        request.Age,
		QueuedAt:   now,
		TimeoutAt:  details.deadline,
		Floor:      request.Floor,
		Hint:       request.Hint,
		HeldShards: request.HeldShards,
	})
	return wait
}

// expireWait ends a wait at its timeout. If the row has just become free, the next flush grants it instead.
func (m *waitManager) expireWait(txn *transaction) {
	const maxGrantDelay = 100 * time.Millisecond // a table without a lease grants nothing
	if details := txn.State.waiting; m.findBlocker(txn.Wait) == nil && m.env.context.Now() < details.deadline+maxGrantDelay {
		details.timer = m.env.context.Schedule(time.Millisecond, func() { m.expireWait(txn) })
		return
	}
	m.withdrawWhenUnpinned(txn, seededbug.SelectValue(seededbug.TimeoutAsDeadlock, model.OutcomeLockTimeout, model.OutcomeDeadlock))
}

func (m *waitManager) raiseRankFloor(wait model.WaitID, floor deadlock.Rank) {
	m.detector.RaiseFloor(wait, floor)
}

// handleProbe learns from a probe for id that somebody waits for that transaction.
func (m *waitManager) handleProbe(id model.TxnID) {
	if txn := m.txns.find(id); txn != nil && txn.Wait != nil {
		m.locks.MarkAsQueueBlocker(txn.Wait)
		m.env.markDirty()
	}
}

// promote moves wait ahead of all requests except upgrades.
func (m *waitManager) promote(wait *lockRequest) {
	if m.locks.Promote(wait) {
		m.env.recorder.append(eventlog.Record{Type: eventlog.Promote, Txn: wait.Txn.ID, Request: wait.Number})
	}
}

func (m *waitManager) mayHaveGrantableWaiters() bool {
	return m.locks.HasGrantableWaiters() || m.isConvoyCheckDue
}

// grantWaiters must be called under the lease.
func (m *waitManager) grantWaiters() {
	m.locks.GrantWaiters(m.env.context.Now(), m.finishWait)
	if m.isConvoyCheckDue {
		m.checkConvoys()
	}
}

func (m *waitManager) grantOutOfOrder(wait *lockRequest) {
	if grant := m.locks.GrantIfCompatible(wait); grant != nil {
		m.env.stats.OutOfOrderGrants++
		m.finishWait(grant)
	}
}

// finishWait records and reports the grant of a queued request.
func (m *waitManager) finishWait(grant *lockRequest) {
	m.env.recorder.recordGrant(grant)
	m.reportGrant(grant)
}

// reportGrant follows the record of the grant of a queued request.
func (m *waitManager) reportGrant(grant *lockRequest) {
	m.reclaims.observeGrant(grant)
	m.countEndedWait(grant)
	m.stopTracking(grant.Txn)
	grant.Txn.State.finishWait()
	grant.Txn.State.request.hasQueue = grant.HasWaiters()
	if model.IsPrefixLockKey(grant.GetKey()) { // See prefixLocker.startWait. A handover loses the range of a scan.
		grant.Txn.State.request.grantedCount = 0
		m.replier.sendGrant(grant.Txn, nil)
		return
	}
	m.replier.sendGrant(grant.Txn, [][]byte{[]byte(grant.GetKey())})
}

// stopTracking ends the timeout and the detection of a wait that has left its queue.
func (m *waitManager) stopTracking(txn *transaction) {
	txn.State.waiting.timer.Stop()
	m.txns.held.retryRequests(txn.ID)
	txn.State.request.rankFloor = m.detector.RemoveWait(txn.ID)
}

func (m *waitManager) handleWithdrawal(withdrawal *wire.Withdrawal) {
	m.txns.watermarks.observeSerial(withdrawal.Owner.GetCoordinator(withdrawal.Wait.Txn), withdrawal.Serial)
	txn := m.txns.find(withdrawal.Wait.Txn)
	if txn != nil && !isStagedByDelegation(txn) {
		txn.State.request.delegation = nil
	}
	switch {
	case txn != nil && txn.State.owner != withdrawal.Owner:
		m.replier.refuseWrongOwner(withdrawal.Wait, withdrawal.Owner, txn)
	case isStagedByDelegation(txn) && withdrawal.Wait.Request == txn.State.request.number: // Others may have read its writes (P9).
		m.replier.repeatStagedGrant(txn)
	case txn != nil && txn.State.isLiveIn(phaseIdle) && withdrawal.Wait.Request > txn.State.request.number:
		txn.State.startRequest(withdrawal.Wait.Request) // The request may follow, and must not wait then (P1).
		m.replier.failRequest(txn, withdrawal.Outcome)
	case txn == nil || txn.State.isRequestGranted():
		m.replier.sendRefusal(withdrawal.Wait, withdrawal.Owner, withdrawal.Outcome)
	case txn.State.phase == phaseWaiting:
		wait := txn.Wait
		m.detector.RunWhenUnpinned(txn.ID, func() { m.finishWithdrawal(txn, wait, withdrawal) })
	case withdrawal.Wait.Request > txn.State.request.number:
		// A later request than the one that failed here was lost or refused, and is not pending either.
		m.replier.sendRefusal(withdrawal.Wait, withdrawal.Owner, withdrawal.Outcome)
	case txn.State.phase == phaseDeferred:
		m.replier.failRequest(txn, withdrawal.Outcome)
	case txn.State.phase == phaseFailed:
		m.replier.sendFailure(txn)
	}
}

// finishWithdrawal runs once txn is not pinned. wait is the one that withdrawal has found.
func (m *waitManager) finishWithdrawal(txn *transaction, wait *lockRequest, withdrawal *wire.Withdrawal) {
	switch isOfEarlierOwner := withdrawal.Wait.Request > txn.State.request.number; {
	case txn.State.owner != withdrawal.Owner: // A resume has come during the pin, and gets the wait's own reply.
		m.replier.refuseWrongOwner(withdrawal.Wait, withdrawal.Owner, txn)
	case txn.Wait == wait:
		if m.withdraw(txn, withdrawal.Outcome); isOfEarlierOwner { // The request that replaces it was lost.
			m.replier.sendRefusal(withdrawal.Wait, withdrawal.Owner, withdrawal.Outcome)
		}
	case isOfEarlierOwner: // The wait's own reply names that owner's request.
		m.handleWithdrawal(withdrawal)
	}
}

// withdrawWhenUnpinned ends the current wait of txn with outcome, unless a grant or a deadlock ends it first.
func (m *waitManager) withdrawWhenUnpinned(txn *transaction, outcome model.Outcome) {
	wait := txn.Wait
	m.detector.RunWhenUnpinned(txn.ID, func() {
		if txn.Wait == wait {
			m.withdraw(txn, outcome)
		}
	})
}

func (m *waitManager) withdraw(txn *transaction, outcome model.Outcome) {
	m.env.recorder.append(eventlog.Record{Type: eventlog.Withdraw, Txn: txn.ID, Request: txn.Wait.Number, Outcome: outcome})
	if outcome == model.OutcomeLockTimeout {
		key, blocker := txn.Wait.GetKey(), m.findBlocker(txn.Wait)
		m.dequeue(txn)
		m.replier.failWithConflict(txn, outcome, key, blocker)
		return
	}
	m.dequeue(txn)
	m.replier.failRequest(txn, outcome)
}

// dropReplacedWait ends the unpinned wait of an earlier owner without a reply. The transaction continues.
func (m *waitManager) dropReplacedWait(txn *transaction) { m.dropWait(txn, model.OutcomeLockLost) }

func (m *waitManager) dropWait(txn *transaction, recordedOutcome model.Outcome) {
	m.env.recorder.append(eventlog.Record{Type: eventlog.Withdraw, Txn: txn.ID, Request: txn.Wait.Number, Outcome: recordedOutcome})
	replaced, _ := m.detector.GetWait(txn.ID)
	m.dequeue(txn)
	txn.State.dropWait()
	txn.State.request.rankFloor = replaced.Floor
}

// probeOwner repeats the probes of the contended locks of txn, which its owner may not have received.
func (m *waitManager) probeOwner(txn *transaction) {
	if slices.ContainsFunc(txn.Grants, (*lockRequest).HasWaiters) {
		m.detector.RepairHolder(txn.ID)
	}
}

// findBlocker prefers an open transaction to one whose rows are fenced or about to be freed.
func (m *waitManager) findBlocker(wait *lockRequest) *transaction {
	if blocker := m.locks.FindBlocker(wait.Txn, wait.GetKey(), wait.Mode, mayBeOpen); blocker != nil {
		return blocker
	}
	return m.locks.FindBlocker(wait.Txn, wait.GetKey(), wait.Mode, func(*transaction) bool { return true })
}

// dequeue removes the wait of txn. The caller makes the transition out of phaseWaiting.
func (m *waitManager) dequeue(txn *transaction) {
	m.countEndedWait(txn.Wait)
	m.locks.Withdraw(txn)
	m.stopTracking(txn)
	m.env.markDirty()
}

package shard

import (
	"slices"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// A shard refuses new transactions above this replication backlog or number of locked rows.
const (
	maxUnappliedBytes = 32 << 20
	maxLockedRows     = 1 << 20
)

func (t *table) handleLockRequest(request *wire.LockRequest) {
	id := request.Wait
	txn := t.txns[id.Txn]
	switch {
	case len(request.Keys) == 0 || id.Request == 0 || request.Mode != model.Shared && request.Mode != model.Exclusive:
		t.sendLockFailure(id, model.OutcomeInvalidArgument, nil)
	case txn == nil && request.Token == 0:
		if !request.IsAdmitted &&
			(t.unappliedBytes > maxUnappliedBytes || t.locks.GetLockCount() > maxLockedRows || t.IsOverloaded()) {
			t.sendLockFailure(id, model.OutcomeOverloaded, nil)
			return
		}
		t.lastToken++
		t.acquireLocks(t.addTxn(id.Txn, txnState{token: t.lastToken}), request)
	case txn != nil && id.Request <= txn.State.request:
		if id.Request == txn.State.request {
			t.repeatLockReply(txn, request)
		}
	case !canContinue(txn, request.Token):
		t.sendLockFailure(id, model.OutcomeLockLost, nil)
	default:
		t.acquireLocks(txn, request)
	}
}

// canContinue reports whether txn is idle and still has every lock that it was granted under token.
func canContinue(txn *transaction, token uint64) bool {
	return txn != nil && txn.State.token == token && txn.State.phase == phaseLocking &&
		!txn.State.isReleased && !txn.State.isEnded && txn.Wait == nil
}

func (t *table) acquireLocks(txn *transaction, request *wire.LockRequest) {
	state := &txn.State
	state.request = request.Wait.Request
	state.grantedCount = 0
	state.floor = 0
	for _, key := range request.Keys {
		number := state.request + state.grantedCount
		grant := t.locks.TryAcquire(txn, key, request.Mode, number)
		if grant == nil {
			break
		}
		if grant.Number == number {
			t.recordGrant(grant)
		}
		state.grantedCount++
	}
	switch {
	case state.grantedCount > 0:
		t.sendGrant(txn, request.Keys[:state.grantedCount])
	case request.NoWait:
		t.failRequest(txn, model.OutcomeLockNotAvailable)
	default:
		wait := t.enqueue(txn, request)
		wait.Since = t.appendEvent(makeWaitRecord(wait, request.Priority, request.Age))
	}
}

// enqueue makes txn wait for the first key of request.
func (t *table) enqueue(txn *transaction, request *wire.LockRequest) *lockRequest {
	wait := t.locks.Enqueue(txn, request.Keys[0], request.Mode, request.Wait.Request)
	details := &waitDetails{label: string(request.Label)}
	if request.Timeout > 0 {
		details.deadline = t.Context.Now() + request.Timeout
		details.timer = t.Context.Schedule(request.Timeout, func() {
			t.withdrawWhenUnpinned(txn,
				seededbug.SelectValue(seededbug.TimeoutAsDeadlock, model.OutcomeLockTimeout, model.OutcomeDeadlock))
		})
	}
	txn.State.waiting = details
	t.stats.WaitCount++
	t.detector.AddWait(deadlock.Wait{
		ID:         request.Wait,
		Key:        wait.GetKey(),
		Priority:   request.Priority,
		IsUpgrade:  wait.IsUpgrade,
		Age:        request.Age,
		QueuedAt:   t.Context.NextTimestamp(),
		Floor:      request.Floor,
		HeldShards: slices.Clone(request.HeldShards),
	})
	return wait
}

func (t *table) repeatLockReply(txn *transaction, request *wire.LockRequest) {
	switch state := &txn.State; {
	case txn.Wait != nil:
		t.detector.RaiseFloor(request.Wait, request.Floor)
	case state.phase == phaseFailed:
		t.sendFailedOutcome(txn)
	case state.phase == phaseLocking:
		t.sendGrant(txn, request.Keys[:min(int(state.grantedCount), len(request.Keys))])
	}
}

// finishWait records and reports the grant of a queued request.
func (t *table) finishWait(grant *lockRequest) {
	t.recordGrant(grant)
	t.clearWait(grant.Txn)
	grant.Txn.State.grantedCount = 1
	t.sendGrant(grant.Txn, [][]byte{[]byte(grant.GetKey())})
}

func (t *table) clearWait(txn *transaction) {
	txn.State.waiting.timer.Stop()
	txn.State.waiting = nil
	txn.State.floor = t.detector.RemoveWait(txn.ID)
}

func (t *table) handleWithdrawal(withdrawal *wire.Withdrawal) {
	switch txn := t.txns[withdrawal.Wait.Txn]; {
	// A later request than the one that failed here was lost or refused, and is not pending either.
	case txn == nil || txn.Wait == nil && (txn.State.phase == phaseLocking || withdrawal.Wait.Request > txn.State.request):
		t.sendLockFailure(withdrawal.Wait, withdrawal.Outcome, nil)
	case txn.State.phase == phaseFailed:
		t.sendFailedOutcome(txn)
	case txn.Wait != nil:
		t.withdrawWhenUnpinned(txn, withdrawal.Outcome)
	}
}

// withdrawWhenUnpinned ends the current wait of txn with outcome, unless a grant or a deadlock ends it first.
func (t *table) withdrawWhenUnpinned(txn *transaction, outcome model.Outcome) {
	wait := txn.Wait
	t.detector.RunWhenUnpinned(txn.ID, func() {
		if txn.Wait == wait {
			t.withdraw(txn, outcome)
		}
	})
}

func (t *table) withdraw(txn *transaction, outcome model.Outcome) {
	t.appendEvent(eventlog.Record{Type: eventlog.Withdraw, Txn: txn.ID, Request: txn.Wait.Number, Outcome: outcome})
	t.removeWait(txn)
	t.failRequest(txn, outcome)
}

func (t *table) removeWait(txn *transaction) {
	t.locks.Withdraw(txn)
	t.clearWait(txn)
	t.markDirty()
}

func (t *table) failRequest(txn *transaction, outcome model.Outcome) {
	txn.State.phase, txn.State.outcome = phaseFailed, outcome
	t.sendFailedOutcome(txn)
}

func (t *table) sendFailedOutcome(txn *transaction) {
	t.sendLockFailure(getLastRequestID(txn), txn.State.outcome, txn.State.getCertificate())
}

func (t *table) sendLockFailure(id model.WaitID, outcome model.Outcome, certificate []byte) {
	t.lockReply = wire.LockReply{Wait: id, Outcome: outcome, Certificate: certificate}
	t.Context.SendToCoordinator(id.Txn.Coordinator, &t.lockReply)
}

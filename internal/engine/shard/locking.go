package shard

import (
	"math"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// lockAcquirer decides whether each lock request is new, and then grants, queues or refuses it.
type lockAcquirer struct {
	env          *environment
	locks        *lockTable
	txns         *txnRegistry
	waits        *waitManager
	replier      *lockReplier
	isOverloaded func() bool
}

func isWellFormed(request *wire.LockRequest) bool {
	isModeDefined := request.Mode == model.Shared || request.Mode == model.Exclusive
	return isModeDefined && request.Wait.Request > 0 && len(request.Keys) > 0 && len(request.Keys) <= math.MaxUint16
}

func (a *lockAcquirer) handleRequest(request *wire.LockRequest) {
	id := request.Wait
	switch txn := a.txns.find(id.Txn); {
	case !isWellFormed(request):
		a.replier.sendRefusal(id, model.OutcomeInvalidArgument)
	case txn == nil && request.Token == 0:
		a.admitTxn(request)
	case txn != nil && id.Request < txn.State.request.number:
		// The coordinator has received the reply, or it would not have sent a later request.
	case txn != nil && id.Request == txn.State.request.number:
		a.repeatReply(txn, request)
	case !canContinue(txn, request.Token):
		a.replier.sendRefusal(id, model.OutcomeLockLost)
	default:
		a.acquireLocks(txn, request)
	}
}

// admitTxn handles the first request of a transaction on this shard.
func (a *lockAcquirer) admitTxn(request *wire.LockRequest) {
	if !request.IsAdmitted && a.isOverloaded() {
		a.replier.sendRefusal(request.Wait, model.OutcomeOverloaded)
		return
	}
	a.acquireLocks(a.txns.create(request.Wait.Txn), request)
}

func (a *lockAcquirer) acquireLocks(txn *transaction, request *wire.LockRequest) {
	txn.State.startRequest(request.Wait.Request)
	progress := &txn.State.request
	for _, key := range request.Keys {
		number := progress.number + uint32(progress.grantedCount)
		grant := a.locks.TryAcquire(txn, key, request.Mode, number)
		if grant == nil {
			break
		}
		if grant.Number == number {
			a.env.recorder.recordGrant(grant)
		}
		progress.grantedCount++
	}
	switch {
	case progress.grantedCount > 0:
		a.replier.sendGrant(txn, request.Keys[:progress.grantedCount])
	case request.NoWait:
		a.replier.failRequest(txn, model.OutcomeLockNotAvailable)
	default:
		wait := a.waits.enqueue(txn, request)
		wait.Since = a.env.recorder.append(makeWaitRecord(wait, request.Priority, request.Age))
	}
}

func (a *lockAcquirer) repeatReply(txn *transaction, request *wire.LockRequest) {
	switch txn.State.phase {
	case phaseWaiting:
		a.waits.raiseRankFloor(request.Wait, request.Floor)
	case phaseFailed:
		a.replier.sendFailure(txn)
	case phaseIdle:
		a.replier.sendGrant(txn, request.Keys[:min(int(txn.State.request.grantedCount), len(request.Keys))])
	default:
	}
}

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
	noWait       *noWaitChecker
	replier      *lockReplier
	isOverloaded func() bool
}

func isWellFormed(request *wire.LockRequest) bool {
	isModeDefined := request.Mode == model.Shared || request.Mode == model.Exclusive
	return isModeDefined && request.Wait.Request > 0 && len(request.Keys) > 0 && len(request.Keys) <= math.MaxUint16
}

func (a *lockAcquirer) handleRequest(request *wire.LockRequest) {
	id := request.Wait
	highestSerial := a.txns.watermarks.observeSerial(id.Txn.Coordinator, request.Serial)
	switch txn := a.txns.find(id.Txn); {
	case !isWellFormed(request):
		a.replier.sendRefusal(id, model.OutcomeInvalidArgument)
	case txn == nil && request.Token == 0 && request.Serial <= highestSerial:
		a.env.context.SendToCoordinator(id.Txn.Coordinator, &wire.RepeatRequest{Wait: id, HighestSerial: highestSerial})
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
	a.acquireLocks(a.txns.create(request.Wait.Txn, string(request.Label)), request)
}

func (a *lockAcquirer) acquireLocks(txn *transaction, request *wire.LockRequest) {
	txn.State.startRequest(request.Wait.Request)
	switch {
	case a.grantFreeKeys(txn, request.Keys, request.Mode):
	case request.NoWait:
		txn.State.deferRequest()
		a.noWait.addRequest(txn, request)
	default:
		a.waits.startWait(txn, request)
	}
}

// grantFreeKeys answers the last request of txn with the keys before the first that is blocked.
// It does nothing and returns false if there are none.
func (a *lockAcquirer) grantFreeKeys(txn *transaction, keys [][]byte, mode model.Mode) bool {
	var count uint16
	for _, key := range keys {
		number := txn.State.request.number + uint32(count)
		grant := a.locks.TryAcquire(txn, key, mode, number)
		if grant == nil {
			break
		}
		if grant.Number == number {
			a.env.recorder.recordGrant(grant)
		}
		count++
	}
	if count > 0 {
		txn.State.grantKeys(count)
		a.replier.sendGrant(txn, keys[:count])
	}
	return count > 0
}

func (a *lockAcquirer) repeatReply(txn *transaction, request *wire.LockRequest) {
	switch txn.State.phase {
	case phaseWaiting:
		a.waits.raiseRankFloor(request.Wait, request.Floor)
	case phaseDeferred:
		a.noWait.addRequest(txn, request)
	case phaseFailed:
		a.replier.sendFailure(txn)
	case phaseIdle:
		a.replier.sendGrant(txn, request.Keys[:min(int(txn.State.request.grantedCount), len(request.Keys))])
	default:
	}
}

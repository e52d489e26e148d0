package coordinator

import (
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func (d *lockDriver) findPendingRequest(id model.WaitID) *transaction {
	txn := d.txns.find(id.Txn)
	if txn == nil || !txn.mayBeQueued() || txn.nextRequest != id.Request {
		return nil
	}
	return txn
}

// handleRedirect processes a lock request that a node returned unprocessed. If that was
// its only copy, no shard has queued it, and it may go to any epoch.
func (d *lockDriver) handleRedirect(request *wire.LockRequest) {
	switch txn := d.findPendingRequest(request.Wait); {
	case txn == nil:
	case txn.call.delivery == deliverySentOnce && request.Serial == txn.call.serial:
		d.startRequest(txn)
	default:
		d.sendRequest(txn)
	}
}

func (d *lockDriver) handleRepeatRequest(request *wire.RepeatRequest) {
	if txn := d.findPendingRequest(request.Wait); txn != nil {
		d.txns.lastSerial = max(d.txns.lastSerial, request.HighestSerial)
		d.sendRequest(txn)
	}
}

func (d *lockDriver) handleReply(reply *wire.LockReply) {
	txn := d.findPendingRequest(reply.Wait)
	if txn == nil || reply.Outcome >= model.OutcomeCount {
		return
	}
	d.routes.MarkAlive(txn.call.shard)
	switch reply.Outcome {
	case wire.OutcomeGranted:
		d.handleGrant(txn, reply)
	case wire.OutcomeNotOwner:
		d.txns.finish(txn, makeNotOwnerEnding())
	case model.OutcomeLockLost:
		d.handleLostWait(txn)
	case model.OutcomeLockTimeout, model.OutcomeLockNotAvailable:
		d.txns.fail(txn, makeConflictEnding(reply, txn.call.getPendingKey()))
	case model.OutcomeUnavailable: // a shard has no other cause for this outcome
		d.txns.fail(txn, ending{outcome: reply.Outcome, detail: fmt.Sprintf(
			"shard %d cannot read key %q, or a later key of the call: its rows are damaged", txn.call.shard, txn.call.getPendingKey())})
	case wire.OutcomeRestoring:
		d.txns.fail(txn, ending{outcome: model.OutcomeUnavailable, detail: model.DescribeIncompleteRestore(txn.call.shard)})
	case model.OutcomeInvalidArgument:
		d.txns.fail(txn, makeReadLimitEnding())
	default:
		end := ending{outcome: reply.Outcome}
		if certificate := new(model.Certificate); codec.Unmarshal(reply.Certificate, certificate) == nil {
			end.certificate = certificate
		}
		d.txns.fail(txn, end)
	}
}

func makeReadLimitEnding() ending {
	return makeInvalid("the values of keys exceed %d bytes, the limit for one call", model.MaxReadBytes)
}

func (d *lockDriver) handleGrant(txn *transaction, reply *wire.LockReply) {
	l := &txn.call
	remainingKeys := l.keys[l.grantedCount:]
	if len(reply.Values) == 0 || len(reply.Values) > len(remainingKeys) {
		return
	}
	txn.addParticipant(l.shard, reply.Token, l.epoch)
	for _, key := range remainingKeys[:len(reply.Values)] {
		txn.grants.appendGrant(loggedGrant{key: l.getKey(key), mode: l.mode, token: reply.Token, epoch: l.epoch, dependency: reply.Dependency})
	}
	l.queuedAt, txn.mayHaveLostWait = 0, false
	txn.detection.EndWait(reply.Floor)
	txn.ticket.ReportGrant(reply.HasQueue)
	txn.nextRequest += uint32(len(reply.Values))
	l.grantedCount += int32(len(reply.Values))
	values := reply.Values
	for _, value := range values {
		l.valueBytes += int32(len(value.Data))
	}
	if l.values != nil {
		for index, value := range reply.Values {
			l.values[remainingKeys[index].callerIndex] = model.Value{Data: slices.Clone(value.Data), Exists: value.Exists}
		}
		values = l.values
	}
	switch {
	case txn.isWithdrawing():
		d.txns.fail(txn, ending{outcome: l.withdrawalOutcome})
	case l.valueBytes > model.MaxReadBytes:
		d.txns.fail(txn, makeReadLimitEnding())
	case len(reply.Values) < len(remainingKeys):
		d.requestNextKeys(txn)
	case txn.session.reads.shouldDefer(l):
		txn.session.reads.deferCall(txn)
	default:
		txn.becomeIdle()
		txn.startIdlePeriod(d.context.Now())
		l.values = nil
		txn.session.sendRows(txn, values)
	}
}

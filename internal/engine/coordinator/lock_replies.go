package coordinator

import (
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// findPendingRequest returns a borrowed transaction, or nil.
func (d *lockDriver) findPendingRequest(id model.WaitID) *transaction {
	txn := d.txns.borrow(id.Txn)
	if txn == nil || !txn.mayBeQueued() || txn.requests.nextNumber != id.Request {
		return nil
	}
	return txn
}

// handleRedirect processes a lock request that a node returned unprocessed. If that was
// its only copy, no shard has queued it, and it may go to any epoch.
func (d *lockDriver) handleRedirect(request *wire.LockRequest) {
	switch txn := d.findPendingRequest(request.Wait); {
	case txn == nil && len(request.Keys) > 0:
		d.repeatTry(request.Wait, d.routes.findShard(request.Keys[0]))
	case txn == nil:
	case txn.call.delivery == deliverySentOnce && request.Serial == txn.call.serial:
		d.startRequest(txn)
	default:
		d.sendRequest(txn)
	}
}

func (d *lockDriver) handleRepeatRequest(request *wire.RepeatRequest) {
	d.txns.lastSerial = max(d.txns.lastSerial, request.HighestSerial)
	if txn := d.findPendingRequest(request.Wait); txn != nil {
		d.sendRequest(txn)
	} else {
		d.repeatTry(request.Wait, request.Shard)
	}
}

func (d *lockDriver) handleWaitNotice(from model.NodeID, notice *wire.WaitNotice) {
	txn := d.findPendingRequest(notice.Wait)
	if txn == nil {
		return
	}
	if txn.call.queuedAt == 0 { // Otherwise the same wait continues after a failure.
		txn.ticket.ReportWait(from, wire.HashKey(txn.call.getPendingKey()))
	}
	txn.call.markQueued(notice.QueuedAt)
}

func (d *lockDriver) handleStallNotice(notice *wire.StallNotice) {
	if txn := d.txns.find(notice.Txn); txn != nil && txn.mayBeQueued() {
		d.routes.Send(txn.call.shard, &wire.ExpediteRequest{StallNotice: *notice})
	}
}

func (d *lockDriver) handleReply(reply *wire.LockReply) {
	if reply.Status >= wire.LockStatusCount || reply.Failure >= model.OutcomeCount {
		return
	}
	txn := d.findPendingRequest(reply.Wait)
	if txn == nil {
		d.handleTryReply(reply)
		return
	}
	d.routes.MarkAlive(txn.call.shard)
	switch {
	case reply.Status == wire.LockGranted:
		d.handleGrant(txn, reply)
	case reply.Failure == model.OutcomeLockLost:
		d.handleLostWait(txn)
	default:
		d.handleFailure(txn, reply, txn.call.getPendingKey())
	}
}

// handleFailure ends txn with the outcome of its request that starts with key.
func (d *lockDriver) handleFailure(txn *transaction, reply *wire.LockReply, key []byte) {
	switch reply.Status {
	case wire.LockNotOwner:
		d.txns.finishReplaced(txn)
	case wire.LockRestoring:
		d.txns.fail(txn, ending{outcome: model.OutcomeUnavailable, detail: model.DescribeIncompleteRestore(reply.Shard)})
	default:
		d.txns.fail(txn, makeFailureEnding(reply, key))
	}
}

func makeFailureEnding(reply *wire.LockReply, key []byte) ending {
	switch reply.Failure {
	case model.OutcomeLockTimeout, model.OutcomeLockNotAvailable:
		if len(reply.ConflictKey) > 0 {
			key = slices.Clone(reply.ConflictKey)
		}
		return makeConflictEnding(reply, key)
	case model.OutcomeUnavailable: // a shard has no other cause for this outcome
		return ending{outcome: reply.Failure, detail: fmt.Sprintf(
			"shard %d cannot read key %q, or a later key of the call: its rows are damaged, or reserved after a failover", reply.Shard, model.DescribeKey(string(key)))}
	case model.OutcomeInvalidArgument:
		return makeReadLimitEnding()
	default:
		end := ending{outcome: reply.Failure}
		if certificate := new(model.Certificate); codec.Unmarshal(reply.Certificate, certificate) == nil {
			end.certificate = certificate
		}
		return end
	}
}

func makeReadLimitEnding() ending {
	return makeInvalid("the values of keys exceed %d bytes, the limit for one call", model.MaxReadBytes)
}

func (d *lockDriver) handleGrant(txn *transaction, reply *wire.LockReply) {
	l := &txn.call
	remainingKeys := l.getRemainingKeys()
	if len(reply.Values) == 0 {
		d.handleEmptyGrant(txn, reply)
		return
	}
	if len(reply.Values) > len(remainingKeys) {
		return
	}
	if scan := l.getPendingScan(); scan != nil && scan.SkipsLocked {
		d.keepSelectedRows(txn, reply)
	}
	applyDowngrade(txn, reply.DowngradedMode)
	d.chargeReply(txn, l.shard, l.storeValues(remainingKeys, reply.Values))
	txn.detection.EndWait(reply.Floor)
	finishDelegation(txn, reply.StagedAt)
	l.recordRequestResult()
	keepGrant(txn, makeShardGrant(reply, l.epoch))
	if l.values == nil {
		d.continueCall(txn, reply.Values)
	} else {
		d.continueCall(txn, l.values)
	}
}

func (d *lockDriver) chargeReply(txn *transaction, shard model.ShardID, byteCount int32) {
	txn.ticket.ReportReply(int(byteCount))
	d.links.Get(d.routes.GetLeader(shard)).ChargeReply(txn.ticket.GetClass(), int(byteCount))
}

// shardGrant is a wire.LockReply that grants keyCount keys in epoch, without their values.
type shardGrant struct {
	token, epoch, dependency uint64
	keyCount                 int32
	hasQueue                 bool
}

func makeShardGrant(reply *wire.LockReply, epoch uint64) shardGrant {
	return shardGrant{reply.Token, epoch, reply.Dependency, int32(len(reply.Values)), reply.HasQueue}
}

// keepGrant adds the next keys of the call to the locks of txn.
func keepGrant(txn *transaction, grant shardGrant) {
	isContended := txn.held.addGrant(&txn.call, &txn.pipeline, grant)
	txn.call.markGranted(grant.keyCount, isContended, txn.owner.Generation > 0)
	txn.requests.countGrant(grant.keyCount)
}

// continueCall follows a grant or a round. values answers the call if it is complete.
func (d *lockDriver) continueCall(txn *transaction, values []model.Value) {
	l := &txn.call
	switch {
	case txn.lifecycle.isWithdrawing():
		d.txns.fail(txn, ending{outcome: l.withdrawalOutcome})
	case l.valueBytes > model.MaxReadBytes:
		d.txns.fail(txn, makeReadLimitEnding())
	case l.grantedCount < l.targetCount:
		d.txns.values.limitStoredValues(l)
		d.requestNextKeys(txn)
	case l.largeKeys.hasNextBatch():
		d.loadNextBatch(txn)
	case !txn.commit.isStaged && d.deferValues(txn):
	case txn.pipeline.isPending():
		d.pipelines.continueCall(txn, values)
	default:
		txn.becomeIdle()
		txn.limits.startIdlePeriod(d.context.Now())
		d.txns.releaseValues(txn)
		txn.client.session.sendRows(txn, values)
	}
}

package coordinator

import (
	"slices"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func init() {
	setHandler(func(c *Coordinator, _ model.NodeID, reply *wire.RecallReply) { c.locks.handleRecallReply(reply) })
}

// delegation is the state of a wire.Delegation. While it is pending, the primary may have staged the commit, which is then ordered
// and must not be aborted. So whatever would hold, suspend or replace the call first recalls it, and a cancel waits for the shard's
// answer to its withdrawal. See journal/delegated-adds.md.
type delegation struct {
	// isPending lasts from the first copy of the request that has a wire.Delegation until its end, or the answer to a recall.
	isPending bool
	// recallSerial is that of the first copy of the pending recall, or 0.
	recallSerial wire.Serial
	onEnded      []func()
}

// mayDelegate reports whether the pending request is the last of a pipelined call whose commit a primary on another loop may stage.
func (d *lockDriver) mayDelegate(txn *transaction) bool {
	l, p := &txn.call, txn.pipeline.program
	if p == nil || int(l.grantedCount) != len(l.keys)-1 || l.shard != txn.commit.primary ||
		d.routes.GetLeader(l.shard) == d.context.Node && d.context.OwnsShard(l.shard) {
		return false
	}
	key := l.keys[l.grantedCount]
	keepsAllValues := p.spilled.file == nil && l.deferral == deferralNone && !l.hasDiscardedValues && !l.hasLargeValues()
	mayBeOrdered := txn.owner.Generation == 0 && !txn.commit.isStagingForbidden && txn.commit.order.holdCount == 0 && !txn.client.isSuspended
	// Without a lock, a call can expire while its shard is only slow.
	return !txn.held.isEmpty() && keepsAllValues && mayBeOrdered && txn.pipeline.delegation.recallSerial == 0 &&
		!l.noWait && !key.isLogged && !key.isUnread && l.valueBytes < model.MaxReadBytes/2 && len(p.call.GetSteps()) <= 4*maxStagedLocks &&
		d.pipelines.commits.computeStagingDepth(txn) == 0 &&
		!slices.ContainsFunc(txn.held.participants, func(held participant) bool { return !d.routes.confirmRoute(held.shard) })
}

// delegateLastAdd returns the wire.Delegation for the pending request, or nil. With one, only that add or a fault can fail the call.
func (d *lockDriver) delegateLastAdd(txn *transaction) *wire.Delegation {
	if !d.mayDelegate(txn) {
		return nil
	}
	l, p := &txn.call, txn.pipeline.program
	delegated := p.convertLastAdd()
	if p.runSteps(l.values[:l.grantedCount]); delegated == nil || p.failure != "" || p.countResultBytes() > model.MaxReadBytes/2 || !mayDelegateRecord(txn) {
		return nil
	}
	writes := d.pipelines.collectWrites(p, int(l.grantedCount))
	defer d.pipelines.clearWrites(int(l.grantedCount))
	writeBytes, end := checkWrites(writes)
	if end.outcome != model.OutcomeOpen || !fitsStaging(txn, len(writes)+1, writeBytes) || !txn.held.grants.coversWrites(writes) {
		return nil
	}
	for _, write := range writes {
		if d.routes.findShard(write.GetKey()) == l.shard {
			delegated.Writes = append(delegated.Writes, txn.pipeline.convertCallWrite(write))
		}
	}
	if slices.ContainsFunc(delegated.Writes, isIncrement) { // It has no value to stage.
		return nil
	}
	delegated.CallDigest, txn.pipeline.delegation.isPending = computeCommitDigest(txn, nil), true
	return delegated
}

// convertLastAdd returns nil unless the last row has one add, and otherwise only reads.
func (p *stepProgram) convertLastAdd() (add *wire.Delegation) {
	for index, step := range p.call.GetSteps() {
		switch kind := step.GetKind(); {
		case int(p.rowIndexes[index]) != len(p.rows)-1, kind == pb.StepKind_STEP_KIND_READ, kind == pb.StepKind_STEP_KIND_READ_FOR_UPDATE:
		case !isAddition(kind) || add != nil:
			return nil
		default:
			if add = wire.NewDelegation(step.GetDelta()); step.Minimum != nil {
				add.Minimum = step.GetMinimum()
			}
			if step.Maximum != nil {
				add.Maximum = step.GetMaximum()
			}
		}
	}
	return add
}

// isDelegated accepts a nil txn.
func isDelegated(txn *transaction) bool { return txn != nil && txn.pipeline.delegation.isPending }

// recallDelegation requires isDelegated. It calls done once the commit is known to be staged, or cannot be staged by this request.
func (d *lockDriver) recallDelegation(txn *transaction, done func()) {
	state := &txn.pipeline.delegation
	if state.onEnded = append(state.onEnded, done); state.recallSerial == 0 {
		state.recallSerial = d.txns.nextSerial()
		d.sendRecall(txn)
	}
}

// sendRecall sends or repeats the pending recall, if there is one.
func (d *lockDriver) sendRecall(txn *transaction) {
	if serial := txn.pipeline.delegation.recallSerial; serial != 0 {
		d.routes.Send(txn.call.shard, &wire.DelegationRecall{
			Serial: serial, Wait: model.WaitID{Txn: txn.id, Request: txn.requests.nextNumber}, Epoch: txn.call.epoch,
		})
	}
}

func (d *lockDriver) handleRecallReply(reply *wire.RecallReply) {
	if txn := d.findPendingRequest(reply.Wait); txn != nil && txn.pipeline.delegation.recallSerial == reply.Serial {
		txn.pipeline.delegation.finish()
	}
}

// finish does nothing unless the delegation is pending. Its callbacks do not end the transaction.
func (d *delegation) finish() {
	if !d.isPending {
		return
	}
	callbacks := d.onEnded
	*d = delegation{}
	for _, done := range callbacks {
		done()
	}
}

// finishDelegation follows the grant of the pending request. A staged commit continues even if it has been canceled meanwhile.
func finishDelegation(txn *transaction, stagedAt model.Timestamp) {
	if stagedAt != 0 && isDelegated(txn) {
		txn.commit.markStaged(computeCommitDigest(txn, nil))
		txn.commit.order.isPassed = true
		txn.pipeline.setLockPoint(stagedAt)
		if txn.lifecycle.isWithdrawing() && !seededbug.IsActive(seededbug.CancelDelegatedCall) {
			txn.becomeLocking()
		}
	}
	txn.pipeline.delegation.finish()
}

// renewDelegation follows the last hold of txn. A queue of calls without their delegations would pass the row on once per round trip.
func (d *lockDriver) renewDelegation(txn *transaction) {
	if txn.lifecycle.isLocking() && txn.mayBeQueued() && !isDelegated(txn) && d.mayDelegate(txn) {
		d.sendRequest(txn)
	}
}

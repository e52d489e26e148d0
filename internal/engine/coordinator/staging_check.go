package coordinator

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// stagingCheckTimeout delays the claims of a resume whose first coordinator has failed.
const stagingCheckTimeout = 25 * time.Millisecond

func makeStagedCallEnding() ending {
	return ending{outcome: model.OutcomeUnknown, detail: "the transaction has begun a commit that the resumed call does not repeat; look up its outcome"}
}

// startStagingCheck precedes the claims of a resume. A resume with another call would abort the interrupted commit,
// and if that is staged, its readers would end without a fault (P9). Only the coordinator that began a transaction stages it.
// The claims do not wait for the check during a fault, because a new leader accepts them first for only a short time.
func (d *resumeDriver) startStagingCheck(txn *transaction) {
	r := txn.resumption
	check := &wire.StagingCheck{Txn: txn.id, Owner: txn.owner, CallDigest: r.callDigest}
	if txn.id.Coordinator == d.txns.coordinatorID {
		d.answerStagingCheck(nil, check)
		d.finishStagingCheck(txn, check)
		return
	}
	node, _ := model.SplitCoordinatorID(txn.id.Coordinator)
	_, isListed := d.routes.cluster.FindNode(node)
	if !isListed || slices.ContainsFunc(txn.held.participants, func(held participant) bool {
		return !d.routes.confirmRoute(held.shard) || d.claims.needsClaim(txn, &held)
	}) {
		d.sendClaims(txn, selectAllShards)
		return
	}
	r.isCheckingStaging = true
	d.context.SendToCoordinator(txn.id.Coordinator, check)
	d.context.Schedule(stagingCheckTimeout, func() {
		if txn.lifecycle.isResuming() && r.isCheckingStaging {
			d.sendClaims(txn, selectAllShards)
		}
	})
}

func (d *resumeDriver) handleStagingCheck(check *wire.StagingCheck) {
	switch txn := d.txns.find(check.Txn); {
	case check.IsNotice:
		markSuccessor(txn, check.Owner)
	case !check.IsReply && isDelegated(txn):
		d.claims.locks.recallDelegation(txn, func() { d.handleStagingCheck(check) })
	case !check.IsReply:
		d.answerStagingCheck(txn, check)
		d.context.SendToCoordinator(check.Owner.Coordinator, check)
	case txn == nil || txn.owner != check.Owner || !txn.lifecycle.isResuming() || !txn.resumption.isCheckingStaging:
	default:
		d.finishStagingCheck(txn, check)
	}
}

// answerStagingCheck turns check into its reply. previous is the transaction that this coordinator has under that ID, or nil.
func (d *resumeDriver) answerStagingCheck(previous *transaction, check *wire.StagingCheck) {
	digest, wasStaged := d.txns.stagedDigests.findValue(check.Txn) // A later owner may have taken that commit over.
	check.IsReply, check.CallShards = true, listUsedShards(previous)
	check.IsStaged = wasStaged || previous != nil && previous.commit.isStaged
	check.HasOtherCall = previous != nil && previous.commit.forbidStaging(check.CallDigest) || wasStaged && digest != check.CallDigest
	if !check.HasOtherCall {
		markSuccessor(previous, check.Owner)
		d.announceSuccessor(check.Txn, check.Owner)
	}
}

func (d *resumeDriver) finishStagingCheck(txn *transaction, reply *wire.StagingCheck) {
	if reply.HasOtherCall {
		d.txns.finish(txn, makeStagedCallEnding())
		return
	}
	if reply.IsStaged && txn.resumption.isCommit { // The next resume on this coordinator replaces txn before its own check.
		txn.commit.markStaged(reply.CallDigest)
	}
	d.addOmittedShards(txn, reply.CallShards)
	d.sendClaims(txn, selectAllShards)
}

// announceSuccessor tells the previous resumed owner of id, which the resume does not name, that owner is replacing it.
func (d *resumeDriver) announceSuccessor(id model.TxnID, owner model.Owner) {
	previous, isResumed := d.txns.successors.findValue(id)
	if previous.Generation >= owner.Generation {
		return
	}
	d.txns.successors.setValue(id, owner)
	if isResumed {
		d.context.SendToCoordinator(previous.Coordinator, &wire.StagingCheck{Txn: id, Owner: owner, IsNotice: true})
	}
}

// markSuccessor accepts a nil txn.
func markSuccessor(txn *transaction, owner model.Owner) {
	if txn != nil && txn.owner.Generation < owner.Generation {
		txn.client.markReplaced()
	}
}

// listUsedShards is listPendingCallShards with the shards of the grants, whose last replies a resume state may lack. It may repeat a shard.
func listUsedShards(txn *transaction) []model.ShardID {
	if txn == nil {
		return nil
	}
	return txn.held.appendShards(listPendingCallShards(txn))
}

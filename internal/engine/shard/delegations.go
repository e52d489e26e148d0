package shard

import (
	"bytes"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func init() {
	setTableHandler(func(t *table, recall *wire.DelegationRecall) { t.handleRecall(recall) })
}

// delegation is the wire.Delegation of a transaction's last request. It lets a contended row pass from one queued call
// to the next without a round trip to their coordinators. See journal/delegated-adds.md.
type delegation struct {
	wire.Delegation
	key    []byte
	shards []model.ShardID
	// stagedAt is 0 until the commit is staged. storedValue is then the row that the grant has read.
	stagedAt    model.Timestamp
	storedValue model.Value
}

// acceptDelegation requires that request is the last of txn, and that no message with a higher serial has preceded it.
func acceptDelegation(txn *transaction, request *wire.LockRequest, shard model.ShardID) {
	if request.Delegation == nil || len(request.Keys) != 1 || request.Mode != model.Exclusive || request.Action != wire.ActionAcquire {
		return
	}
	accepted := &delegation{Delegation: *request.Delegation, key: bytes.Clone(request.Keys[0]), shards: slices.Clone(request.HeldShards)}
	if !slices.Contains(accepted.shards, shard) {
		accepted.shards = append(accepted.shards, shard)
	}
	accepted.Writes = cloneWrites(accepted.Writes)
	txn.State.request.delegation = accepted
}

// isStagedByDelegation accepts a nil txn.
func isStagedByDelegation(txn *transaction) bool {
	return txn != nil && txn.State.request.delegation != nil && txn.State.request.delegation.stagedAt != 0
}

// runDelegation stages the commit of txn, whose last row has just been read as stored, if others wait and its add succeeds.
// A row that txn has only read must stay locked: if this reply were lost with the leader, txn would reclaim it and lock another (P5).
func (t *table) runDelegation(txn *transaction, stored model.Value) {
	d := txn.State.request.delegation
	txn.State.request.delegation = nil
	sum, isValid := d.ComputeSum(stored)
	request := &wire.CommitRequest{
		Txn: txn.ID, Owner: txn.State.owner, Primary: t.env.shard, IsPipelined: true, CallDigest: d.CallDigest,
		Participants: d.shards, Writes: append(d.Writes, wire.RowWrite{Key: d.key, Value: sum}),
	}
	if !isValid || !txn.State.isLiveIn(phaseIdle) || !t.env.isCurrent || !t.replica.isServing() || t.snapshots.holds.blockingHold != nil ||
		hasUnwrittenGrant(txn, request.Writes) || !t.participant.coversWrites(txn, request.Writes) ||
		t.participant.isRefused(request) || t.participant.isOwnerReplaced(txn, request) {
		return
	}
	if t.primary.early.stageCommit(txn, request); txn.State.phase == phaseStaged {
		d.stagedAt, d.storedValue = t.env.context.NextTimestamp(), model.Value{Data: bytes.Clone(stored.Data), Exists: stored.Exists}
		txn.State.request.delegation = d
		t.env.stats.DelegatedCommits++
	}
}

// repeatStagedGrant requires isStagedByDelegation.
func (r *lockReplier) repeatStagedGrant(txn *transaction) {
	r.sendValues(txn, []model.Value{txn.State.request.delegation.storedValue})
}

// handleRecall also runs during a snapshot's hold, whose answer may depend on it.
func (t *table) handleRecall(recall *wire.DelegationRecall) {
	if recall.Epoch != t.epoch { // The coordinator replaces the request when it learns of this epoch.
		return
	}
	coordinator := recall.Wait.Txn.Coordinator // Only the first owner delegates.
	t.txns.watermarks.observeSerial(coordinator, recall.Serial)
	switch txn := t.txns.find(recall.Wait.Txn); {
	case txn == nil || txn.State.request.number != recall.Wait.Request:
	case isStagedByDelegation(txn):
		t.replier.repeatStagedGrant(txn)
		return
	default:
		txn.State.request.delegation = nil
	}
	t.env.context.SendToCoordinator(coordinator, &wire.RecallReply{DelegationRecall: *recall})
}

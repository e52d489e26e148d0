package coordinator

import (
	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// commitDriver runs commits: it moves transactions from stateIdle through statePreparing and stateDeciding.
type commitDriver struct {
	routes shardRoutes
	txns   *txnTable
	links  *credit.Links
	// onPreparedAhead continues a transaction in statePreparingAhead that has all its votes.
	onPreparedAhead func(*transaction)

	// Reused buffers. Nothing in them outlives one call.
	codec       codec.Codec
	request     wire.CommitRequest
	encoded     wire.Encoded
	writeShards []model.ShardID
}

// startCommit begins two-phase commit. The shard of the first write is the primary: it commits
// last, and its Raft entry is the decision. With one shard that is the only step.
func (d *commitDriver) startCommit(txn *transaction, writes []*pb.Write) ending {
	if txn.commit.setPrimary(noPrimary); len(writes) > 0 {
		txn.commit.setPrimary(d.routes.findShard(writes[0].GetKey()))
	}
	return d.commitWrites(txn, writes)
}

// commitWrites is startCommit with txn.commit.primary already chosen. writes includes any that were prepared ahead.
func (d *commitDriver) commitWrites(txn *transaction, writes []*pb.Write) ending {
	writeBytes, end := d.assignWrites(txn, writes)
	if end.outcome != model.OutcomeOpen {
		return end
	}
	if txn.held.isEmpty() {
		return ending{outcome: model.OutcomeCommitted}
	}
	txn.becomePreparing()
	txn.backlogShare.addCommit(writeBytes)
	d.encodeRequests(txn, writes, writeBytes)
	if !txn.hasAwaitedParticipant() {
		txn.becomeDeciding()
	}
	d.sendRequests(txn, nil)
	d.stageCommit(txn, writes)
	return ending{}
}

// prepareAhead has the shards of writes prepare them, except for the primary. The transaction then takes more locks there.
func (d *commitDriver) prepareAhead(txn *transaction, writes []*pb.Write) ending {
	writeBytes, end := d.assignWrites(txn, writes)
	if end.outcome != model.OutcomeOpen {
		return end
	}
	txn.held.markPreparedAhead(txn.commit.primary)
	txn.becomePreparingAhead()
	d.encodeRequests(txn, writes, writeBytes)
	d.sendRequests(txn, nil)
	return ending{}
}

// sendRequests sends the awaited requests to the shards that isSelected accepts, or to all if it is nil.
func (d *commitDriver) sendRequests(txn *transaction, isSelected func(model.ShardID) bool) {
	if !txn.lifecycle.isPreparingAhead() && !txn.commit.order.tryPass() {
		return
	}
	for index := range txn.held.participants {
		held := &txn.held.participants[index]
		if txn.isAwaited(held) && (isSelected == nil || isSelected(held.shard)) {
			d.sendOrQueueRequest(txn, held)
		}
	}
}

// findUnreachable returns an awaited participant that has no ready route, or nil.
func (d *commitDriver) findUnreachable(txn *transaction) (unreachable *participant) {
	for index := range txn.held.participants {
		if held := &txn.held.participants[index]; txn.isAwaited(held) && !d.routes.confirmRoute(held.shard) {
			unreachable = held
		}
	}
	return unreachable
}

func (d *commitDriver) handleReply(reply *wire.CommitReply) {
	txn := d.txns.borrow(reply.Txn)
	if txn == nil || txn.owner != reply.Owner || reply.Status >= wire.CommitStatusCount {
		return
	}
	held := txn.held.findParticipant(reply.Shard)
	if held == nil || !txn.isAwaited(held) {
		return
	}
	d.routes.MarkAlive(held.shard)
	d.txns.context.Buffers.Release(held.commitRequest)
	held.commitRequest = nil
	switch {
	case reply.Status == wire.CommitApplied && txn.lifecycle.isDeciding():
		d.txns.finishCommitted(txn)
	case reply.Status == wire.CommitNotOwner:
		d.txns.finishReplaced(txn)
	case reply.Status == wire.CommitPrepareMismatch:
		d.txns.fail(txn, makeInvalid("the writes on shard %d differ from those that the interrupted call has prepared", held.shard))
	case reply.Status == wire.CommitKeyNotLocked:
		d.txns.fail(txn, makeInvalid("a written key on shard %d is not locked in exclusive mode", held.shard))
	case reply.Status == wire.CommitLockLost:
		d.txns.fail(txn, ending{outcome: model.OutcomeLockLost})
	case reply.Status != wire.CommitVotedYes, txn.lifecycle.isDeciding(): // A vote is no decision.
		d.txns.finish(txn, ending{outcome: model.OutcomeUnknown})
	case txn.hasAwaitedParticipant():
	case txn.lifecycle.isPreparingAhead():
		d.onPreparedAhead(txn)
	case txn.pipeline.hasFailedStep() && !txn.commit.hasPrimary(): // An idempotent call commits its failure.
		if txn.owner.Generation == 0 { // Otherwise any shard may have the prepare of an earlier owner.
			txn.held.keepPreparedAhead()
		}
		d.txns.fail(txn, ending{outcome: model.OutcomeConditionFailed, detail: txn.pipeline.program.failure})
	case !txn.commit.hasPrimary():
		d.txns.finishCommitted(txn)
	default:
		txn.becomeDeciding()
		d.sendRequests(txn, nil)
	}
}

// checkCommit times out a commit for which a shard has been unreachable.
func (d *commitDriver) checkCommit(txn *transaction) {
	if unreachable := d.findUnreachable(txn); d.routes.trackReachability(txn, unreachable == nil) {
		d.abandonCommit(txn, makeUnavailable(unreachable.shard))
	}
}

// abandonCommit ends an unfinished commit with failure. Once the primary may have the request, the outcome
// is unknown instead, and nothing is released: the participants learn the outcome from the primary.
func (d *commitDriver) abandonCommit(txn *transaction, failure ending) {
	if txn.mayHaveCommitted() {
		d.txns.finish(txn, ending{outcome: model.OutcomeUnknown})
	} else {
		d.txns.fail(txn, failure)
	}
}

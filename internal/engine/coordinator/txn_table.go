package coordinator

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/routing"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// txnTable holds each transaction from its begin to its end. Shards are told that an ID
// which is not in the table has ended, and then release its unprepared locks.
type txnTable struct {
	context       *loop.Context
	router        *routing.Router
	coordinatorID uint32
	bySequence    flatmap.Map[uint64, *transaction]
	// resumed has the transactions that began on another coordinator, or in an earlier session.
	resumed map[model.TxnID]*transaction
	// list has the same transactions, in a deterministic order.
	list []*transaction
	// shardMasks is parallel to list, and has getShardBits of each shard that the transaction uses. A failed node
	// changes the routes of many shards at once, and visiting every transaction for each would stall the loop.
	shardMasks []uint64
	// parked is parallel to list. An element is zero unless its transaction has isParked.
	parked []parkedTxn
	// resumedShards has the shards that each resumed transaction has used. It may have claimed some without a lock.
	resumedShards   map[*transaction][]model.ShardID
	outcomeCounts   [model.OutcomeCount]uint64
	commitLatencies loop.Histogram
	lastSerial      wire.Serial
	pool            bufferpool.Objects[transaction]
	grantLogs       grantLogPool
	programs        programPool
	programBudget   programBudget
	failureLookups  failureLookupDriver
	replaced        replacedTxns
	values          valueBudget
	// stagedDigests has the commitProgress.stagedDigest of each staged commit that has ended here without an outcome.
	stagedDigests txnHistory[uint64]
	// successors has the latest known owner of each resumed transaction that began here.
	successors txnHistory[model.Owner]
}

func (t *txnTable) nextSerial() wire.Serial {
	t.lastSerial++
	return t.lastSerial
}

func (t *txnTable) add(txn *transaction, reservedSequence uint64) {
	txn.profile.setBegin(t.context.NextTimestamp())
	txn.id = model.TxnID{Sequence: cmp.Or(reservedSequence, uint64(txn.profile.begin)), Coordinator: t.coordinatorID}
	txn.held.initialize(t.grantLogs.takeLog())
	txn.call.useInlineBuffers()
	t.bySequence.Set(txn.id.Sequence, txn)
	t.appendToList(txn)
}

func (t *txnTable) addResumed(txn *transaction) {
	txn.profile.estimateBegin(txn.id, t.context.NextTimestamp())
	t.resumed[txn.id] = txn
	t.appendToList(txn)
}

func (t *txnTable) appendToList(txn *transaction) {
	txn.requests.startNumbering(txn.owner)
	txn.listIndex = int32(len(t.list))
	t.list, t.shardMasks, t.parked = append(t.list, txn), append(t.shardMasks, 0), append(t.parked, parkedTxn{})
}

// getShardBits returns two bits, so that few of hundreds of shards match the mask of a transaction.
func getShardBits(shard model.ShardID) uint64 { return 1<<(shard%32) | 1<<(32+shard%31) }

func (t *txnTable) addShard(txn *transaction, shard model.ShardID) {
	t.shardMasks[txn.listIndex] |= getShardBits(shard)
	if txn.owner.Generation > 0 && !slices.Contains(t.resumedShards[txn], shard) {
		t.resumedShards[txn] = append(t.resumedShards[txn], shard)
	}
}

// listTxnsOn is listTxns without most of the transactions that do not use shard.
func (t *txnTable) listTxnsOn(shard model.ShardID) iter.Seq[*transaction] {
	shardBits := getShardBits(shard)
	return func(yield func(*transaction) bool) {
		for index := len(t.list) - 1; index >= 0; index = min(index, len(t.list)) - 1 {
			if t.shardMasks[index]&shardBits == shardBits && !yield(t.list[index].share()) {
				return
			}
		}
	}
}

// find also unparks the transaction, which the caller may change.
func (t *txnTable) find(id model.TxnID) *transaction { return t.borrow(id).share() }

// borrow is find for the steps of an uncontended transaction. Whatever keeps the result beyond the current message must share it.
func (t *txnTable) borrow(id model.TxnID) *transaction {
	txn := t.bySequence.Get(id.Sequence)
	if txn == nil || id.Coordinator != t.coordinatorID {
		txn = t.resumed[id]
	}
	if txn != nil {
		t.unparkTxn(txn)
	}
	return txn
}

func (t *txnTable) getCount() int { return len(t.list) }

// listTxns yields every open transaction. The caller may end the one that it was given. That can admit
// an invalid call, which then ends too, in which case another transaction may be yielded twice.
func (t *txnTable) listTxns(yield func(*transaction) bool) {
	for index := len(t.list) - 1; index >= 0; index = min(index, len(t.list)) - 1 {
		prefetch.LoadAhead(t.list, index, -1)
		if !yield(t.list[index].share()) {
			return
		}
	}
}

// finishCommitted is finish for a commit that the last shard has answered. The caller must not use txn again.
func (t *txnTable) finishCommitted(txn *transaction) {
	if t.finish(txn, ending{outcome: model.OutcomeCommitted}); !txn.isShared && txn.owner.Generation == 0 && !txn.client.isSuspended {
		t.pool.Release(txn, poisonTxn)
	}
}

// poisonTxn sets an expiry, so that a stale timer reaches a query of the state.
func poisonTxn(txn *transaction) {
	*txn = transaction{lifecycle: lifecycle{state: stateRecycled}, limits: callerLimits{expiry: 1}}
}

// fail ends a transaction that has not committed and never will, and releases its locks.
func (t *txnTable) fail(txn *transaction, end ending) {
	t.sendReleases(txn, end.outcome)
	t.finish(txn, end)
}

func (t *txnTable) sendReleases(txn *transaction, outcome model.Outcome) {
	if txn.mayHaveCommitted() {
		panic(fmt.Sprintf("transaction %s: release as %s while its primary may commit", txn.id, outcome))
	}
	release := &wire.Release{
		Serial: t.nextSerial(), Txn: txn.id, Owner: txn.owner, Outcome: outcome,
		// A client knows of its own rollback and never resumes a pipelined first call, and the resolver refuses the resume of a victim.
		MayBeResumed: txn.client.isResumable && (!txn.pipeline.isPending() || txn.held.grants.sentBytes > 0) && !txn.held.isEmpty() &&
			outcome != model.OutcomeRolledBack && outcome != model.OutcomeDeadlock,
	}
	for index := range txn.held.participants {
		t.router.Send(txn.held.participants[index].shard, release)
	}
	for _, shard := range txn.call.listTriedShards(&txn.held) {
		t.router.Send(shard, release)
	}
	if txn.mayBeQueued() && txn.held.findParticipant(txn.call.shard) == nil {
		t.router.Send(txn.call.shard, release)
	}
}

// finish removes txn and answers its pending call, if it has one.
func (t *txnTable) finish(txn *transaction, end ending) {
	hasPendingCall, hasLimit := txn.hasPendingCall() && !txn.client.isSuspended, txn.limits.expiry != 0
	if txn.lifecycle.isCommitting() {
		t.commitLatencies.Observe(t.context.Now() - txn.limits.periodStart)
		txn.backlogShare.removeCommit()
	}
	txn.client.isOutcomePresumed = txn.client.isOutcomePresumed || txn.lifecycle.isResuming() && txn.resumption.mayHaveOmittedCommit(end.outcome)
	if end.outcome == model.OutcomeUnknown || txn.owner.Generation > 0 || txn.client.isReplaced || txn.requests.mayHaveLostWait {
		t.announceEnd(txn)
	}
	txn.becomeEnded(end)
	if txn.commit.isStaged && end.outcome == model.OutcomeUnknown {
		t.stagedDigests.setValue(txn.id, txn.commit.stagedDigest)
	}

	lastIndex := len(t.list) - 1
	last := t.list[lastIndex]
	t.list[txn.listIndex], last.listIndex = last, txn.listIndex
	t.list[lastIndex] = nil
	t.shardMasks[txn.listIndex], t.parked[txn.listIndex] = t.shardMasks[lastIndex], t.parked[lastIndex]
	t.list, t.shardMasks, t.parked = t.list[:lastIndex], t.shardMasks[:lastIndex], t.parked[:lastIndex]
	if txn.owner.Generation == 0 {
		t.bySequence.Delete(txn.id.Sequence)
	} else {
		delete(t.resumed, txn.id)
	}
	t.grantLogs.releaseLog(&txn.held.grants)

	if txn.failureLookup.isNeededFor(end, hasPendingCall) {
		t.failureLookups.startLookup(txn, end, hasLimit)
	} else if t.countOutcome(txn, end.outcome); hasPendingCall {
		txn.client.session.sendEnding(txn, end)
	}
	t.releaseResumedCall(txn.resumption)
	t.programBudget.removeProgram(txn.pipeline.program)
	txn.pipeline.release(&t.programs)
	t.releaseValues(txn)
	txn.ticket.Close(isServed(end.outcome))
	txn.pipeline.delegation.finish()
}

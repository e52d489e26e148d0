package coordinator

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// replacedTxns has the transactions that a later owner has recently taken from this coordinator. A shard that the
// successor has yet to claim may ask here, and would refuse that claim if it heard that the transaction had ended (P9).
type replacedTxns struct {
	// retention is the time that a resume may take. A shard that it never claims releases the locks afterwards.
	retention time.Duration
	byID      map[model.TxnID]*replacedTxn
}

type replacedTxn struct {
	// generationCount is the number of its generations whose retention has not ended.
	generationCount int
	// shards get a wire.EndNotice after the last of them.
	shards []model.ShardID
}

func (r *replacedTxns) contains(id model.TxnID) bool { return r.byID[id] != nil }

func (t *txnTable) addReplaced(id model.TxnID) {
	if t.replaced.byID[id] == nil {
		t.replaced.byID[id] = new(replacedTxn)
	}
	replaced := t.replaced.byID[id]
	replaced.generationCount++
	t.context.Schedule(t.replaced.retention, func() {
		if replaced.generationCount--; replaced.generationCount == 0 {
			delete(t.replaced.byID, id)
			t.sendEndNotices(id, replaced.shards)
		}
	})
}

// announceEnd precedes the end of a transaction that may stay in a shard's table without a release.
func (t *txnTable) announceEnd(txn *transaction) {
	shards := append(listUsedShards(txn), t.resumedShards[txn]...)
	delete(t.resumedShards, txn)
	if replaced := t.replaced.byID[txn.id]; replaced != nil {
		replaced.shards = append(replaced.shards, shards...)
	} else {
		t.sendEndNotices(txn.id, shards)
	}
}

func (t *txnTable) sendEndNotices(id model.TxnID, shards []model.ShardID) {
	slices.Sort(shards)
	for _, shard := range slices.Compact(shards) {
		t.router.Send(shard, &wire.EndNotice{Txn: id, Coordinator: t.coordinatorID})
	}
}

// finishReplaced ends a generation of a transaction that a later one may continue. It releases nothing.
func (t *txnTable) finishReplaced(txn *transaction) {
	end := ending{outcome: model.OutcomeLockLost, detail: "the transaction was resumed on another node"}
	if txn.lifecycle.isCommitting() || txn.pipeline.isPending() || txn.lifecycle.isResuming() && txn.resumption.hasCommitCall() {
		end.outcome = model.OutcomeUnknown
	}
	t.addReplaced(txn.id)
	txn.client.markReplaced()
	t.finish(txn, end)
}

// countOutcome counts a failure as OutcomeCanceled if the client has left txn, because it may have continued on another node.
func (t *txnTable) countOutcome(txn *transaction, outcome model.Outcome) {
	isFailure := outcome == model.OutcomeLockLost || outcome == model.OutcomeUnavailable || outcome == model.OutcomeUnknown
	if isFailure && txn.client.mayHaveResumedElsewhere() {
		outcome = model.OutcomeCanceled
	}
	t.outcomeCounts[outcome]++
}

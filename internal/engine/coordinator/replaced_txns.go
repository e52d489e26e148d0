package coordinator

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

// replacedTxns has the transactions that a later owner has recently taken from this coordinator. A shard that the
// successor has yet to claim still asks here, and would refuse that claim if it heard that the transaction had ended (P9).
type replacedTxns struct {
	context *loop.Context
	// retention is the time that a resume may take. A shard that it never claims releases the locks afterwards.
	retention time.Duration
	counts    map[model.TxnID]int
}

func (r *replacedTxns) add(id model.TxnID) {
	r.counts[id]++
	r.context.Schedule(r.retention, func() {
		if r.counts[id]--; r.counts[id] == 0 {
			delete(r.counts, id)
		}
	})
}

func (r *replacedTxns) contains(id model.TxnID) bool { return r.counts[id] > 0 }

// finishReplaced ends a generation of a transaction that a later one may continue. It releases nothing.
func (t *txnTable) finishReplaced(txn *transaction) {
	end := ending{outcome: model.OutcomeLockLost, detail: "the transaction was resumed on another node"}
	if txn.lifecycle.isCommitting() || txn.pipeline.isPending() || txn.lifecycle.isResuming() && txn.resumption.hasCommitCall() {
		end.outcome = model.OutcomeUnknown
	}
	t.replaced.add(txn.id)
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

package engine

import "github.com/edgechase/edgechase/internal/base/model"

// CancelTxn runs an operator's cancel of a transaction on this loop. done receives the outcome that
// coordinator.Coordinator.CancelTxn describes, or OutcomeOpen if id is not open here.
//
// The request is durable in the event log before it takes effect, so that no CANCELED outcome lacks its evidence.
// A success is durable before done runs, so that package verify can check that the transaction never commits.
func (e *Engine) CancelTxn(id model.TxnID, done func(model.Outcome)) {
	e.shards.RecordCancel(id, model.OutcomeOpen, func() {
		e.coordinator.CancelTxn(id, func(outcome model.Outcome) {
			if outcome == model.OutcomeCanceled {
				e.shards.RecordCancel(id, outcome, func() { done(outcome) })
			} else {
				done(outcome)
			}
		})
	})
}

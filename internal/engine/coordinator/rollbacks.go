package coordinator

import "github.com/edgechase/edgechase/internal/base/model"

// rollBackTxn releases the locks of the idle txn at once. If its client has the state for a resume, that could overtake
// the releases and commit. The reply therefore waits for the revocation, and is only presumed if no shard confirms that (P5).
func (s *Session) rollBackTxn(txn *transaction) {
	end := ending{outcome: model.OutcomeRolledBack}
	if !txn.client.isResumable || txn.held.isEmpty() {
		s.endIdle(txn, end)
		return
	}
	s.coordinator.txns.fail(txn, end)
	txn.client.isRollbackPending = true
	s.coordinator.cancels.revokeRolledBackTxn(txn, func(outcome model.Outcome) {
		txn.client.isOutcomePresumed = txn.client.isOutcomePresumed || outcome == model.OutcomeUnknown
		s.sendEnding(txn, end)
	})
}

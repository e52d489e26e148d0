package shard

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// admitRepeatedCall handles the PreviousTxns of request. It returns false if it has deferred message or refused the request.
// Either the request finds a cancel of one of them, or that cancel finds the repetition and is not confirmed.
func (t *table) admitRepeatedCall(request *wire.LockRequest, message deferredMessage) (isAdmitted bool) {
	if len(request.PreviousTxns) == 0 || t.txns.find(request.Wait.Txn) != nil {
		return true
	}
	restrictions := t.restrictor.set
	for _, id := range request.PreviousTxns {
		if t.replica.deferUntilLoaded(restrictions, id, message) {
			restrictions.archive.blockTxn(request.Wait.Txn, restrictions.archive.loads[id])
			return false
		}
	}
	if slices.ContainsFunc(request.PreviousTxns, func(id model.TxnID) bool { return restrictions.byTxn.Get(id).isCanceled }) {
		wait, owner := request.Wait, request.Owner
		// The cancel's own record has the earlier ID, so a verifier needs this one.
		t.replica.set.RecordCancel(wait.Txn, model.OutcomeOpen, func() { t.replier.sendRefusal(wait, owner, model.OutcomeCanceled) })
		return false
	}
	for _, id := range request.PreviousTxns {
		t.restrictor.recordRepetition(id)
	}
	id := request.Wait.Txn
	t.replier.unloggedRepetitions.Set(id, true)
	t.restrictor.propose(stored.SetOwner, request.PreviousTxns[0], model.Owner{}, func() { t.replier.unloggedRepetitions.Delete(id) })
	return true
}

// recordRepetition takes effect before it is replicated, and keeps a cancel of id from being confirmed.
// It always proposes, because an earlier command may have been lost with its term.
func (r *restrictor) recordRepetition(id model.TxnID) {
	r.set.add(id, restriction{isRepeated: true})
	r.proposer.propose(stored.KeepRepetition, id, nil)
}

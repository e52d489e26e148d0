package shard

import (
	"cmp"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// deferUntilLoaded reports whether set must first read the records of txn. If so, it delivers a copy of message afterwards.
func (r *replica) deferUntilLoaded(set *restrictionSet, txn model.TxnID, message deferredMessage) (isDeferred bool) {
	if set.isLoaded(txn) {
		return false
	}
	set.startLoad(txn, r.makeRedelivery(message))
	return true
}

// loadForRequest requires !set.isLoaded(txn), and calls done once that holds. After a failed read, it delivers request again instead.
func (r *replica) loadForRequest(set *restrictionSet, txn model.TxnID, request wire.Message, done func()) {
	set.startLoad(txn, loadCallback{onSuccess: done, onFailure: func() {
		r.context.Schedule(r.cluster.Timers.Election, func() { r.deliverDeferred([]deferredMessage{makeOwnMessage(r.context, r.id, request)}) })
	}})
}

// deferIfAbsent loads the restrictions of a transaction that t lacks.
func (t *table) deferIfAbsent(txn model.TxnID, message deferredMessage) (isDeferred bool) {
	restrictions := &t.replica.state.restrictions
	return !restrictions.isLoaded(txn) && t.txns.find(txn) == nil && t.replica.deferUntilLoaded(restrictions, txn, message)
}

// deferBehindLoad keeps the messages of one transaction in order. A probe that overtook its lock request would be lost.
func (r *replica) deferBehindLoad(message deferredMessage) (isDeferred bool) {
	restrictions, refusals := r.state.restrictions.archive.blockingLoads, r.state.refusals.txns.archive.blockingLoads
	if len(restrictions) == 0 && len(refusals) == 0 {
		return false
	}
	txn := r.decodeOrderedTxn(message.envelope)
	load := cmp.Or(restrictions[txn], refusals[txn])
	if txn == (model.TxnID{}) || load == nil {
		return false
	}
	load.callbacks = append(load.callbacks, r.makeRedelivery(message))
	return true
}

// decodeOrderedTxn returns the transaction of a message that must follow its earlier requests, or else the zero ID.
func (r *replica) decodeOrderedTxn(envelope wire.Envelope) (txn model.TxnID) {
	// The handler of a malformed message reports the error.
	switch c, payload := &r.buffers.codec, envelope.Payload; envelope.Kind {
	case wire.KindLockRequest:
		_ = wire.Handle(c, payload, &r.buffers.lockRequest, func(m *wire.LockRequest) { txn = m.Wait.Txn })
	case wire.KindCommitRequest:
		_ = wire.Handle(c, payload, &r.buffers.commitRequest, func(m *wire.CommitRequest) { txn = m.Txn })
	case wire.KindWithdrawal:
		_ = wire.Handle(c, payload, new(wire.Withdrawal), func(m *wire.Withdrawal) { txn = m.Wait.Txn })
	case wire.KindRelease:
		_ = wire.Handle(c, payload, new(wire.Release), func(m *wire.Release) { txn = m.Txn })
	case wire.KindExpediteRequest:
		_ = wire.Handle(c, payload, new(wire.ExpediteRequest), func(m *wire.ExpediteRequest) { txn = m.Txn })
	case wire.KindShardDetection:
		_ = wire.Handle(c, payload, new(wire.ShardDetection), func(m *wire.ShardDetection) { txn = m.GetTxn() })
	default:
	}
	return txn
}

func (r *replica) makeRedelivery(message deferredMessage) loadCallback {
	deferred := []deferredMessage{makeDeferredMessage(message.from, message.envelope)}
	return loadCallback{
		onSuccess: func() { r.deliverDeferred(deferred) },
		onFailure: func() { r.handleFailedLoad(deferred[0].envelope) },
	}
}

// handleFailedLoad follows a read that has found damaged records. A damaged leader hands over, and coordinators then repeat
// their requests. Nothing else repeats a lock or commit request, so it fails if no handover is possible or none has happened in time.
func (r *replica) handleFailedLoad(envelope wire.Envelope) {
	t, delay := r.table, r.cluster.Timers.Unavailable
	if t == nil || envelope.Kind != wire.KindLockRequest && envelope.Kind != wire.KindCommitRequest {
		return
	}
	if !r.group.MayHaveIntactFollower() {
		delay = 0
	}
	r.context.Schedule(delay, func() {
		switch c := &r.buffers.codec; {
		case r.table != t:
		case envelope.Kind == wire.KindCommitRequest: // An earlier copy of the request may have committed.
			_ = wire.Handle(c, envelope.Payload, new(wire.CommitRequest), func(request *wire.CommitRequest) {
				t.env.sendCommitReply(request.Txn, request.Owner, wire.CommitOutcomeUnknown)
			})
		default:
			_ = wire.Handle(c, envelope.Payload, new(wire.LockRequest), func(request *wire.LockRequest) {
				t.replier.sendRefusal(request.Wait, request.Owner, model.OutcomeUnavailable)
			})
		}
	})
}

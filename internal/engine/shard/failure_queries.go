package shard

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

// deliverFailureQuery accepts a nil r. It holds the query until the deadlock may be reported, and while the transaction waits.
func (s *Set) deliverFailureQuery(r *replica, from model.NodeID, envelope wire.Envelope) error {
	return wire.Handle(&s.buffers.codec, envelope.Payload, new(wire.FailureQuery), func(query *wire.FailureQuery) {
		shard := model.ShardID(envelope.Route)
		switch {
		case len(query.Certificate) == 0 && (r == nil || !r.isServing()):
			s.deferOrRedirect(r, from, envelope)
		case r != nil && r.table != nil && r.table.victims.unreported.Get(query.Txn):
			r.table.txns.held.holdMessage(query.Txn, makeDeferredMessage(from, envelope))
		case len(query.Certificate) > 0:
			s.reportCertificate(shard, query)
		case r.deferUntilLoaded(&r.state.restrictions, query.Txn, deferredMessage{from, envelope}):
		case !r.table.excludeEarlierWaits(query, deferredMessage{from, envelope}):
		case r.table.replier.conflicts[query.Txn] != nil:
			s.sendFailureReply(shard, query, makeConflictReply(r.table.replier.conflicts[query.Txn]))
		case r.state.restrictions.byTxn.Get(query.Txn).abortedAt == 0:
			s.sendFailureReply(shard, query, wire.FailureReply{})
		default:
			r.forwardFailureQuery(query)
		}
	})
}

// deferOrRedirect handles a message for a shard that this loop does not serve. r may be nil.
func (s *Set) deferOrRedirect(r *replica, from model.NodeID, envelope wire.Envelope) {
	switch {
	case r != nil && r.tryDeferForLease(from, envelope):
	case r != nil && r.opening != nil:
		r.opening.deferMessage(from, envelope)
	default:
		s.redirect(from, envelope)
	}
}

// excludeEarlierWaits reports whether no wait of the transaction exists or can begin, and otherwise works towards that.
// A request of an earlier owner may still be on its way, and could close a cycle after the client's cancel was confirmed (P1).
func (t *table) excludeEarlierWaits(query *wire.FailureQuery, message deferredMessage) (isExcluded bool) {
	txn, owner := t.txns.find(query.Txn), model.Owner{Coordinator: query.Coordinator, Generation: query.Generation}
	switch {
	case txn != nil && txn.State.hasProposedWrites(): // It cannot wait, and only its primary may give it another owner.
		return true
	case t.replica.state.restrictions.byTxn.Get(query.Txn).owner.Generation < query.Generation:
		deferred := []deferredMessage{makeDeferredMessage(message.from, message.envelope)}
		t.restrictor.propose(stored.SetOwner, query.Txn, owner, func() { t.replica.deliverDeferred(deferred) })
		return false
	case txn != nil && txn.Wait != nil && query.Generation > 0 && !t.replica.state.restrictions.isReplaced(query.Txn, owner):
		t.waits.withdrawWhenUnpinned(txn, model.OutcomeLockLost) // It has begun after the release of this owner.
	}
	if isExcluded = txn == nil || txn.Wait == nil; !isExcluded {
		t.txns.held.holdMessage(query.Txn, makeDeferredMessage(message.from, message.envelope))
	}
	return isExcluded
}

func (s *Set) sendFailureReply(shard model.ShardID, query *wire.FailureQuery, reply wire.FailureReply) {
	reply.Number, reply.Shard = query.Number, shard
	s.options.Context.SendToCoordinator(query.Coordinator, &reply)
}

// forwardFailureQuery leaves the reply to the process that made the abort, because only that knows when the abort record is
// durable (P2). If the epoch of the abort has ended, that node has failed, and the reply has no certificate.
func (r *replica) forwardFailureQuery(query *wire.FailureQuery) {
	abortedAt := r.state.restrictions.byTxn.Get(query.Txn).abortedAt
	r.set.ScanCertificates(r.id, abortedAt, abortedAt+1, 1, func(records []storage.Record, _ error) {
		var certificate model.Certificate
		if len(records) == 0 || codec.Unmarshal(records[0].Value, &certificate) != nil || certificate.Edges[0].Epoch != r.state.epoch {
			r.set.sendFailureReply(r.id, query, wire.FailureReply{})
			return
		}
		query.Certificate = records[0].Value
		r.context.Send(certificate.Edges[0].Node, wire.Route(r.id), query)
	})
}

func (s *Set) reportCertificate(shard model.ShardID, query *wire.FailureQuery) {
	var certificate model.Certificate
	if events := s.recorders[shard]; events == nil || codec.Unmarshal(query.Certificate, &certificate) != nil ||
		!events.hasAppendedAbort(certificate.ID.DecidedAt) {
		s.sendFailureReply(shard, query, wire.FailureReply{})
		return
	}
	reply := wire.FailureReply{Outcome: model.OutcomeDeadlock, Certificate: slices.Clone(query.Certificate)}
	s.options.Events.Sync(certificate.ID.DecidedAt, func() { s.sendFailureReply(shard, query, reply) })
}

package shard

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

// deliverFailureQuery accepts a nil r. It is silent until the deadlock may be reported.
func (s *Set) deliverFailureQuery(r *replica, _ model.NodeID, envelope wire.Envelope) error {
	return wire.Handle(&s.buffers.codec, envelope.Payload, new(wire.FailureQuery), func(query *wire.FailureQuery) {
		sendReply := func(reply wire.FailureReply) {
			reply.Number, reply.Shard = query.Number, model.ShardID(envelope.Route)
			s.options.Context.SendToCoordinator(query.Coordinator, &reply)
		}
		switch {
		case !query.IsForwarded && (r == nil || !r.isServing()):
		case r != nil && r.table != nil && r.table.victims.unreported.Get(query.Txn):
		case r != nil && r.table != nil && r.table.replier.conflicts[query.Txn] != nil:
			sendReply(*r.table.replier.conflicts[query.Txn])
		case r == nil || r.state.restrictions.byTxn.Get(query.Txn).abortedAt == 0:
			sendReply(wire.FailureReply{})
		default:
			r.reportCertificate(query, sendReply)
		}
	})
}

// reportCertificate leaves the reply to the process that made the abort, because only that knows when the abort record is
// durable (P2). If the epoch of the abort has ended, that node has failed, and the reply has no certificate.
func (r *replica) reportCertificate(query *wire.FailureQuery, sendReply func(wire.FailureReply)) {
	abortedAt := r.state.restrictions.byTxn.Get(query.Txn).abortedAt
	r.set.ScanCertificates(r.id, abortedAt, abortedAt+1, 1, func(records []storage.Record, _ error) {
		var certificate model.Certificate
		if len(records) == 0 || codec.Unmarshal(records[0].Value, &certificate) != nil || certificate.Edges[0].Epoch != r.state.epoch {
			sendReply(wire.FailureReply{})
		} else if node := certificate.Edges[0].Node; node != r.context.Node {
			query.IsForwarded = true
			r.context.Send(node, wire.Route(r.id), query)
		} else if !r.recorder.hasAppendedAbort(abortedAt) {
			sendReply(wire.FailureReply{})
		} else {
			r.recorder.sink.Sync(abortedAt, func() { sendReply(wire.FailureReply{Outcome: model.OutcomeDeadlock, Certificate: records[0].Value}) })
		}
	})
}

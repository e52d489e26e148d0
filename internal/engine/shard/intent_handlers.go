package shard

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func init() {
	replicaHandlers[wire.KindIntentReportRequest] = func(r *replica, from model.NodeID, envelope wire.Envelope) error {
		return wire.Handle(&r.buffers.codec, envelope.Payload, new(wire.IntentReportRequest),
			func(request *wire.IntentReportRequest) { r.reportIntents(from, request.Epoch) })
	}
	replicaHandlers[wire.KindIntentReport] = func(r *replica, _ model.NodeID, envelope wire.Envelope) error {
		return wire.Handle(&r.buffers.codec, envelope.Payload, new(wire.IntentReport), r.handleIntentReport)
	}
	replicaHandlers[wire.KindIntent] = func(r *replica, from model.NodeID, envelope wire.Envelope) error {
		return wire.Handle(&r.buffers.codec, envelope.Payload, new(wire.Intent), func(intent *wire.Intent) { r.set.handleIntent(r, from, intent) })
	}
	setTableHandler(func(t *table, message *wire.IntentAck) { t.intents.handleAck(message) })

	setApplier(func(r *replica, _ stored.Kind, txn model.TxnID, _ []byte) error {
		r.state.restrictions.add(txn, restriction{hasIntent: true})
		return nil
	}, stored.KeepIntent)
	setApplier(func(r *replica, _ stored.Kind, _ model.TxnID, body []byte) error {
		r.state.restrictions.intentFloor = max(r.state.restrictions.intentFloor, decodeBody(r.buffers, body, new(stored.FloorBody)).Sequence)
		r.state.restrictions.unsettledFloor = 0
		return nil
	}, stored.SettleIntents)
	setApplier(func(r *replica, _ stored.Kind, _ model.TxnID, body []byte) error {
		decoded := decodeBody(r.buffers, body, new(stored.WitnessesBody))
		r.state.restrictions.unsettledFloor, r.state.witnesses = decoded.UnsettledFloor, decoded.Witnesses
		return nil
	}, stored.SetWitnesses)

	setFinisher(func(t *table, _ stored.Kind, _ model.TxnID) { t.intents.proposed = nil }, stored.SetWitnesses)
}

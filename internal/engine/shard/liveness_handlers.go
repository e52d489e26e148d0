package shard

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func init() {
	setHandlers[wire.KindLivenessPong] = func(s *Set, _ *replica, _ model.NodeID, envelope wire.Envelope) error {
		return wire.Handle(&s.buffers.codec, envelope.Payload, new(wire.LivenessPong), s.handlePong)
	}
	tableHandlers[wire.KindLossNotice] = func(t *table, from model.NodeID, _ wire.Envelope) error {
		t.auditor.requestAudits(func(node model.NodeID) bool { return node == from })
		isLedBySender := func(shard model.ShardID) bool { return t.env.router.GetLeader(shard) == from }
		t.primary.repeatDecisions(isLedBySender) // Their acknowledgments may be among the losses.
		t.auditor.repeatDecisionQueries(isLedBySender)
		return nil
	}
	setTableHandler(func(t *table, message *wire.AbandonNotice) { t.sweeper.handleAbandonNotice(message) })
	setTableHandler(func(t *table, message *wire.VictimQuery) {
		if known := t.restrictor.set.byTxn.Get(message.Txn); known.isRevoked || known.hasIntent || known.abortedAt != 0 {
			t.primary.handleDecisionQuery(&message.DecisionQuery)
		}
	})
	setTableHandler(func(t *table, message *wire.EndNotice) { t.auditor.handleEndNotice(message) })
	setTableHandler(func(t *table, message *wire.LivenessReply) { t.auditor.handleReply(message) })
}

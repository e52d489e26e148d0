package shard

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func init() {
	tableHandlers[wire.KindLockRequest] = func(t *table, from model.NodeID, envelope wire.Envelope) error {
		return wire.Handle(&t.env.buffers.codec, envelope.Payload, &t.env.buffers.lockRequest, func(request *wire.LockRequest) {
			if request.Epoch != t.epoch {
				t.replica.set.redirect(from, envelope)
			} else if message := (deferredMessage{from, envelope}); !t.deferIfAbsent(request.Wait.Txn, message) && t.admitRepeatedCall(request, message) {
				t.acquirer.handleRequest(request)
			}
		})
	}
	setTableHandler(func(t *table, message *wire.Withdrawal) { t.waits.handleWithdrawal(message) })
	tableHandlers[wire.KindRelease] = func(t *table, _ model.NodeID, envelope wire.Envelope) error {
		return wire.Handle(&t.env.buffers.codec, envelope.Payload, &t.env.buffers.release, t.participant.handleRelease)
	}
	setTableHandler(func(t *table, message *wire.BlockerReply) { t.noWait.handleReply(message) })
	setTableHandler(func(t *table, message *wire.ExpediteRequest) { t.waits.handleExpediteRequest(message) })
}

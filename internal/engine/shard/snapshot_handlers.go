package shard

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func init() {
	setHandlers[wire.KindSnapshotRead] = (*Set).deliverSnapshotRead
	tableHandlers[wire.KindSnapshotControl] = func(t *table, from model.NodeID, envelope wire.Envelope) error {
		return wire.Handle(&t.env.buffers.codec, envelope.Payload, new(wire.SnapshotControl), func(request *wire.SnapshotControl) {
			t.snapshots.handleControl(makeCaller(t.env.context, from, envelope, request.Call), request)
		})
	}
	setTableHandler(func(t *table, message *wire.CommitHoldReply) { t.snapshots.holds.handleReply(message) })
	tableHandlers[wire.KindRestoreRequest] = func(t *table, from model.NodeID, envelope wire.Envelope) error {
		return wire.Handle(&t.env.buffers.codec, envelope.Payload, new(wire.RestoreRequest), func(request *wire.RestoreRequest) {
			t.restores.handleRequest(makeCaller(t.env.context, from, envelope, request.Call), request, deferredMessage{from, envelope})
		})
	}

	setApplier((*replica).applySnapshotCommand, stored.CutSnapshot, stored.SealSnapshot, stored.RenewSnapshot, stored.CloseSnapshot)
	setApplier(func(r *replica, kind stored.Kind, _ model.TxnID, body []byte) error {
		return r.applyRestoreCommand(kind, body)
	}, stored.Restore, stored.SetRestoreState)

	setFinisher(func(t *table, kind stored.Kind, txn model.TxnID) { t.snapshots.finishCommand(kind, txn) }, stored.CutSnapshot, stored.SealSnapshot)
	setFinisher(func(t *table, _ stored.Kind, _ model.TxnID) { t.restores.finishCommand() }, stored.Restore)
}

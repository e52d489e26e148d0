package shard

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func init() {
	setTableHandler(func(t *table, message *wire.PromiseQuery) { t.feed.handlePromiseQuery(message) })
	setTableHandler(func(t *table, message *wire.Promise) { t.feed.handlePromise(message) })

	setApplier(func(r *replica, _ stored.Kind, _ model.TxnID, body []byte) error {
		decodeBody(r.buffers, body, &r.state.feed)
		return nil
	}, stored.EnableFeed)
	// Only the readers of the log use these commands.
	setApplier(func(*replica, stored.Kind, model.TxnID, []byte) error { return nil }, stored.RaisePrepare, stored.RestatePrepare)

	setFinisher(func(t *table, kind stored.Kind, txn model.TxnID) { t.snapshots.finishCommand(kind, txn) }, stored.EnableFeed)
}

package shard

import (
	"bytes"
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// heldRequests has the requests that a table cannot answer until their transaction is prepared, is released, or stops waiting.
// Each is then delivered again, as if the network had delayed it. They end with the table: their senders repeat them to the next one.
type heldRequests struct {
	byTxn map[model.TxnID][]deferredMessage
	// ready are delivered in the next flush, which markDirty requests.
	ready     []deferredMessage
	markDirty func()
}

// makeOwnMessage returns message as if this loop had sent it to shard.
func makeOwnMessage(context *loop.Context, shard model.ShardID, message wire.Message) deferredMessage {
	return deferredMessage{context.Node, wire.Envelope{
		Payload: codec.Marshal(message), Route: wire.Route(shard), Kind: message.Kind(), SourceLoop: uint8(context.LoopIndex),
	}}
}

// holdMessage keeps message, unless it has an equal one. The payload must not be reused.
func (h *heldRequests) holdMessage(txn model.TxnID, message deferredMessage) {
	isEqual := func(held deferredMessage) bool {
		return held.envelope.Kind == message.envelope.Kind && bytes.Equal(held.envelope.Payload, message.envelope.Payload)
	}
	if h.byTxn == nil {
		h.byTxn = map[model.TxnID][]deferredMessage{}
	}
	if !slices.ContainsFunc(h.byTxn[txn], isEqual) {
		h.byTxn[txn] = append(h.byTxn[txn], message)
	}
}

func (h *heldRequests) retryRequests(txn model.TxnID) {
	if len(h.byTxn) > 0 && h.byTxn[txn] != nil {
		h.ready = append(h.ready, h.byTxn[txn]...)
		delete(h.byTxn, txn)
		h.markDirty()
	}
}

func (h *heldRequests) retryAllRequests() {
	for _, txn := range slices.SortedFunc(maps.Keys(h.byTxn), model.TxnID.Compare) {
		h.retryRequests(txn)
	}
}

func (t *table) deliverReadyRequests() {
	if ready := t.txns.held.ready; len(ready) > 0 {
		t.txns.held.ready = nil
		t.replica.deliverDeferred(ready)
	}
}

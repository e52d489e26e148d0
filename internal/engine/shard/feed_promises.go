package shard

import (
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// maxPromiseTxnCount bounds the transactions of one wire.PromiseQuery.
const maxPromiseTxnCount = 1024

// sendPromiseQueries asks the primaries of the prepares of txns, each of which holds back this shard's resolved timestamp.
func (k *feedKeeper) sendPromiseQueries(prepares proposedPrepares, txns []model.TxnID) {
	byPrimary := map[model.ShardID][]model.TxnID{}
	for _, txn := range txns {
		primary := k.env.buffers.decodePreparePrefix(prepares.findBody(txn)).Primary
		byPrimary[primary] = append(byPrimary[primary], txn)
	}
	for _, primary := range slices.Sorted(maps.Keys(byPrimary)) {
		for chunk := range slices.Chunk(byPrimary[primary], maxPromiseTxnCount) {
			k.env.router.Send(primary, &wire.PromiseQuery{Shard: k.env.shard, Txns: chunk})
		}
	}
}

// handlePromiseQuery first waits for a new entry if the applied clock bound is old.
func (k *feedKeeper) handlePromiseQuery(query *wire.PromiseQuery) {
	if k.isLogIdle() {
		k.votes.runWhenDurable(0, true, func() { k.sendPromise(query) })
	} else {
		k.sendPromise(query)
	}
}

// sendPromise promises the applied clock bound. That needs no record and no lease, because every unapplied commit has a higher bound.
func (k *feedKeeper) sendPromise(query *wire.PromiseQuery) {
	promise := &wire.Promise{Shard: k.env.shard, Floor: k.state.clockBound}
	if seededbug.IsActive(seededbug.PromiseFromClock) {
		promise.Floor = k.env.context.NextTimestamp()
	}
	promise.Txns = slices.DeleteFunc(query.Txns, func(txn model.TxnID) bool {
		return k.state.decisions.Get(txn) != nil && !seededbug.IsActive(seededbug.PromiseAfterCommit)
	})
	if len(promise.Txns) > 0 {
		k.env.router.Send(query.Shard, promise)
	}
}

// handlePromise requires that the sender is still the primary, because a later owner may have prepared the transaction again.
func (k *feedKeeper) handlePromise(promise *wire.Promise) {
	prepares := k.collectPrepares()
	for _, txn := range promise.Txns {
		if body := prepares.findBody(txn); body != nil && k.env.buffers.decodePreparePrefix(body).Primary == promise.Shard {
			k.proposer.proposeLazily(stored.RaisePrepare, txn, &stored.TimestampBody{Timestamp: promise.Floor})
		}
	}
}

package coordinator

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// SetDraining makes the coordinator end each transaction once all its shards have a later owner. A client
// does not learn that a resume without a call has finished, and its cancel before that would release the locks (P9).
func (c *Coordinator) SetDraining(isDraining bool) {
	if !isDraining {
		c.claims.replacingShards = nil
	} else if c.claims.replacingShards == nil {
		c.claims.replacingShards = map[*transaction][]model.ShardID{}
		for txn := range c.txns.listTxns {
			c.txns.unparkTxn(txn)
			txn.retries.ownerQueryChangeCount = 0
		}
	}
}

func (d *claimDriver) isAwaitingSuccessor(txn *transaction) bool {
	return d.replacingShards != nil && txn.client.isResumable && !txn.held.isEmpty() && !txn.lifecycle.isCommitting()
}

// queryOwner asks only one shard, which holds the query, until that has reported a later owner.
// It reports whether the next check must call it again, as it must for the others: they may lack the transaction.
func (d *claimDriver) queryOwner(txn *transaction) (isPolling bool) {
	if !d.isAwaitingSuccessor(txn) {
		return false
	}
	makeQuery := func(shard model.ShardID) *wire.Claim {
		return &wire.Claim{Txn: txn.id, Owner: txn.owner, Epoch: d.routes.GetEpoch(shard), Action: wire.ActionQueryOwner}
	}
	first, shards := txn.held.participants[0].shard, d.listUnclaimedShards(txn)
	if len(d.replacingShards[txn]) == 0 {
		d.routes.sendIfChanged(first, txn.retries.ownerQueryChangeCount, makeQuery(first))
		txn.retries.ownerQueryChangeCount = d.routes.GetChangeCount()
		return d.routes.GetEpoch(first) == 0
	}
	if len(shards) == 0 { // A pending request may have left the last unclaimed shard.
		shards = []model.ShardID{first}
	}
	for _, shard := range shards {
		if d.routes.confirmRoute(shard) {
			d.routes.Send(shard, makeQuery(shard))
		}
	}
	return true
}

// listUnclaimedShards returns the shards of the locks and the pending request of txn that have not reported a later owner.
func (d *claimDriver) listUnclaimedShards(txn *transaction) []model.ShardID {
	shards := txn.held.appendShards(nil)
	if txn.mayBeQueued() {
		shards = slices.AppendSeq(shards, txn.call.listAwaitedShards)
	}
	return slices.DeleteFunc(shards, func(shard model.ShardID) bool { return slices.Contains(d.replacingShards[txn], shard) })
}

func (d *claimDriver) handleReplacement(txn *transaction, shard model.ShardID) {
	if !d.isAwaitingSuccessor(txn) {
		return
	}
	if !slices.Contains(d.replacingShards[txn], shard) {
		d.replacingShards[txn] = append(d.replacingShards[txn], shard)
		if len(d.replacingShards[txn]) == 1 {
			d.queryOwner(txn)
		}
	}
	if len(d.listUnclaimedShards(txn)) == 0 {
		delete(d.replacingShards, txn)
		d.txns.finishReplaced(txn)
	}
}

package coordinator

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// listPendingCallShards returns the shards on which the pending call of txn, which may be nil, takes locks.
func listPendingCallShards(txn *transaction) []model.ShardID {
	if txn != nil && (txn.lifecycle.hasLockCall() || txn.pipeline.isPending()) {
		return txn.call.listShards()
	}
	return nil
}

// addOmittedShards makes the resume of txn also claim shards, which an earlier owner's call uses. It must precede the claims.
// If the resume omits that call, its rows would otherwise be missing from the fences and the release of a victim (P7).
func (d *resumeDriver) addOmittedShards(txn *transaction, shards []model.ShardID) {
	r := txn.resumption
	for _, shard := range shards {
		if !slices.Contains(r.pendingShards, shard) && uint64(shard) < uint64(d.routes.cluster.ShardCount) {
			r.pendingShards, r.omittedShards = append(r.pendingShards, shard), append(r.omittedShards, shard)
			d.txns.addShard(txn, shard)
		}
	}
}

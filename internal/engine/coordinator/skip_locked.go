package coordinator

import (
	"fmt"
	"maps"
	"slices"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// startSkippingCall starts OPERATION_LOCK_SKIPPING as one scan for each shard. A shard must hold some lock of each
// transaction that it has answered, also if all rows are skipped. So each scan takes the lock of a prefix that nobody reads.
func (d *lockDriver) startSkippingCall(txn *transaction, call *pb.Call) ending {
	keys := call.GetKeys()
	if len(keys) == 0 || len(keys) > model.MaxSkippingRows {
		return makeInvalid("a call that skips locked rows must have 1 to %d keys", model.MaxSkippingRows)
	}
	keysByShard := map[model.ShardID][]string{}
	for index, key := range keys {
		if end := checkKey("keys", index, key); end.outcome != model.OutcomeOpen {
			return end
		}
		shard := d.routes.findShard(key)
		keysByShard[shard] = append(keysByShard[shard], string(key))
	}
	if end := txn.requests.addLocks(len(keys)); end.outcome != model.OutcomeOpen {
		return end
	}
	d.resetCall(txn, call, len(keysByShard), len(keysByShard)*model.MaxStoredKeyBytes)
	for _, shard := range slices.Sorted(maps.Keys(keysByShard)) {
		shardKeys := slices.Compact(slices.Sorted(slices.Values(keysByShard[shard])))
		d.addScan(txn, fmt.Sprintf("{%d}(skip-locked)", shard), model.Exclusive, &wire.Scan{SkipsLocked: true, Keys: shardKeys, MaxRows: len(shardKeys)})
	}
	d.admitCall(txn)
	return ending{}
}

// keepSelectedRows adds the prefix lock and the rows of the pending scan, which skips locked rows, to the locks of txn.
func (d *lockDriver) keepSelectedRows(txn *transaction, reply *wire.LockReply) {
	l, rowCount := &txn.call, int32(0)
	d.keepPrefixLock(txn, reply, l.getPendingKey(), model.Increment)
	for key := range wire.ListSelectedRows(reply.Values[0]) {
		txn.held.grants.appendGrant(loggedGrant{key: key, mode: model.Exclusive, token: reply.Token, epoch: l.epoch, dependency: reply.Dependency})
		rowCount++
	}
	txn.requests.countGrant(rowCount) // A claim gives each grant a number of its own.
	if len(l.getPendingScan().Keys) == 0 && l.deferral == deferralNone {
		txn.requests.lockCount += rowCount
	}
}

package coordinator

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// failUnlessCanceled ends a resume with the retryable failure that failedShard has caused. It first asks the shard
// of the first grant, unless that has answered, because only that one records a cancel; see cancelDriver.
func (d *resumeDriver) failUnlessCanceled(txn *transaction, failedShard model.ShardID, failure ending) {
	r := txn.resumption
	if txn.held.isEmpty() || txn.held.participants[0].shard == failedShard || !slices.Contains(r.pendingShards, txn.held.participants[0].shard) {
		d.txns.failResume(txn, failure)
		return
	}
	isClaimSent := failedShard != r.callPrimary && !slices.Contains(r.pendingShards, r.callPrimary)
	r.failure, r.pendingShards = failure, []model.ShardID{txn.held.participants[0].shard}
	if !isClaimSent { // Otherwise its reply suffices, and follows a cancel that is not yet applied.
		d.sendCancelQuery(txn)
	}
}

func (d *resumeDriver) sendCancelQuery(txn *transaction) {
	if shard := txn.resumption.pendingShards[0]; d.routes.confirmRoute(shard) {
		d.routes.Send(shard, &wire.Claim{Txn: txn.id, Owner: txn.owner, Epoch: d.routes.GetEpoch(shard), Action: wire.ActionQueryCancel})
	}
}

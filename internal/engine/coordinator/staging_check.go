package coordinator

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// stagingCheckTimeout delays the claims of a resume whose first coordinator has failed.
const stagingCheckTimeout = 25 * time.Millisecond

func makeStagedCallEnding() ending {
	return ending{outcome: model.OutcomeUnknown, detail: "the transaction has begun a commit that the resumed call does not repeat; look up its outcome"}
}

// startStagingCheck precedes the claims of a resume. A resume with another call would abort the interrupted commit,
// and if that is staged, its readers would end without a fault (P9). Only the coordinator that began a transaction stages it.
// The claims do not wait for the check during a fault, because a new leader accepts them first for only a short time.
func (d *resumeDriver) startStagingCheck(txn *transaction) {
	node, _ := model.SplitCoordinatorID(txn.id.Coordinator)
	_, isListed := d.routes.cluster.FindNode(node)
	if !isListed || txn.id.Coordinator == d.txns.coordinatorID || slices.ContainsFunc(txn.held.participants, func(held participant) bool {
		return !d.routes.confirmRoute(held.shard) || d.claims.needsClaim(txn, &held)
	}) {
		d.sendClaims(txn, selectAllShards)
		return
	}
	r := txn.resumption
	r.isCheckingStaging = true
	d.context.SendToCoordinator(txn.id.Coordinator, &wire.StagingCheck{Txn: txn.id, Owner: txn.owner, CallDigest: r.callDigest})
	d.context.Schedule(stagingCheckTimeout, func() {
		if txn.lifecycle.isResuming() && r.isCheckingStaging {
			d.sendClaims(txn, selectAllShards)
		}
	})
}

func (d *resumeDriver) handleStagingCheck(check *wire.StagingCheck) {
	switch txn := d.txns.find(check.Txn); {
	case !check.IsReply:
		check.IsReply, check.HasOtherCall = true, txn != nil && txn.commit.forbidStaging(check.CallDigest)
		check.CallShards = listPendingCallShards(txn)
		d.context.SendToCoordinator(check.Owner.Coordinator, check)
	case txn == nil || txn.owner != check.Owner || !txn.lifecycle.isResuming() || !txn.resumption.isCheckingStaging:
	case check.HasOtherCall:
		d.txns.finish(txn, makeStagedCallEnding())
	default:
		d.addOmittedShards(txn, check.CallShards)
		d.sendClaims(txn, selectAllShards)
	}
}

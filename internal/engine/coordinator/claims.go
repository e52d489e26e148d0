package coordinator

import (
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// claimDriver reclaims a transaction's locks from each shard that has opened a new epoch.
//
// The transaction does not wait for the reply. A claim precedes its other requests on the link,
// and a shard that has not restored the locks answers those with LOCK_LOST.
type claimDriver struct {
	routes shardRoutes
	txns   *txnTable
	locks  *lockDriver
	// replacingShards is nil unless the node drains. It has the shards that have reported a later owner of each transaction.
	replacingShards map[*transaction][]model.ShardID
}

// reclaimLocks sends, or repeats, the claims that txn needs.
func (d *claimDriver) reclaimLocks(txn *transaction, isSelected func(model.ShardID) bool) {
	for index := range txn.held.participants {
		held := &txn.held.participants[index]
		if isSelected(held.shard) && d.needsClaim(txn, held) {
			d.sendClaim(txn, held.shard, &wire.Claim{
				MayBeVictim:  txn.lifecycle.hasLockCall() && txn.call.shard == held.shard,
				IsCommitting: held.isCommitSent, MayHaveCommitted: held.isCommitSent && held.shard == txn.commit.primary,
				MayHaveVoted:   held.isCommitSent && (txn.commit.primary == noPrimary || txn.pipeline.hasFailedStep()),
				MayRepeatSteps: held.hasClaimableRead,
			})
		}
	}
}

func (d *claimDriver) needsClaim(txn *transaction, held *participant) bool {
	hasVoted := txn.lifecycle.isCommitting() && held.hasAnswered()
	return d.routes.GetEpoch(held.shard) > held.epoch && !hasVoted
}

// sendClaim completes claim and sends it. The route of shard must be ready.
func (d *claimDriver) sendClaim(txn *transaction, shard model.ShardID, claim *wire.Claim) {
	claim.Txn, claim.Owner, claim.Label, claim.Epoch = txn.id, txn.owner, txn.profile.label, d.routes.GetEpoch(shard)
	claim.ClassName = txn.profile.class
	if held := txn.held.findParticipant(shard); held != nil {
		claim.Token = held.token
		if !txn.held.grants.hasOverflowed { // No shard restores locks of epoch 0.
			claim.HeldEpoch = held.epoch
			txn.held.grants.visitShardGrants(shard, d.routes.findShard, func(grant loggedGrant) {
				if grant.token == held.token {
					claim.Dependency = max(claim.Dependency, grant.dependency)
					claim.Grants = append(claim.Grants, grant.makeClaimedGrant())
				}
			})
		}
	}
	d.routes.Send(shard, claim)
}

// handleReply leaves a committing transaction to the replies to its commit requests.
func (d *claimDriver) handleReply(txn *transaction, reply *wire.ClaimReply) {
	switch held := txn.held.findParticipant(reply.Shard); {
	case reply.Status == wire.ClaimReplaced:
		d.handleReplacement(txn, reply.Shard)
	case held == nil:
	case reply.Status == wire.ClaimAccepted:
		held.epoch = max(held.epoch, reply.Epoch)
	case txn.lifecycle.isCommitting():
	case reply.Status == wire.ClaimCallMismatch: // It answers a late copy of a claim that the shard has accepted.
	case reply.Status == wire.ClaimNotOwner, reply.Status == wire.ClaimOutcomeUnknown:
		d.txns.finishReplaced(txn)
	case reply.Status == wire.ClaimCanceled:
		d.locks.abort(txn, model.OutcomeCanceled)
	case txn.lifecycle.isIdle():
		d.txns.fail(txn, makeRefusedClaimEnding(reply.Shard))
	default:
		d.locks.abort(txn, model.OutcomeLockLost)
	}
}

func selectAllShards(model.ShardID) bool { return true }

func deleteShard(shards []model.ShardID, deleted model.ShardID) []model.ShardID {
	return slices.DeleteFunc(shards, func(shard model.ShardID) bool { return shard == deleted })
}

func makeRefusedClaimEnding(shard model.ShardID) ending {
	return ending{outcome: model.OutcomeLockLost, detail: fmt.Sprintf("shard %d could not restore the transaction after a failure", shard)}
}

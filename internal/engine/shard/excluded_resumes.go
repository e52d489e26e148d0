package shard

import (
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// addResumes reports whether a snapshot may exclude all of resumes. That requires this shard to have accepted
// each owner, so that no earlier one can write here or get this shard's vote.
func (h *snapshotHold) addResumes(txns *txnRegistry, resumes []wire.PendingResume) (canExclude bool) {
	for _, resume := range resumes {
		txn := txns.find(resume.Txn)
		if txn == nil || txn.State.owner != resume.Owner || txn.State.phase == phaseStaged || txn.State.isOwnerUnconfirmed {
			return false
		}
		h.resumingTxns = append(h.resumingTxns, txn)
	}
	return true
}

// excludeResumes must precede the cut of hold. An earlier owner may have released a read for a commit that the resume omits.
// If a later resume completed that commit, the snapshot could have the next writer of that row without it (P5).
// So the claims of later resumes get wire.ClaimReply.MinVoteGeneration, also from the next leader.
func (c *snapshotCutter) excludeResumes(hold *snapshotHold) {
	for _, txn := range hold.resumingTxns {
		if owner := txn.State.owner; owner.Generation > txn.State.excludedGeneration {
			txn.State.excludedGeneration = owner.Generation
			c.restrictor.propose(stored.RefuseEarlierOwners, txn.ID, owner, func() {})
		}
	}
}

// recordGeneration keeps wire.ClaimReply.VoteGeneration for timers.unavailable. A lock that was restored only for a repeated vote has none.
func (v *readVoter) recordGeneration(txn *transaction) {
	if id, generation := txn.ID, txn.State.owner.Generation; generation > 0 && !v.state.endedTokens.hasEndedInEarlierEpoch(txn.State.token) {
		v.generations[id] = generation
		v.env.context.Schedule(v.env.cluster.Timers.Unavailable, func() { delete(v.generations, id) })
	}
}

package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// voteAfterFailover has the first owner reclaim the row and get its vote. The record of that reclaim is not yet applied.
func (h *protocolHarness) voteAfterFailover() *grantedTxn {
	txn := h.lockRow()
	h.loseLeader()
	h.deliver(&wire.Claim{
		Txn: txn.id, Epoch: h.replica.table.epoch, Token: txn.grant.Token, HeldEpoch: txn.request.Epoch, IsCommitting: true,
		Grants: []wire.ClaimedGrant{{Key: string(protocolRowKey), Mode: model.Exclusive}},
	})
	h.takeSent()
	h.requireReplies(h.makeCommitRequest(txn, remoteShard, ""), txn.makeCommitReply(wire.CommitVotedYes))
	return txn
}

func TestResumeFindsTheVoteForARestoredLock(t *testing.T) {
	h := newProtocolHarness(t)
	require.Equal(t, wire.ClaimAccepted, h.claimForCommit(h.voteAfterFailover(), resumedOwner, remoteShard))
}

func TestVoteForARestoredLockIsRepeated(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.voteAfterFailover()
	h.requireReplies(h.makeCommitRequest(txn, remoteShard, ""), txn.makeCommitReply(wire.CommitVotedYes))
}

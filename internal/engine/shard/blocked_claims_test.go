package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// A draining coordinator asks only once, and would otherwise keep the transaction until its drain timeout.
func TestOwnerQueryBehindABlockedClaimIsAnsweredAfterTheResume(t *testing.T) {
	h := newProtocolHarness(t)
	prepared, _ := h.prepareWrite()
	decision := &wire.Decision{Txn: prepared.id, Shard: remoteShard, IsCommitted: true}
	h.requireReplies(decision)
	holder := h.lockRow()
	h.loseLeader()
	epoch := h.replica.table.epoch
	h.deliver(&wire.Claim{
		Txn: holder.id, Epoch: epoch, Token: holder.grant.Token, HeldEpoch: holder.request.Epoch,
		Grants: []wire.ClaimedGrant{{Key: string(protocolRowKey), Mode: model.Exclusive}},
	})
	require.NotNil(t, h.replica.table.claims.blocked.findTxn(holder.id))
	h.deliver(&wire.Claim{Txn: holder.id, Epoch: epoch, Action: wire.ActionQueryOwner})
	h.deliver(decision)
	h.applyProposals()
	h.requireHolder(holder)
	h.takeSent()

	h.deliver(&wire.Claim{Txn: holder.id, Owner: resumedOwner, Epoch: epoch, Token: holder.grant.Token})
	h.applyProposals()
	h.requireSent(&wire.ClaimReply{Txn: holder.id, Owner: resumedOwner, Epoch: epoch, Token: holder.grant.Token},
		&wire.ClaimReply{Txn: holder.id, Epoch: epoch, Status: wire.ClaimReplaced})
}

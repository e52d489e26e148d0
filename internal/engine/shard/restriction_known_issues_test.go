package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// exchangeMessage delivers message, applies its proposals, and decodes the shard's only answer into reply.
func (h *protocolHarness) exchangeMessage(message, reply wire.Message) {
	h.t.Helper()
	h.deliver(message)
	h.applyProposals()
	sent := h.takeSent()
	require.Len(h.t, sent, 1)
	require.Equal(h.t, reply.Kind(), sent[0].Kind)
	require.NoError(h.t, codec.Unmarshal(sent[0].Payload, reply))
}

func (h *protocolHarness) claimGrantedRow(txn *grantedTxn, owner model.Owner) wire.ClaimStatus {
	h.t.Helper()
	var reply wire.ClaimReply
	h.exchangeMessage(&wire.Claim{
		Txn: txn.id, Owner: owner, Epoch: h.replica.table.epoch, Token: txn.grant.Token, HeldEpoch: txn.request.Epoch,
		Grants: []wire.ClaimedGrant{{Key: string(protocolRowKey), Mode: model.Exclusive}},
	}, &reply)
	return reply.Status
}

func TestRefusedClaimOfCanceledTransactionIsNotRetryable(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	h.deliver(&wire.Release{Serial: h.nextSerial(), Txn: txn.id, Outcome: model.OutcomeCanceled, MayBeResumed: true})
	h.exchangeMessage(&wire.RevocationRequest{Txn: txn.id}, new(wire.RevocationReply))
	status := h.claimGrantedRow(txn, resumedOwner)
	require.NotEqual(t, wire.ClaimAccepted, status)
	knownissue.ExpectFailure(t, "Canceled work can run again", func(t require.TestingT) {
		require.NotEqual(t, wire.ClaimLockLost, status)
	})
}

func TestOldHolderReclaimsAfterUnrelatedRevocationsWereDropped(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	h.loseLeader()
	require.Equal(t, wire.ClaimAccepted, h.claimGrantedRow(txn, model.Owner{}))
	h.addDroppableRevocations()
	context := h.replica.context
	context.SetTime(context.Now(), context.WallTime()+int64(restrictionRetention+time.Second))
	h.replica.SaveState()
	h.loseLeader()
	status := h.claimGrantedRow(txn, model.Owner{})
	knownissue.ExpectFailure(t, "Old transactions end in a failover", func(t require.TestingT) {
		require.Equal(t, wire.ClaimAccepted, status)
	})
}

func TestPipelinedCommitSucceedsAfterManyUnrelatedLookups(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	for range maxRestrictionCount + 1 {
		h.deliver(&wire.OutcomeQuery{Txn: h.makeFirstRequest().Wait.Txn})
		h.applyProposals()
		h.takeSent()
	}
	commit := h.makeCommitRequest(txn, localShard, "value")
	commit.IsPipelined = true
	var reply wire.CommitReply
	h.exchangeMessage(commit, &reply)
	knownissue.ExpectFailure(t, "Many lookups end pipelined commits", func(t require.TestingT) {
		require.Equal(t, wire.CommitApplied, reply.Status)
	})
}

func TestLookupBeforeFirstLockExcludesInteractiveCommit(t *testing.T) {
	h := newProtocolHarness(t)
	request := h.makeFirstRequest()
	var lookup wire.OutcomeReply
	h.exchangeMessage(&wire.OutcomeQuery{Txn: request.Wait.Txn}, &lookup)
	require.Equal(t, model.OutcomeLockLost, lookup.Outcome)
	var reply wire.CommitReply
	h.exchangeMessage(h.makeCommitRequest(h.requireGrant(request), localShard, "value"), &reply)
	require.Equal(t, wire.CommitLockLost, reply.Status)
}

package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// No claim has reached this shard. The decision of the later owner would also commit a prepare of the earlier one.
func TestEarlierOwnerLocksNothingAfterThePrepareOfALaterOne(t *testing.T) {
	h := newProtocolHarness(t)
	earlier := h.makeFirstRequest()
	later := *earlier
	later.Owner, later.Wait.Request = resumedOwner, resumedOwner.GetFirstRequest()
	txn := h.requireGrant(&later)
	prepare := h.makeCommitRequest(txn, remoteShard, "value")
	prepare.Owner = resumedOwner
	h.deliver(prepare)
	h.requireCommitByPrimary(txn)
	for range 2 {
		earlier.Serial, earlier.Epoch = h.nextSerial(), h.replica.table.epoch
		h.requireReplies(earlier, &wire.LockReply{Wait: earlier.Wait, Status: wire.LockNotOwner})
		h.restartReplica()
	}
}

// Two owners have each prepared on the other's primary.
func TestPreparedShardDeniesTheCommitThatItWouldDecide(t *testing.T) {
	h := newProtocolHarness(t)
	txn, _ := h.prepareWrite()
	h.deliver(&wire.DecisionQuery{Txn: txn.id, Shard: remoteShard})
	h.applyProposals()
	h.requireSent(&wire.Decision{Txn: txn.id, Shard: localShard})
	h.requireCommitByPrimary(txn)
}

func (h *protocolHarness) requireRefusedResume(txn *grantedTxn) {
	h.t.Helper()
	h.takeSent()
	var reply wire.ClaimReply
	h.exchangeMessage(&wire.Claim{
		Txn: txn.id, Owner: resumedOwner, Epoch: h.replica.table.epoch, Token: txn.grant.Token, HeldEpoch: txn.request.Epoch,
		IsResume: true, Primary: absentPrimary, Grants: []wire.ClaimedGrant{{Key: string(protocolRowKey), Mode: model.Exclusive}},
	}, &reply)
	require.Equal(h.t, wire.ClaimLockLost, reply.Status)
}

func TestResumeRestoresNoLockOfARecoveredPrepareThatHasCommitted(t *testing.T) {
	h := newProtocolHarness(t)
	txn, _ := h.prepareWrite()
	h.loseLeader()
	h.deliver(&wire.Decision{Txn: txn.id, Shard: remoteShard, IsCommitted: true})
	h.applyProposals()
	h.requireRefusedResume(txn)
}

func TestResumeRestoresNoLockOfAPrepareWhoseCommitEndsAnEntry(t *testing.T) {
	h := newProtocolHarness(t)
	txn, _ := h.prepareWrite()
	proposer := h.replica.table.proposer
	for commandBytes := len(h.replica.buffers.appendClockBound(nil, 1)); len(proposer.batch)+commandBytes < maxBatchBytes; {
		proposer.proposeLazily(stored.AdvanceClock, model.TxnID{Sequence: 1}, nil)
	}
	h.deliver(&wire.Decision{Txn: txn.id, Shard: remoteShard, IsCommitted: true})
	require.Len(t, h.group.proposals, 1)
	h.replica.Apply(h.replica.appliedIndex+1, h.group.proposals[0])
	require.Nil(t, h.replica.state.prepared.Get(txn.id))
	h.loseLeader()
	h.requireRefusedResume(txn)
}

func TestReleaseDuringAClaimDoesNotRevokeTheResumedTransaction(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	h.deliver(&wire.Claim{Txn: txn.id, Owner: resumedOwner, Epoch: txn.request.Epoch, Token: txn.grant.Token, IsResume: true, Primary: absentPrimary})
	h.deliver(&wire.Release{Serial: h.nextSerial(), Txn: txn.id, Outcome: model.OutcomeCanceled, MayBeResumed: true})
	h.applyProposals()
	h.loseLeader()
	require.Equal(t, wire.ClaimAccepted, h.claimForCommit(txn, resumedOwner, localShard))
}

func TestReleaseDuringARefusedClaimEndsTheLocks(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	h.deliver(&wire.Claim{Txn: txn.id, Owner: resumedOwner, Epoch: txn.request.Epoch, Token: txn.grant.Token + 1, IsResume: true})
	h.deliver(&wire.Release{Serial: h.nextSerial(), Txn: txn.id, Outcome: model.OutcomeCanceled, MayBeResumed: true})
	h.applyProposals()
	h.takeSent()
	h.requireFreeRow("")
}

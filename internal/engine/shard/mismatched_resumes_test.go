package shard

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	absentPrimary     = ^model.ShardID(0)
	resumedCallDigest = 7
)

// claimForCommit resumes txn with a commit call that primary decides, and returns the status of the reply.
func (h *protocolHarness) claimForCommit(txn *grantedTxn, owner model.Owner, primary model.ShardID) wire.ClaimStatus {
	h.t.Helper()
	h.takeSent()
	h.deliver(&wire.Claim{
		Txn: txn.id, Owner: owner, Epoch: h.replica.table.epoch, Token: txn.grant.Token, HeldEpoch: txn.request.Epoch,
		IsResume: true, IsCommitting: true, Primary: primary, MayHaveCommitted: primary == localShard, CallDigest: resumedCallDigest,
		Grants: []wire.ClaimedGrant{{Key: string(protocolRowKey), Mode: model.Exclusive}},
	})
	h.applyProposals()
	var reply wire.ClaimReply
	for _, envelope := range h.takeSent() {
		if envelope.Kind == wire.KindClaimReply {
			require.NoError(h.t, codec.Unmarshal(envelope.Payload, &reply))
		}
	}
	require.Equal(h.t, owner, reply.Owner)
	return reply.Status
}

func (h *protocolHarness) requireCommitByPrimary(txn *grantedTxn) {
	h.t.Helper()
	h.applyProposals()
	h.deliver(&wire.Decision{Txn: txn.id, Shard: remoteShard, IsCommitted: true})
	h.applyProposals()
	h.takeSent()
	h.requireFreeRow("value")
}

func (h *protocolHarness) makeResumedRelease(txn *grantedTxn) *wire.Release {
	return &wire.Release{Serial: h.nextSerial(), Txn: txn.id, Owner: resumedOwner, Outcome: model.OutcomeCanceled, MayBeResumed: true}
}

func TestPrepareRefusesAResumeWithAnotherPrimary(t *testing.T) {
	for _, primary := range []model.ShardID{localShard, absentPrimary} {
		h := newProtocolHarness(t)
		txn, _ := h.prepareWrite()
		require.Equal(t, wire.ClaimCallMismatch, h.claimForCommit(txn, resumedOwner, primary))
		h.deliver(h.makeResumedRelease(txn))
		h.requireCommitByPrimary(txn)
	}
}

func TestReleaseOfARefusedOwnerAbortsNoPrepareAfterAFailover(t *testing.T) {
	h := newProtocolHarness(t)
	txn, _ := h.prepareWrite()
	h.deliver(h.makeResumedRelease(txn))
	h.applyProposals()
	h.loseLeader()
	h.deliver(h.makeResumedRelease(txn))
	h.requireCommitByPrimary(txn)
}

func TestPrepareIgnoresTheDecisionOfAnotherShard(t *testing.T) {
	for _, isCommitted := range []bool{false, true} {
		h := newProtocolHarness(t)
		txn, _ := h.prepareWrite()
		h.deliver(&wire.Decision{Txn: txn.id, Shard: localShard, IsCommitted: isCommitted})
		h.requireHolder(txn)
	}
}

func TestVictimReleaseDoesNotAbortThePrepareOfALaterOwner(t *testing.T) {
	h := newProtocolHarness(t)
	txn, _ := h.prepareWrite()
	require.Equal(t, wire.ClaimAccepted, h.claimForCommit(txn, resumedOwner, remoteShard))
	h.replica.table.victims.releaseVictim(deadlock.VictimRelease{Victim: txn.id})
	h.requireCommitByPrimary(txn)
}

func TestPrepareVotesOnlyForItsOwnWrites(t *testing.T) {
	h := newProtocolHarness(t)
	txn, _ := h.prepareWrite()
	for _, request := range []*wire.CommitRequest{
		h.makeCommitRequest(txn, remoteShard, "other"), h.makeCommitRequest(txn, remoteShard, ""),
		h.makeCommitRequest(txn, localShard, "value"), h.makeCommitRequest(txn, absentPrimary, ""),
	} {
		h.requireReplies(request, txn.makeCommitReply(wire.CommitPrepareMismatch))
	}
}

func TestCommitDecisionDoesNotFollowAProposedAbort(t *testing.T) {
	h := newProtocolHarness(t)
	txn, _ := h.prepareWrite()
	h.deliver(&wire.Release{Serial: h.nextSerial(), Txn: txn.id, MayBeResumed: true})
	h.deliver(&wire.Decision{Txn: txn.id, Shard: remoteShard, IsCommitted: true})
	require.NotPanics(t, h.applyProposals)
	h.takeSent()
	h.requireFreeRow("")
}

func TestPrimaryReportsACommitOnlyToItsParticipants(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	request := h.makeCommitRequest(txn, localShard, "value")
	request.Participants = []model.ShardID{localShard} // The harness has no third shard.
	h.deliver(request)
	h.applyProposals()
	h.takeSent()
	h.deliver(&wire.DecisionQuery{Txn: txn.id, Shard: remoteShard})
	h.applyProposals()
	h.requireSent(&wire.Decision{Txn: txn.id, Shard: localShard})
}

func TestPrimaryReportsItsCommitToEveryResume(t *testing.T) {
	for primary, expected := range map[model.ShardID]wire.ClaimStatus{localShard: wire.ClaimCommitted, absentPrimary: wire.ClaimCallMismatch} {
		h := newProtocolHarness(t)
		txn := h.lockRow()
		request := h.makeCommitRequest(txn, localShard, "value")
		request.CallDigest = resumedCallDigest
		h.deliver(request)
		require.Equal(t, expected, h.claimForCommit(txn, resumedOwner, primary))
		h.loseLeader()
		require.Equal(t, expected, h.claimForCommit(txn, resumedOwner, primary))
		h.requireFreeRow("value")
	}
}

func TestReplacedOwnerIsNotToldOfItsSuccessorsCommit(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	require.Equal(t, wire.ClaimAccepted, h.claimForCommit(txn, resumedOwner, localShard))
	request := h.makeCommitRequest(txn, localShard, "second")
	request.Owner = resumedOwner
	h.deliver(request)
	h.applyProposals()
	h.takeSent()
	h.requireReplies(h.makeCommitRequest(txn, localShard, "first"), txn.makeCommitReply(wire.CommitNotOwner))
}

func TestSecondOwnerOfAGenerationIsRefusedAfterAFailover(t *testing.T) {
	h := newProtocolHarness(t)
	txn, _ := h.prepareWrite()
	require.Equal(t, wire.ClaimAccepted, h.claimForCommit(txn, resumedOwner, remoteShard))
	second := model.Owner{Generation: resumedOwner.Generation, Coordinator: model.MakeCoordinatorID(peerNode, 0, 7)}
	for range 2 {
		require.Equal(t, wire.ClaimNotOwner, h.claimForCommit(txn, second, remoteShard))
		h.loseLeader()
	}
}

func TestLogWithACommitAfterAnAbortIsAppliedAndReported(t *testing.T) {
	h := newProtocolHarness(t)
	txn, _ := h.prepareWrite()
	var output bytes.Buffer
	h.replica.context.Logger = slog.New(slog.NewTextHandler(&output, nil))
	h.replica.StopLeading()
	for _, kind := range []stored.Kind{stored.AbortPrepared, stored.CommitPrepared} {
		entry := stored.AppendCommand(nil, new(codec.Codec), kind, txn.id, nil)
		require.NotPanics(t, func() { h.replica.Apply(h.replica.appliedIndex+1, entry) })
	}
	require.Contains(t, output.String(), "txn="+txn.id.String())
	h.loseLeader()
	h.requireFreeRow("")
}

func TestReplacedOwnerGetsNoVoteAfterItsSuccessorHasEnded(t *testing.T) {
	for name, endSuccessor := range map[string]func(*protocolHarness, *grantedTxn){
		"rollback": func(h *protocolHarness, txn *grantedTxn) {
			h.deliver(&wire.Release{Serial: h.nextSerial(), Txn: txn.id, Owner: resumedOwner, Outcome: model.OutcomeRolledBack})
		},
		"commit": func(h *protocolHarness, txn *grantedTxn) {
			request := h.makeCommitRequest(txn, localShard, "second")
			request.Owner = resumedOwner
			h.deliver(request)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newProtocolHarness(t)
			txn := h.lockRow()
			require.Equal(t, wire.ClaimAccepted, h.claimForCommit(txn, resumedOwner, localShard))
			endSuccessor(h, txn)
			h.applyProposals()
			h.takeSent()
			h.requireReplies(h.makeCommitRequest(txn, remoteShard, ""), txn.makeCommitReply(wire.CommitNotOwner))
		})
	}
}

// The refused resume reports LOCK_LOST, and its release may arrive after the commit request.
func TestOwnerCannotCommitAfterARefusedResume(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	txn.grant.Token++
	require.Equal(t, wire.ClaimLockLost, h.claimForCommit(txn, resumedOwner, localShard))
	txn.grant.Token--
	h.requireReplies(h.makeCommitRequest(txn, localShard, "value"), txn.makeCommitReply(wire.CommitNotOwner))
}

func TestResumeWithAnotherTokenDoesNotDenyAPrepare(t *testing.T) {
	h := newProtocolHarness(t)
	txn, _ := h.prepareWrite()
	txn.grant.Token++
	require.Equal(t, wire.ClaimCallMismatch, h.claimForCommit(txn, resumedOwner, remoteShard))
}

// The resumed commit would otherwise get COMMITTED, whatever the primary of the pipelined call decides.
func TestResumedCommitDoesNotReuseTheVoteForAPipelinedCall(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	request := h.makeCommitRequest(txn, remoteShard, "")
	request.IsPipelined, request.HasClaimableRead = true, true
	h.deliver(request)
	h.applyProposals()
	require.Equal(t, wire.ClaimLockLost, h.claimForCommit(txn, resumedOwner, absentPrimary))
}

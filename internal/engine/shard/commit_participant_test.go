package shard

import (
	"testing"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/liveness"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// prepareWrite returns a transaction that has prepared a write of "value", and its commit request.
func (h *protocolHarness) prepareWrite() (*grantedTxn, *wire.CommitRequest) {
	h.t.Helper()
	txn := h.lockRow()
	request := h.makeCommitRequest(txn, remoteShard, "value")
	h.requireReplies(request)
	h.requireReplies(request)
	h.applyProposals()
	h.requireSent(txn.makeCommitReply(wire.CommitVotedYes))
	return txn, request
}

func TestPreparedTransactionWaitsForItsPrimary(t *testing.T) {
	h := newProtocolHarness(t)
	txn, request := h.prepareWrite()
	for _, changeLeader := range []func(){h.handOver, h.loseLeader} {
		changeLeader()
		runSweeps(h.replica.table, 1)
		h.requireReplies(&wire.LivenessReply{Coordinator: testCoordinator, Ended: []model.TxnID{txn.id}}, &wire.DecisionQuery{Txn: txn.id})
		h.requireReplies(request, txn.makeCommitReply(wire.CommitVotedYes))
		h.requireHolder(txn)
	}
}

func TestDecisionReleasesAtOnceAndIsAcknowledgedWhenApplied(t *testing.T) {
	h := newProtocolHarness(t)
	txn, _ := h.prepareWrite()
	decision, ack := &wire.Decision{Txn: txn.id, Shard: remoteShard, IsCommitted: true}, &wire.DecisionAck{Txn: txn.id}
	h.requireReplies(decision)
	h.requireFreeRow("value")

	h.loseLeader()
	h.requireHolder(txn)
	h.requireReplies(decision)
	h.requireReplies(decision)
	h.applyProposals()
	h.requireSent(ack)
	h.requireReplies(decision, ack)

	// The primary presumes an abort if a query arrives after it has forgotten the decision.
	h.requireReplies(&wire.Decision{Txn: txn.id, Shard: remoteShard, IsCommitted: false})
	h.requireNoState()
	h.requireFreeRow("value")
}

func TestAbortDecisionDiscardsPreparedWrites(t *testing.T) {
	h := newProtocolHarness(t)
	txn, request := h.prepareWrite()
	h.requireReplies(&wire.Decision{Txn: txn.id, Shard: remoteShard, IsCommitted: false})
	h.requireReplies(request, txn.makeCommitReply(wire.CommitLockLost))
	h.requireNoState()
	h.requireFreeRow("")
}

func TestReleaseDuringPrepareCancelsTheVote(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	h.requireReplies(h.makeCommitRequest(txn, remoteShard, "value"))
	h.requireReplies(h.makeRelease(txn))
	h.requireNoState()
	h.requireSent()
	h.requireFreeRow("")
}

func TestReadOnlyVoteIsRepeatedWithinItsEpoch(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	request := h.makeCommitRequest(txn, remoteShard, "")
	for _, change := range []func(){func() {}, func() { h.requireFreeRow("") }, h.handOver} {
		change()
		h.requireReplies(request, txn.makeCommitReply(wire.CommitVotedYes))
		h.requireNoState()
	}
}

func TestReadOnlyVoteIsRepeatedAfterTheRevocationOfALaterTransaction(t *testing.T) {
	for _, hasClaimableRead := range []bool{false, true} {
		h := newProtocolHarness(t)
		txn := h.lockRow()
		request := h.makeCommitRequest(txn, remoteShard, "")
		request.IsPipelined, request.HasClaimableRead = hasClaimableRead, hasClaimableRead
		h.deliver(request)
		h.applyProposals()
		h.requireSent(txn.makeCommitReply(wire.CommitVotedYes))

		revoked := h.lockRow()
		h.deliver(&wire.RevocationRequest{Txn: revoked.id})
		h.applyProposals()
		h.takeSent()
		for range 2 {
			h.requireReplies(request, txn.makeCommitReply(wire.CommitVotedYes))
			h.requireReplies(h.makeCommitRequest(revoked, remoteShard, ""), revoked.makeCommitReply(wire.CommitLockLost))
			h.handOver()
		}
	}
}

func TestReadOnlyShardVotesNoAfterAnyLossOfLocks(t *testing.T) {
	for name, loseLocks := range map[string]func(*protocolHarness, model.TxnID){
		"leader loss":         func(h *protocolHarness, _ model.TxnID) { h.loseLeader() },
		"coordinator timeout": func(h *protocolHarness, _ model.TxnID) { runSweeps(h.replica.table, 2*liveness.SweepsPerTimeout) },
		"end of retention":    func(h *protocolHarness, _ model.TxnID) { runSweeps(h.replica.table, 2*expiredRetentionSweeps) },
		"outcome query":       (*protocolHarness).lookUpWithSilentOwner,
		"replaced coordinator": func(h *protocolHarness, id model.TxnID) {
			h.deliver(&wire.LivenessReply{Coordinator: testCoordinator, Ended: []model.TxnID{id}, IsFromSuccessor: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newProtocolHarness(t)
			txn := h.lockRow()
			loseLocks(h, txn.id)
			h.applyProposals()
			h.takeSent()
			for range 2 {
				h.requireFreeRow("")
				h.requireReplies(h.makeCommitRequest(txn, remoteShard, ""), txn.makeCommitReply(wire.CommitLockLost))
				h.handOver()
			}
		})
	}
}

func TestRefusalPreventsTheValidationOfAFailedCondition(t *testing.T) {
	const noPrimary = ^model.ShardID(0)
	h := newProtocolHarness(t)
	lockRequest := h.makeFirstRequest()
	h.deliver(&wire.OutcomeQuery{Txn: lockRequest.Wait.Txn})
	h.applyProposals()
	h.takeSent()
	txn := h.requireGrant(lockRequest)
	request := h.makeCommitRequest(txn, noPrimary, "")
	request.IsPipelined = true
	h.requireReplies(request, txn.makeCommitReply(wire.CommitLockLost))
}

package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/liveness"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestCommitIsAnsweredWhenAppliedAndAppliedOnce(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	request, committed := h.makeCommitRequest(txn, localShard, "first"), txn.makeCommitReply(wire.CommitApplied)
	h.requireReplies(request)
	h.requireReplies(request)
	h.applyProposals()
	h.requireSent(committed)

	next := h.lockRow()
	h.deliver(h.makeCommitRequest(next, localShard, "second"))
	h.applyProposals()
	h.requireSent(next.makeCommitReply(wire.CommitApplied))
	for _, change := range []func(){func() {}, h.handOver, func() { h.replica.SaveState() }, h.loseLeader} {
		change()
		h.requireReplies(request, committed)
		h.requireNoState()
		h.requireFreeRow("second")
	}
}

func TestProposedCommitKeepsItsLocks(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	h.requireReplies(h.makeCommitRequest(txn, localShard, "value"))
	h.requireReplies(h.makeRelease(txn))
	h.requireReplies(&wire.LivenessReply{Coordinator: testCoordinator, Ended: []model.TxnID{txn.id}, IsFromSuccessor: true})
	h.requireReplies(&wire.OutcomeQuery{Txn: txn.id})
	h.requireReplies(&wire.DecisionQuery{Txn: txn.id, Shard: remoteShard})
	h.replica.table.victims.releaseVictim(deadlock.VictimRelease{Victim: txn.id})
	runSweeps(h.replica.table, 2*liveness.SweepsPerTimeout)
	h.requireHolder(txn)

	h.applyProposals()
	// remoteShard is no participant, so it must abort what it has prepared.
	h.requireSent(txn.makeCommitReply(wire.CommitApplied), &wire.OutcomeReply{Txn: txn.id, Outcome: model.OutcomeCommitted}, &wire.Decision{Txn: txn.id})
}

func TestCommitThatIsLostWithItsLeaderFails(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	request := h.makeCommitRequest(txn, localShard, "value")
	h.requireReplies(request)
	h.loseLeader()
	h.requireReplies(request, txn.makeCommitReply(wire.CommitLockLost))
	h.requireFreeRow("")
}

func TestOutcomeQueryPreventsLaterCommit(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	h.lookUpWithSilentOwner(txn.id)
	h.applyProposals()
	h.requireSent(&wire.OutcomeReply{Txn: txn.id, Outcome: model.OutcomeLockLost})
	h.requireReplies(h.makeCommitRequest(txn, localShard, "value"), txn.makeCommitReply(wire.CommitLockLost))
	h.requireFreeRow("")
}

func TestWriteWithoutExclusiveLockIsRefusedRepeatedly(t *testing.T) {
	h := newProtocolHarness(t)
	sharedRequest := h.makeFirstRequest()
	sharedRequest.Mode = model.Shared
	txn := h.requireGrant(sharedRequest)
	for range 2 {
		h.requireReplies(h.makeCommitRequest(txn, localShard, "value"), txn.makeCommitReply(wire.CommitKeyNotLocked))
	}
	h.requireReplies(h.makeRelease(txn))
	h.requireFreeRow("")
}

func TestDecisionIsKeptUntilAcknowledged(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	request, decision := h.makeCommitRequest(txn, localShard, "value"), &wire.Decision{Txn: txn.id, IsCommitted: true}
	request.Participants = []model.ShardID{remoteShard}
	h.requireReplies(request)
	h.applyProposals()
	decision.Timestamp = h.replica.state.clockBound
	h.requireSent(decision, txn.makeCommitReply(wire.CommitApplied))
	h.advanceTime(h.replica.cluster.Timers.Coordinator)
	h.requireSent()
	resetLink := func() {
		h.replica.set.HandleLinkReset(peerNode)
		h.advanceTime(repetitionDelay)
	}
	reportLoss := func() { h.deliver(new(wire.LossNotice)) }
	for _, change := range []func(){resetLink, reportLoss, h.handOver, h.loseLeader} {
		change()
		h.requireSent(decision)
		h.requireReplies(&wire.DecisionQuery{Txn: txn.id, Shard: remoteShard}, decision)
	}
	for range 2 {
		h.requireReplies(&wire.DecisionAck{Txn: txn.id, Shard: remoteShard})
		h.requireNoState()
	}
}

func TestAcknowledgedDecisionCausesNoQueryOfItsRoute(t *testing.T) {
	for _, isAcknowledged := range []bool{false, true} {
		h := newProtocolHarness(t)
		txn := h.lockRow()
		request := h.makeCommitRequest(txn, localShard, "value")
		request.Participants = []model.ShardID{remoteShard}
		h.requireReplies(request)
		h.applyProposals()
		if isAcknowledged {
			h.deliver(&wire.DecisionAck{Txn: txn.id, Shard: remoteShard})
		}
		for range 10 {
			h.advanceTime(100 * time.Millisecond)
		}
		hasQuery := slices.ContainsFunc(h.takeAllSent(), func(sent wire.Envelope) bool { return sent.Kind == wire.KindLeaderQuery })
		require.Equal(t, !isAcknowledged, hasQuery)
	}
}

func TestAbortIsPresumedOnlyWithoutLocks(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	query := &wire.DecisionQuery{Txn: txn.id, Shard: remoteShard}
	h.requireReplies(query)
	h.applyProposals()
	h.requireSent()
	runSweeps(h.replica.table, 2*liveness.SweepsPerTimeout)
	h.applyProposals()
	h.requireSent(&wire.Decision{Txn: txn.id, IsCommitted: false})
	h.requireReplies(h.makeCommitRequest(txn, localShard, "value"), txn.makeCommitReply(wire.CommitLockLost))
}

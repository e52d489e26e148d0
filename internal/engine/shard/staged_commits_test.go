package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// passRow queues a transaction behind holder, which then sends a commit request. It returns the next holder, or nil if that still waits.
func (h *protocolHarness) passRow(holder *grantedTxn, value string, staging wire.Staging) *grantedTxn {
	next := &grantedTxn{request: h.makeFirstRequest()}
	next.id = next.request.Wait.Txn
	h.deliver(next.request)
	h.takeSent()
	request := h.makeCommitRequest(holder, localShard, value)
	request.Staging = staging
	h.deliver(request)
	sent := h.takeSent()
	if len(sent) == 0 {
		return nil
	}
	require.NoError(h.t, codec.Unmarshal(sent[0].Payload, &next.grant))
	require.Equal(h.t, value, string(next.grant.Values[0].Data))
	return next
}

// stageTwoCommits returns a writer without its votes, a second writer that waits only for the first, and the row's holder.
func (h *protocolHarness) stageTwoCommits() (first, second, holder *grantedTxn) {
	first = h.lockRow()
	second = h.passRow(first, "first", wire.StagingOnly)
	holder = h.passRow(second, "second", wire.StagingAllowed)
	require.Empty(h.t, h.group.proposals)
	return first, second, holder
}

func TestStagedCommitsAreProposedInOrder(t *testing.T) {
	h := newProtocolHarness(t)
	first, second, reader := h.stageTwoCommits()
	h.requireReplies(h.makeCommitRequest(reader, remoteShard, ""))
	h.requireReplies(&wire.DecisionQuery{Txn: first.id, Shard: remoteShard})
	h.requireReplies(&wire.OutcomeQuery{Txn: first.id})
	h.applyProposals()
	h.requireReplies(h.makeCommitRequest(first, localShard, "other"), first.makeCommitReply(wire.CommitKeyNotLocked))
	h.requireReplies(h.makeCommitRequest(first, localShard, "first"))
	h.applyProposals()
	h.requireSent(first.makeCommitReply(wire.CommitApplied), second.makeCommitReply(wire.CommitApplied),
		reader.makeCommitReply(wire.CommitVotedYes), &wire.Decision{Txn: first.id}, &wire.OutcomeReply{Txn: first.id, Outcome: model.OutcomeCommitted})
	h.requireFreeRow("second")
	h.requireNoState()
}

func TestReadersOfALostStagedCommitAreRefused(t *testing.T) {
	for _, isMoved := range []bool{false, true} {
		h := newProtocolHarness(t)
		first := h.lockRow()
		second := h.passRow(first, "first", wire.StagingOnly)
		reader := h.passRow(second, "second", wire.StagingOnly)
		h.requireReplies(h.makeRelease(first))
		if isMoved {
			h.handOver()
		}
		h.requireReplies(h.makeCommitRequest(second, localShard, "second"), second.makeCommitReply(wire.CommitLockLost))
		h.requireReplies(h.makeCommitRequest(reader, remoteShard, ""), reader.makeCommitReply(wire.CommitLockLost))
		h.requireReplies(h.makeRelease(reader))
		h.requireFreeRow("")
		h.requireReplies(h.makeRelease(second))
		h.requireNoState()
	}
}

func TestLossOfAStagedCommitExposesTheEarlierOne(t *testing.T) {
	h := newProtocolHarness(t)
	_, second, reader := h.stageTwoCommits()
	h.requireReplies(h.makeRelease(second))
	h.requireReplies(h.makeRelease(reader))
	h.requireFreeRow("first")
}

func TestReleaseAbortsADeferredPrepareThatStartsDuringItsRevocation(t *testing.T) {
	h := newProtocolHarness(t)
	writer := h.lockRow()
	reader := h.passRow(writer, "first", wire.StagingOnly)
	h.requireReplies(h.makeCommitRequest(reader, remoteShard, "second"))
	release := h.makeRelease(reader)
	release.MayBeResumed = true
	h.requireReplies(release)
	h.requireReplies(h.makeCommitRequest(writer, localShard, "first"))
	h.applyProposals()
	h.applyProposals()
	h.takeSent()
	h.requireFreeRow("first")
}

func TestAbandonNoticeEndsNoStagedCommit(t *testing.T) {
	for _, isStagedFirst := range []bool{false, true} {
		h := newProtocolHarness(t)
		writer := h.lockRow()
		if !isStagedFirst {
			h.requireReplies(&wire.AbandonNotice{Txn: writer.id})
		}
		reader := h.passRow(writer, "first", wire.StagingOnly)
		h.requireReplies(&wire.AbandonNotice{Txn: writer.id})
		h.applyProposals()
		h.requireReplies(h.makeCommitRequest(writer, localShard, "first"))
		h.requireReplies(h.makeCommitRequest(reader, localShard, "second"))
		h.applyProposals()
		h.requireSent(writer.makeCommitReply(wire.CommitApplied), reader.makeCommitReply(wire.CommitApplied))
	}
}

func TestStagingStopsAtItsLimit(t *testing.T) {
	h := newProtocolHarness(t)
	holder := h.lockRow()
	for range minStagedCommits {
		holder = h.passRow(holder, "value", wire.StagingOnly)
		require.NotNil(t, holder)
	}
	require.Nil(t, h.passRow(holder, "value", wire.StagingOnly))
	h.requireHolder(holder)
}

func TestLeaderWithSlowHeartbeatsStagesNothing(t *testing.T) {
	h := newProtocolHarness(t)
	lease := h.replica.table.lease
	lease.heartbeatDelay = lease.env.cluster.Timers.Heartbeat
	holder := h.passRow(h.lockRow(), "first", wire.StagingOnly)
	require.NotNil(t, holder)
	lease.heartbeatDelay *= 2
	require.Nil(t, h.passRow(holder, "second", wire.StagingOnly))
	h.requireHolder(holder)
}

func TestHandoverWaitsForStagedCommits(t *testing.T) {
	h := newProtocolHarness(t)
	first, second, holder := h.stageTwoCommits()
	h.replica.BeginHandover(peerNode, false)
	h.applyProposals()
	require.Nil(t, h.passRow(holder, "third", wire.StagingOnly))
	h.requireReplies(h.makeCommitRequest(first, localShard, "first"))
	h.applyProposals()
	h.requireSent(first.makeCommitReply(wire.CommitApplied), second.makeCommitReply(wire.CommitApplied))
	require.Nil(t, h.replica.table)
}

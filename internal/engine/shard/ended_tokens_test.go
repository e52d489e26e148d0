package shard

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestEndedTokensMatchAReferenceSet(t *testing.T) {
	const tokenCount = 200
	random, expected := rand.New(rand.NewPCG(1, 1)), map[uint64]bool{}
	var ended endedTokens
	for range 4 {
		for range tokenCount / 2 {
			token := 1 + random.Uint64N(tokenCount)
			ended.addTokens([]uint64{token})
			expected[token] = true
		}
		for token := range uint64(tokenCount + 2) {
			require.Equal(t, expected[token], ended.contains(token), "token %d", token)
		}
		ended.startEpoch()
		for token := range uint64(tokenCount + 2) {
			require.Equal(t, expected[token], ended.hasEndedInEarlierEpoch(token), "token %d", token)
		}
	}
}

func TestEndedTokensNeedOneRangeOnceAllHaveEnded(t *testing.T) {
	var ended endedTokens
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(1000) {
		ended.addTokens([]uint64{uint64(index) + 1})
	}
	require.Len(t, ended.currentEpoch, 1)
}

func (h *protocolHarness) commitRow(value string) {
	h.deliver(h.makeCommitRequest(h.lockRow(), localShard, value))
	h.applyProposals()
	h.takeSent()
}

func TestReleasedLockIsNotResumedAfterAHandoverOrACheckpoint(t *testing.T) {
	for name, interrupt := range map[string]func(*protocolHarness){
		"handover": func(h *protocolHarness) { h.handOver(); h.takeSent(); h.commitRow("later") },
		"checkpoint": func(h *protocolHarness) {
			h.commitRow("later")
			h.replica.StopLeading()
			require.NoError(h.t, h.replica.RestoreState(h.replica.SaveState()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newProtocolHarness(t)
			txn := h.lockRow()
			h.requireReplies(h.makeRelease(txn))
			interrupt(h)
			h.loseLeader()
			require.Equal(t, wire.ClaimLockLost, h.claimForCommit(txn, resumedOwner, localShard))
			h.requireFreeRow("later")
		})
	}
}

func TestLockThatIsRestoredForAVoteAllowsNoWrite(t *testing.T) {
	for _, failoverCount := range []int{1, 2} {
		h := newProtocolHarness(t)
		txn := h.lockRow()
		h.requireReplies(h.makeCommitRequest(txn, remoteShard, ""), txn.makeCommitReply(wire.CommitVotedYes))
		h.commitRow("later")
		for range failoverCount {
			h.loseLeader()
			require.Equal(t, wire.ClaimAccepted, h.claimForCommit(txn, resumedOwner, remoteShard))
		}
		request, refusal := h.makeCommitRequest(txn, remoteShard, "stale"), txn.makeCommitReply(wire.CommitLockLost)
		request.Owner, refusal.Owner = resumedOwner, resumedOwner
		h.requireReplies(request, refusal)
	}
}

package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// lockAfterProposal returns a writer whose commit is proposed but not applied, and the next holder of the row.
func (h *protocolHarness) lockAfterProposal() (writer, dependent *grantedTxn) {
	writer = h.lockRow()
	h.requireReplies(h.makeCommitRequest(writer, localShard, "first"))
	dependent = h.lockRow()
	require.Equal(h.t, "first", string(dependent.grant.Values[0].Data))
	return writer, dependent
}

func TestRowPassesOnBeforeItsCommitsAreApplied(t *testing.T) {
	h := newProtocolHarness(t)
	first, second := h.lockAfterProposal()
	h.requireReplies(h.makeCommitRequest(second, localShard, "second"))
	h.requireReplies(&wire.DecisionQuery{Txn: first.id, Shard: remoteShard})

	h.replica.Apply(h.replica.appliedIndex+1, h.group.proposals[0])
	h.group.proposals = h.group.proposals[1:]
	h.requireSent(first.makeCommitReply(wire.CommitApplied))
	h.requireFreeRow("second")

	h.applyProposals()
	h.requireSent(second.makeCommitReply(wire.CommitApplied), &wire.Decision{Txn: first.id}) // remoteShard is no participant.
	h.requireFreeRow("second")
	h.requireNoState()
}

func TestReadsAreConfirmedOnlyWhenTheirValuesAreDurable(t *testing.T) {
	h := newProtocolHarness(t)
	writer, reader := h.lockAfterProposal()
	request := h.makeCommitRequest(reader, remoteShard, "")
	h.requireReplies(request)
	h.requireReplies(request)
	h.applyProposals()
	vote := reader.makeCommitReply(wire.CommitVotedYes)
	h.requireSent(writer.makeCommitReply(wire.CommitApplied), vote, vote)
	h.requireNoState()
}

func TestDependentReclaimsItsLockOnlyIfTheCommitSurvived(t *testing.T) {
	for _, hasSurvived := range []bool{true, false} {
		h := newProtocolHarness(t)
		_, dependent := h.lockAfterProposal()
		if hasSurvived {
			h.applyProposals()
		}
		h.replica.StopLeading()
		require.NoError(t, h.replica.RestoreState(h.replica.SaveState()))
		h.replica.term = dependent.request.Epoch
		h.loseLeader()
		h.deliver(&wire.Claim{
			Txn: dependent.id, Epoch: h.replica.table.epoch, HeldEpoch: dependent.request.Epoch, Token: dependent.grant.Token,
			Dependency: dependent.grant.Dependency, Grants: []wire.ClaimedGrant{{Key: string(protocolRowKey), Mode: model.Exclusive}},
		})
		require.Equal(t, hasSurvived, holdsLocks(h.replica.table.txns.find(dependent.id)))
	}
}

func TestCommitsOfAHotRowShareEntries(t *testing.T) {
	const commitCount = 50
	h := newProtocolHarness(t)
	for range commitCount {
		h.requireReplies(h.makeCommitRequest(h.lockRow(), localShard, "value"))
	}
	firstIndex := h.replica.appliedIndex
	h.applyProposals()
	require.Len(t, h.takeSent(), commitCount)
	require.Less(t, h.replica.appliedIndex-firstIndex, uint64(10))
	h.requireNoState()
}

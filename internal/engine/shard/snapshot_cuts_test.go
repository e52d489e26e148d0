package shard

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// A replica that starts from a checkpoint builds the view from those rows when it applies the cut.
func TestExcludedPrepareWritesNoRowBeforeTheCutIsApplied(t *testing.T) {
	h := newProtocolHarness(t)
	preparedAhead := h.lockRow()
	h.deliver(h.makeCommitRequest(preparedAhead, remoteShard, "later"))
	h.applyProposals()
	h.requireSent(preparedAhead.makeCommitReply(wire.CommitVotedYes))

	h.deliver(&wire.SnapshotControl{Step: wire.StepHoldAndCut, Duration: time.Second, Timeout: time.Minute})
	var unordered wire.CommitHoldReply
	require.NoError(t, codec.Unmarshal(h.takeSent()[0].Payload, &unordered.CommitHold))
	h.deliver(&unordered)
	h.deliver(&wire.Decision{Txn: preparedAhead.id, Shard: remoteShard, IsCommitted: true})
	row, isCached := h.replica.rows.ReadCached(string(protocolRowKey))
	require.True(t, isCached)
	require.False(t, row.Exists, "a checkpoint before the cut has a write that the snapshot excludes")

	h.applyProposals()
	h.advanceTime(time.Millisecond)
	h.takeSent()
	h.requireFreeRow("later")
}

// cutBesidePrepare requests cutCount cuts with a cursor beside one open prepare, and returns how many were proposed.
func cutBesidePrepare(t *testing.T, valueBytes, cutCount int, isIncluded bool) (_ *protocolHarness, proposedCount int) {
	h := newProtocolHarness(t)
	h.deliver(h.makeCommitRequest(h.lockRow(), remoteShard, strings.Repeat("v", valueBytes)))
	h.applyProposals()
	for range cutCount {
		h.takeSent()
		h.deliver(&wire.SnapshotControl{Step: wire.StepHoldAndCut, Duration: time.Second, Timeout: time.Hour, WithCursor: true})
		var reply wire.CommitHoldReply
		require.NoError(t, codec.Unmarshal(h.takeSent()[0].Payload, &reply.CommitHold))
		if isIncluded {
			reply.Txns = nil
		}
		h.deliver(&reply)
		h.advanceTime(time.Millisecond)
	}
	return h, len(h.replica.table.snapshots.cuts)
}

func TestLargePreparesLimitTheUnsealedSnapshots(t *testing.T) {
	const cutCount = 100
	for _, testCase := range []struct {
		valueBytes    int
		isIncluded    bool
		expectedCount int
	}{
		{1, true, cutCount},
		{1, false, cutCount},
		{model.MaxValueBytes, true, maxUnsealedBytes / model.MaxValueBytes},
		{model.MaxValueBytes, false, 1}, // The others wait until its restatement is applied.
	} {
		h, proposedCount := cutBesidePrepare(t, testCase.valueBytes, cutCount, testCase.isIncluded)
		require.Equal(t, testCase.expectedCount, proposedCount, "%+v", testCase)
		h.applyProposals()
		require.True(t, h.replica.table.feed.canProposeCut())
	}
}

package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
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

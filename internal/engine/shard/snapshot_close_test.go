package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestNewEpochClosesTheViewsThatNobodyCanSeal(t *testing.T) {
	h := newProtocolHarness(t)
	h.lockRow()
	h.deliver(&wire.SnapshotControl{Step: wire.StepHoldAndCut, Duration: time.Second, Timeout: time.Hour})
	var reply wire.CommitHoldReply
	require.NoError(t, codec.Unmarshal(h.takeSent()[0].Payload, &reply.CommitHold))
	reply.Txns = nil // The holder is ordered, so the seal waits for its commit.
	h.deliver(&reply)
	h.applyProposals()
	require.Len(t, h.replica.views.unsealed, 1)

	h.loseLeader()
	require.Empty(t, h.replica.views.byID)
}

func TestCloseIsConfirmedOnlyOnceItIsApplied(t *testing.T) {
	h := newProtocolHarness(t)
	h.requireReplies(&wire.SnapshotControl{Call: 7, Step: wire.StepClose})
	h.applyProposals()
	h.requireSent(&wire.CallReply{Call: 7})
}

func TestLeaderWhoseViewIsAheadOfItsLogIsNotCurrent(t *testing.T) {
	h := newProtocolHarness(t)
	h.deliver(&wire.SnapshotControl{Step: wire.StepHoldAndCut, Duration: time.Second, Timeout: time.Hour})
	h.takeSent()
	view := h.replica.views.byID[sortTxnIDs(h.replica.views.byID)[0]]
	require.True(t, view.isAheadOfLog)
	h.applyProposals()
	require.False(t, view.isAheadOfLog)
	h.requireReplies(&wire.SnapshotRead{}, &wire.CallReply{Status: wire.StatusMissing, AppliedIndex: h.replica.appliedIndex, IsCurrent: true})
}

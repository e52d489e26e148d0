package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestCutFailsIfAnIncludedTransactionRunsAgain(t *testing.T) {
	h := newProtocolHarness(t)
	repeated, otherRequest := h.lockRow(), h.makeFirstRequest()
	otherRequest.Keys = [][]byte{[]byte("other")}
	other := h.requireGrant(otherRequest)

	h.deliver(&wire.SnapshotControl{Step: wire.StepHoldAndCut, Duration: time.Second, Timeout: time.Minute})
	var allOrdered wire.CommitHoldReply
	require.NoError(t, codec.Unmarshal(h.takeSent()[0].Payload, &allOrdered.CommitHold))
	allOrdered.Txns = nil
	h.deliver(&allOrdered)
	h.deliver(h.makeCommitRequest(repeated, absentPrimary, "")) // A condition has failed.
	h.applyProposals()
	h.takeSent()
	require.Len(t, h.replica.views.unsealed, 1)

	request := *repeated.request
	request.Serial, request.Owner, request.Wait.Request = h.nextSerial(), resumedOwner, resumedOwner.GetFirstRequest()
	commit := h.makeCommitRequest(h.requireGrant(&request), localShard, "later")
	commit.Owner = resumedOwner
	h.deliver(commit)
	h.deliver(h.makeRelease(other))
	h.applyProposals()
	require.Empty(t, h.replica.views.byID, "the snapshot has a write that is ordered after it")
}

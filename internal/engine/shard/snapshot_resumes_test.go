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

// The hold begins after the claim and the release have arrived, and ends during the revocation of the first owner.
func TestReleaseFollowsAClaimThatAHoldHasDeferred(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	h.deliver(&wire.Claim{Txn: txn.id, Owner: resumedOwner, Epoch: h.replica.table.epoch, Token: txn.grant.Token, IsResume: true, Primary: absentPrimary})
	h.deliver(h.makeResumedRelease(txn))
	h.deliver(&wire.SnapshotControl{Step: wire.StepHold, Duration: time.Millisecond, Timeout: time.Minute})
	entries := h.group.proposals
	h.group.proposals = nil
	for _, entry := range entries {
		h.replica.Apply(h.replica.appliedIndex+1, entry)
	}
	require.Len(t, h.replica.table.snapshots.holds.blockingHold.onEnded, 1)
	h.advanceTime(time.Millisecond)
	require.Equal(t, resumedOwner, h.replica.table.txns.find(txn.id).State.owner)
	h.applyProposals()
	require.Nil(t, h.replica.table.txns.find(txn.id))
	h.takeSent()
	h.requireFreeRow("")
}

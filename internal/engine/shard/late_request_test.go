package shard

import (
	"slices"
	"testing"

	"github.com/edgechase/edgechase/internal/engine/wire"
)

// The claim takes over the lock that the earlier owner gets while the claim's entry is unapplied.
func TestReleaseBeforeTheLateRequestOfAReplacedOwnerEndsItsLock(t *testing.T) {
	h := newProtocolHarness(t)
	request := h.makeFirstRequest()
	h.deliver(&wire.Claim{Txn: request.Wait.Txn, Owner: resumedOwner, Epoch: request.Epoch, KeepsWait: true, IsResume: true, Primary: absentPrimary})
	release := h.makeResumedRelease(&grantedTxn{id: request.Wait.Txn})
	release.Serial = 0 // The two owners have different coordinators, whose serials are unrelated.
	h.deliver(release)
	h.requireGrant(request)
	h.applyProposals()
	h.takeSent()
	h.requireFreeRow("")
}

// A replaced owner releases nothing, so the release of a successor that has sent no claim must exclude it.
func TestReleaseOfAnOwnerWithoutAClaimEndsTheLockOfAnEarlierResume(t *testing.T) {
	for _, isReleaseFirst := range []bool{false, true} {
		h := newProtocolHarness(t)
		request := h.makeFirstRequest()
		release := h.makeResumedRelease(&grantedTxn{id: request.Wait.Txn})
		release.Serial, release.Owner.Generation = 0, resumedOwner.Generation+1
		messages := []wire.Message{
			&wire.Claim{Txn: request.Wait.Txn, Owner: resumedOwner, Epoch: request.Epoch, KeepsWait: true, IsResume: true, Primary: absentPrimary}, release,
		}
		if isReleaseFirst {
			slices.Reverse(messages)
		}
		for _, message := range append(messages, request) {
			h.deliver(message)
		}
		h.applyProposals()
		h.takeSent()
		h.requireFreeRow("")
	}
}

package shard

import (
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

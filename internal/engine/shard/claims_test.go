package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

var resumedOwner = model.Owner{Generation: 1, Coordinator: testCoordinator}

// resumeWait changes the owner of a wait whose floor only the shard knows.
func (h *protocolHarness) resumeWait(floor deadlock.Rank, keepsWait bool) *wire.LockRequest {
	h.lockRow()
	request := h.makeFirstRequest()
	request.QueuedAt = 1
	h.deliver(request)
	h.replica.table.detector.RaiseFloor(request.Wait, floor)
	h.takeSent()
	h.deliver(&wire.Claim{Txn: request.Wait.Txn, Owner: resumedOwner, Epoch: request.Epoch, KeepsWait: keepsWait})
	h.applyProposals()
	return request
}

func TestReplacementOfWaitInheritsItsRankFloor(t *testing.T) {
	h := newProtocolHarness(t)
	request := h.resumeWait(7, true)
	request.Serial, request.Owner, request.Wait.Request = h.nextSerial(), resumedOwner, resumedOwner.GetFirstRequest()
	h.deliver(request)
	replacement, _ := h.replica.table.detector.GetWait(request.Wait.Txn)
	require.Equal(t, request.Wait, replacement.ID)
	require.EqualValues(t, 7, replacement.Floor)
}

func TestClaimReplyCarriesRankFloorOfWithdrawnWait(t *testing.T) {
	h := newProtocolHarness(t)
	request := h.resumeWait(7, false)
	h.requireSent(&wire.ClaimReply{Txn: request.Wait.Txn, Owner: resumedOwner, Epoch: request.Epoch, QueuedAt: 1, Floor: 7})
}

func TestTimeoutIsReportedAfterItsTransactionIsRemoved(t *testing.T) {
	h := newProtocolHarness(t)
	holder, request := h.lockRow(), h.makeFirstRequest()
	request.Wait.Request, request.Timeout = 2, time.Millisecond
	h.deliver(request)
	h.advanceTime(request.Timeout)
	h.deliver(h.makeRelease(&grantedTxn{id: request.Wait.Txn}))
	h.takeSent()
	query := &wire.FailureQuery{Txn: request.Wait.Txn, Coordinator: testCoordinator}
	for range 2 {
		h.requireReplies(query, &wire.FailureReply{Outcome: model.OutcomeLockTimeout, Key: "row", Blocker: wire.Blocker{Txn: holder.id}})
		h.handOver()
	}
	h.advanceTime(conflictRetention)
	require.Empty(t, h.replica.table.replier.conflicts)
}

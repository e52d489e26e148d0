package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestNoWaitRequestAndItsBlockerSurviveHandovers(t *testing.T) {
	h := newProtocolHarness(t)
	holderRequest := h.makeFirstRequest()
	holderRequest.Label = []byte("holder")
	holder, request := h.requireGrant(holderRequest), h.makeFirstRequest()
	request.NoWait = true
	query := &wire.BlockerQuery{Shard: localShard, Blocked: request.Wait, Blocker: holder.id}
	h.requireReplies(request, query)
	h.requireReplies(request)
	h.handOver()
	h.requireReplies(request, query)

	failure := &wire.LockReply{
		Wait: request.Wait, Status: wire.LockFailed, Failure: model.OutcomeLockNotAvailable,
		Blocker: wire.Blocker{Txn: holder.id, Label: "holder"},
	}
	h.requireReplies(&wire.BlockerReply{Blocked: request.Wait, Blocker: holder.id, IsOpen: true}, failure)
	h.handOver()
	h.requireReplies(request, failure)
}

func TestNoWaitRequestDoesNotFailWhileRepliesAreRedirected(t *testing.T) {
	h := newProtocolHarness(t)
	holder, request := h.lockRow(), h.makeFirstRequest()
	request.NoWait = true
	h.requireReplies(request, &wire.BlockerQuery{Shard: localShard, Blocked: request.Wait, Blocker: holder.id})
	h.replica.BeginHandover(peerNode, false)
	h.advanceTime(blockerQueryTimeout)
	h.requireSent()
}

// The client's cancel of the earlier copy can wait in a busy coordinator's queue of calls, which a query overtakes.
func TestMovedNoWaitRequestDoesNotConflictWithItsEarlierCopy(t *testing.T) {
	h := newProtocolHarness(t)
	earlier, request := h.lockRow(), h.makeFirstRequest()
	request.NoWait, request.PreviousTxns = true, []model.TxnID{earlier.id}
	h.requireReplies(request)
	h.deliver(&wire.AbandonNotice{Txn: earlier.id})
	h.applyProposals()
	require.Len(t, h.takeSent(), 1)
	h.requireHolder(&grantedTxn{id: request.Wait.Txn})
}

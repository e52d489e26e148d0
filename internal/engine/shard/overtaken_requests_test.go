package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// makeBlockedRequest returns the unsent second request of a holder of another row, for a row that is locked.
func (h *protocolHarness) makeBlockedRequest() *wire.LockRequest {
	h.lockRow()
	first := h.makeFirstRequest()
	first.Keys = [][]byte{[]byte("other row")}
	token := h.requireGrant(first).grant.Token
	request := h.makeFirstRequest()
	request.Wait, request.Token = model.WaitID{Txn: first.Wait.Txn, Request: 2}, token
	return request
}

func TestRequestThatFollowsItsWithdrawalDoesNotWait(t *testing.T) {
	h := newProtocolHarness(t)
	request := h.makeBlockedRequest()
	h.deliver(&wire.Withdrawal{Serial: h.nextSerial(), Wait: request.Wait, Outcome: model.OutcomeCanceled})
	require.Len(t, h.takeSent(), 1)
	h.deliver(request)
	require.Zero(t, h.replica.table.detector.GetWaitCount())
}

func TestEarlierOwnerCannotWaitAfterAConfirmedCancel(t *testing.T) {
	for _, isRequestEarly := range []bool{false, true} {
		h := newProtocolHarness(t)
		request := h.makeBlockedRequest()
		query := &wire.FailureQuery{Txn: request.Wait.Txn, Coordinator: testCoordinator, Generation: 1}
		h.requireReplies(query)
		if isRequestEarly {
			h.deliver(request)
		}
		h.applyProposals()
		h.takeSent()
		h.requireReplies(query, &wire.FailureReply{Shard: localShard})
		h.deliver(request)
		require.Zero(t, h.replica.table.detector.GetWaitCount())
	}
}

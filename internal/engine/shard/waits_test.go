package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestWaitGetsRowThatIsReleasedInTheIterationOfItsTimeout(t *testing.T) {
	h := newProtocolHarness(t)
	holder, request := h.lockRow(), h.makeFirstRequest()
	request.Timeout = time.Millisecond
	h.deliver(request)
	h.takeSent()
	release := h.makeRelease(holder)
	require.NoError(t, h.replica.set.Deliver(peerNode,
		wire.Envelope{Route: wire.Route(localShard), Kind: release.Kind(), Payload: codec.Marshal(release)}))
	h.advanceTime(request.Timeout)
	h.replica.set.Flush()
	h.requireHolder(&grantedTxn{id: request.Wait.Txn})
}

// Sorting upgraders by QueuedAt would take quadratic time when thousands of them resume.
func TestOnlyResumedWaitsThatAreNotUpgradesAreSortedByQueuedAt(t *testing.T) {
	for isUpgrade, expectedOrder := range map[bool][]model.Timestamp{true: {3, 2, 1}, false: {1, 2, 3}} {
		h := newProtocolHarness(t)
		var requests []*wire.LockRequest
		for range expectedOrder {
			request := h.makeFirstRequest()
			request.Mode = model.Shared
			reader := h.requireGrant(request)
			if isUpgrade {
				request.Wait.Request, request.Token = 2, reader.grant.Token
			} else {
				request = h.makeFirstRequest()
			}
			requests = append(requests, request)
		}
		for index, request := range requests {
			request.Serial, request.Mode, request.QueuedAt = h.nextSerial(), model.Exclusive, model.Timestamp(len(requests)-index)
			h.deliver(request)
		}
		var order []model.Timestamp
		for wait := range h.replica.table.txns.findWait(requests[0].Wait).ListQueue() {
			order = append(order, wait.Txn.State.waiting.queuedAt)
		}
		require.Equal(t, expectedOrder, order, "isUpgrade=%t", isUpgrade)
	}
}

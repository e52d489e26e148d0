package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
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

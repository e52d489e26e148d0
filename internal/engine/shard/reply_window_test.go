package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestLargeRepliesWaitForTheirReceiver(t *testing.T) {
	h := newProtocolHarness(t)
	set := h.replica.set
	fillWindow := func(sequence uint64) {
		set.pacer.window.addReply(h.replica.context, testCoordinator, []model.Value{{Data: make([]byte, replyWindowBytes)}})
		h.requireSent(&wire.ReplyMarker{Sequence: sequence})
		require.False(t, set.pacer.canSend(maxUnpacedBytes+1))
		require.True(t, set.pacer.canSend(maxUnpacedBytes))
	}
	deliverMarker := func(marker *wire.ReplyMarker) {
		require.NoError(t, set.DeliverReplyMarker(peerNode, wire.Envelope{Payload: codec.Marshal(marker)}))
	}
	returned := &wire.ReplyMarker{Sequence: 1, IsReturned: true}
	fillWindow(1)
	deliverMarker(&wire.ReplyMarker{Sequence: 1})
	h.requireSent(returned)
	deliverMarker(returned)
	require.True(t, set.pacer.hasCapacity())

	fillWindow(2)
	deliverMarker(returned)
	require.False(t, set.pacer.hasCapacity())
	h.advanceTime(markerTimeout)
	require.True(t, set.pacer.hasCapacity())
}

package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestLargeRepliesWaitForTheirOwnMarker(t *testing.T) {
	h := newProtocolHarness(t)
	h.replica.rows.Write(protocolRowKey, model.Value{Data: make([]byte, model.MaxValueBytes), Exists: true})
	links := h.replica.table.replier.links
	coordinatorNode, _ := model.SplitCoordinatorID(testCoordinator)
	replyCount := 0
	// exchangeWindow returns the last marker after one window of fragments, or nil if none was sent.
	exchangeWindow := func() (marker *wire.CreditMarker) {
		links.Flush()
		for _, envelope := range h.takeSent() {
			if envelope.Kind == wire.KindCreditMarker {
				marker = new(wire.CreditMarker)
				require.NoError(t, codec.Unmarshal(envelope.Payload, marker))
				marker.IsReturned = true
				continue
			}
			if envelope.Kind == wire.KindLockReply { // The window has grown.
				replyCount++
				continue
			}
			var fragment wire.Fragment
			require.Equal(t, wire.KindFragment, envelope.Kind)
			require.NoError(t, codec.Unmarshal(envelope.Payload, &fragment))
			require.Equal(t, wire.KindLockReply, fragment.MessageKind)
			if fragment.Offset+len(fragment.Data) == fragment.MessageBytes {
				replyCount++
			}
		}
		return marker
	}
	for range 3 {
		request := h.makeFirstRequest()
		request.Mode = model.Shared
		h.deliver(request)
	}
	firstMarker := exchangeWindow()
	links.HandleMarker(coordinatorNode, 0, firstMarker)
	marker := exchangeWindow()
	links.HandleMarker(coordinatorNode, 0, firstMarker)
	require.Nil(t, exchangeWindow(), "a duplicate of the first marker returns no credit")
	require.Zero(t, replyCount)

	for ; marker != nil; marker = exchangeWindow() {
		links.HandleMarker(coordinatorNode, 0, marker)
	}
	require.Equal(t, 3, replyCount)
}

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
	requireSentKinds := func(expected ...wire.Kind) []wire.Envelope {
		t.Helper()
		links.Flush()
		sent := h.takeSent()
		var kinds []wire.Kind
		for _, envelope := range sent {
			kinds = append(kinds, envelope.Kind)
		}
		require.Equal(t, expected, kinds)
		return sent
	}
	requireOneReply := func() *wire.CreditMarker {
		t.Helper()
		sent, marker := requireSentKinds(wire.KindLockReply, wire.KindCreditMarker), new(wire.CreditMarker)
		require.NoError(t, codec.Unmarshal(sent[1].Payload, marker))
		links.HandleMarker(coordinatorNode, 0, marker)
		h.requireSent(&wire.CreditMarker{Sequence: marker.Sequence, IsReturned: true})
		return marker
	}
	for range 3 {
		request := h.makeFirstRequest()
		request.Mode = model.Shared
		h.deliver(request)
	}
	firstMarker := requireOneReply()
	links.HandleMarker(coordinatorNode, 0, firstMarker)
	secondMarker := requireOneReply()

	links.HandleMarker(coordinatorNode, 0, firstMarker)
	requireSentKinds() // A duplicate of the first marker returns no credit.
	links.HandleMarker(coordinatorNode, 0, secondMarker)
	requireOneReply()
}

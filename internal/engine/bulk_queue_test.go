package engine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestBulkMessagesAreDeliveredByShardWithinTheShare(t *testing.T) {
	var delivered []wire.Envelope
	queue := bulkQueue{context: new(loop.Context), batches: map[wire.Route]*messageQueue{}}
	queue.deliver = func(from model.NodeID, envelope wire.Envelope) error {
		require.Equal(t, model.NodeID(300), from)
		envelope.Payload = slices.Clone(envelope.Payload)
		delivered = append(delivered, envelope)
		return nil
	}
	const firstRoute, secondRoute, messageCount = 700, 3, baseBulkShare + 10
	sent := map[wire.Route][]wire.Envelope{}
	for index := range messageCount {
		for _, route := range []wire.Route{firstRoute, secondRoute} {
			envelope := wire.Envelope{Route: route, Kind: wire.KindShardDetection, SourceLoop: 2, Payload: []byte{byte(index)}}
			sent[route] = append(sent[route], envelope)
			queue.addMessage(300, envelope)
		}
	}
	queue.finishIteration(0)
	require.Empty(t, delivered)
	require.Equal(t, bulkDelay, queue.context.GetNextDeadline())

	queue.context.SetTime(bulkDelay, 0)
	queue.finishIteration(1)
	require.Len(t, delivered, baseBulkShare+1)
	queue.finishIteration(messageCount)
	expected := slices.Concat(sent[firstRoute][:baseBulkShare+1], sent[secondRoute], sent[firstRoute][baseBulkShare+1:])
	require.Equal(t, expected, delivered)
}

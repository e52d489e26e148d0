package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestBulkMessagesAreDeliveredByShardWithinTheShare(t *testing.T) {
	var delivered []wire.Envelope
	queue := bulkQueue{context: new(loop.Context)}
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
			envelope := wire.Envelope{Route: route, Kind: wire.KindShardDetection, SourceLoop: 2, Payload: []byte{0, byte(index)}}
			sent[route] = append(sent[route], envelope)
			queue.addMessage(300, envelope)
		}
	}
	queue.finishIteration(1)
	require.Len(t, delivered, baseBulkShare+1)
	queue.finishIteration(messageCount)
	expected := slices.Concat(sent[firstRoute][:baseBulkShare+1], sent[secondRoute], sent[firstRoute][baseBulkShare+1:])
	require.Equal(t, expected, delivered)
}

func TestOnlyALongBurstIsBatchedAndGetsALargerShare(t *testing.T) {
	deliveredCount := 0
	queue := bulkQueue{context: new(loop.Context)}
	queue.deliver = func(model.NodeID, wire.Envelope) error { deliveredCount++; return nil }
	runIteration := func(delay time.Duration, messageCount int) int {
		queue.context.SetTime(queue.context.Now()+delay, 0)
		for range messageCount {
			queue.addMessage(1, wire.Envelope{})
		}
		deliveredCount = 0
		queue.finishIteration(0)
		return deliveredCount
	}
	require.Equal(t, 1, runIteration(time.Hour, 1))
	for range escalationAge / batchingAge {
		require.Zero(t, runIteration(batchingAge, 1))
		require.Equal(t, 1, runIteration(bulkDelay, 0))
	}
	require.Zero(t, runIteration(0, 3*baseBulkShare))
	require.Equal(t, 2*baseBulkShare, runIteration(bulkDelay, 0))
	require.Equal(t, baseBulkShare, runIteration(time.Hour, 3*baseBulkShare))
}

func TestBulkProbesWaitForAllOtherBulkMessages(t *testing.T) {
	probeCount := 0
	queue := bulkQueue{context: new(loop.Context)}
	queue.deliver = func(_ model.NodeID, envelope wire.Envelope) error {
		if envelope.IsProbe() {
			probeCount++
		}
		return nil
	}
	queue.addMessage(1, wire.Envelope{Kind: wire.KindShardDetection, Payload: []byte{1}})
	for range baseBulkShare + 1 {
		queue.addMessage(1, wire.Envelope{Route: 1})
	}
	queue.finishIteration(0)
	require.Zero(t, probeCount)
	queue.finishIteration(0)
	require.Equal(t, 1, probeCount)
}

func TestBulkMessagesYieldToABacklogOfOtherInput(t *testing.T) {
	deliveredCount := 0
	queue := bulkQueue{context: &loop.Context{InputDelay: 2 * backlogDelay}}
	queue.deliver = func(model.NodeID, wire.Envelope) error {
		require.True(t, queue.context.IsDeliveringBulk)
		deliveredCount++
		return nil
	}
	for range baseBulkShare {
		queue.addMessage(1, wire.Envelope{})
	}
	queue.finishIteration(0)
	require.Equal(t, baseBulkShare/backlogShareDivisor, deliveredCount)
	queue.lockRequestCount = baseBulkShare / sharePerLockRequest
	queue.finishIteration(0)
	require.Equal(t, baseBulkShare, deliveredCount)
	require.False(t, queue.context.IsDeliveringBulk)
}

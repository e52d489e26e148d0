package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestProbesBeyondTheShareWaitInOrder(t *testing.T) {
	var delivered, expected []byte
	queue := probeQueue{context: new(loop.Context), deliver: func(_ model.NodeID, envelope wire.Envelope) error {
		delivered = append(delivered, envelope.Payload[0])
		return nil
	}}
	reusedPayload := []byte{0}
	for index := range 2 * baseProbeShare {
		reusedPayload[0], expected = byte(index), append(expected, byte(index))
		require.NoError(t, queue.addProbe(1, wire.Envelope{Payload: reusedPayload}))
	}
	queue.countOtherMessage()
	queue.finishIteration()
	require.Equal(t, expected[:baseProbeShare+1], delivered)
	require.Equal(t, time.Nanosecond, queue.context.GetNextDeadline())
	queue.finishIteration()
	require.Equal(t, expected, delivered)
}

func TestProbeIsChargedForTheMessagesThatItCauses(t *testing.T) {
	deliveredCount, context := 0, new(loop.Context)
	queue := probeQueue{context: context, deliver: func(model.NodeID, wire.Envelope) error {
		deliveredCount++
		context.Send(1, 0, &wire.LockRequest{Keys: [][]byte{make([]byte, baseProbeShare*bytesPerCostUnit)}})
		return nil
	}}
	for range 3 {
		require.NoError(t, queue.addProbe(1, wire.Envelope{}))
	}
	for iteration := 1; iteration <= 3; iteration++ {
		queue.finishIteration()
		require.Equal(t, iteration, deliveredCount)
	}
}

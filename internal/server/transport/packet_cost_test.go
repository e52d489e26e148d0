//go:build !race

package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAcknowledgmentToANonNeighborWaitsForAFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameInterval, duration = 400 * time.Millisecond, 10 * time.Second
		cluster := startSimulatedCluster(t, 30, 1, 10*time.Second)
		pair := []*simulatedNode{cluster.nodes[9], cluster.nodes[16]}
		require.False(t, pair[0].peers.Load().isNeighbor(pair[1].id))
		sendFrames(pair, frameInterval, duration) // opens the shortcut
		time.Sleep(time.Second)
		sender, receiver := pair[0], pair[1]
		retransmissionCount := sender.GetStats().Retransmissions + receiver.GetStats().Retransmissions

		sender.sendFrame(receiver.id)
		time.Sleep(frameInterval)
		require.Positive(t, sender.GetStats().QueuedBytes)
		receiver.sendFrame(sender.id)
		time.Sleep(4 * simulatedLatency)
		require.Zero(t, sender.GetStats().QueuedBytes)
		time.Sleep((lazyTicks + 2) * tickInterval)
		require.Zero(t, receiver.GetStats().QueuedBytes)
		require.Equal(t, retransmissionCount, sender.GetStats().Retransmissions+receiver.GetStats().Retransmissions)
	})
}

func TestQueueDelayIgnoresOneSlowNeighborAndALongerPath(t *testing.T) {
	const baseRoundTrip, delay = 2 * time.Millisecond, 40 * time.Millisecond
	var meter congestionMeter
	neighbors := make([]connection, delaySampleCount)
	measureDelay := func(slowCount int) time.Duration {
		for index := range neighbors {
			roundTrip := baseRoundTrip
			if index < slowCount {
				roundTrip += delay
			}
			meter.recordRoundTrip(&neighbors[index], roundTrip)
		}
		return time.Duration(meter.queueDelay.Load())
	}
	for index := range neighbors {
		neighbors[index].health.setRoundTrip(baseRoundTrip)
	}
	require.Zero(t, measureDelay(1))
	require.Equal(t, delay-2*maxBaseIncrease, measureDelay(len(neighbors)))
	for range delay / maxBaseIncrease {
		measureDelay(len(neighbors))
	}
	require.Zero(t, measureDelay(len(neighbors)))
}

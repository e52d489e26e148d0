package deadlock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueStartsNoAttemptWhilePinRepliesStayLate(t *testing.T) {
	startCount := 0
	queue := resolutionQueue{
		schedule: func(time.Duration, func()) {},
		start:    func(*resolution) bool { startCount++; return true },
	}
	for range minRoundSize {
		queue.observeUnexpectedReply(AttemptID{})
		queue.handleTick()
	}
	queue.addResolution(new(resolution))
	queue.addResolution(new(resolution))
	require.Zero(t, startCount)
	queue.handleTick()
	require.Equal(t, 1, startCount, "one tick without a slow reply must restart the queue")
}

func TestOnlyRepliesThatAreSlowPerHopShowCongestion(t *testing.T) {
	const tickInterval, delay = 100 * time.Millisecond, 300 * time.Millisecond
	startCount := 0
	queue := resolutionQueue{
		tickInterval: tickInterval,
		schedule:     func(time.Duration, func()) {},
		start:        func(*resolution) bool { startCount++; return true },
	}
	for range 2 * minRoundSize {
		queue.addResolution(new(resolution))
	}
	running := &resolution{bulkFlag: bulkFlag{isBulk: true}}
	queue.observeReply(running, delay, maxRoutedHops)
	require.Equal(t, probeTimeout, queue.getProbeTimeout())
	queue.observeReply(running, delay, roundTripHops)
	for range congestedTickCount + 1 {
		require.Equal(t, maxProbeTimeout, queue.getProbeTimeout())
		queue.handleTick()
	}
	require.Equal(t, probeTimeout, queue.getProbeTimeout())
	require.Equal(t, minRoundSize, startCount)
	queue.handleTick()
	require.Equal(t, 2*minRoundSize, startCount)
}

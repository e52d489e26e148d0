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

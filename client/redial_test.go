package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRedialsSlowDownOnlyWhileAnAddressRefuses(t *testing.T) {
	backoff, startTime := redialBackoff{}, time.Now()
	dialCount, now := 0, startTime
	for ; now.Sub(startTime) < 10*time.Minute; dialCount++ {
		next := backoff.computeRetryTime("db1:7401", true, now)
		require.LessOrEqual(t, next.Sub(now), min(reconnectDelay+now.Sub(startTime)/4, maxReconnectDelay))
		now = next
	}
	require.Less(t, dialCount, 150)
	require.Equal(t, now.Add(reconnectDelay), backoff.computeRetryTime("db1:7401", false, now))
	require.Equal(t, now.Add(reconnectDelay), backoff.computeRetryTime("db1:7401", true, now))
}

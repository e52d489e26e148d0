package wal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSustainedSyncIntervalGrowsWithBatchSizeUpToTwofold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for batchBytes, expectedInterval := range map[int]time.Duration{
			0: syncInterval, fullBatchBytes / 2: syncInterval * 3 / 2, 100 * fullBatchBytes: 2 * syncInterval,
		} {
			var limiter pacer
			for range 2 * syncBurst {
				limiter.waitForToken(batchBytes)
			}
			start := time.Now()
			limiter.waitForToken(batchBytes)
			require.Equal(t, expectedInterval, time.Since(start))
		}
	})
}

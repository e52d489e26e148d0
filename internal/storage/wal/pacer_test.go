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
			limiter := newPacer()
			for range 2 * syncBurst {
				limiter.waitForToken(batchBytes)
			}
			start := time.Now()
			limiter.waitForToken(batchBytes)
			require.Equal(t, expectedInterval, time.Since(start))
		}
	})
}

func TestExpeditedSyncDoesNotWaitForAToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, err := Open(Options{Directory: t.TempDir(), MaxBytes: 16 << 20})
		require.NoError(t, err)
		callbacks := make(chan func(), 1)
		handle := log.NewHandle(func(callback func()) { callbacks <- callback })
		measureSync := func() time.Duration {
			start := time.Now()
			handle.Append(0, []byte("state"), nil)
			handle.Sync(func() {})
			(<-callbacks)()
			return time.Since(start)
		}
		for range 2 * syncBurst {
			measureSync()
		}
		interval := measureSync()
		require.GreaterOrEqual(t, interval, syncInterval)
		for range 3 {
			handle.ExpediteSync()
			require.Zero(t, measureSync())
		}
		require.Equal(t, interval, measureSync())
		require.NoError(t, log.Close())
	})
}

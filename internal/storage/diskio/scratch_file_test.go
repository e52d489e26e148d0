package diskio

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

func TestProbeOfASaturatedDiskExcludesItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(Caps{MiBPerSecond: 16, IOPS: 1000})
		file, err := scheduler.OpenScratchFile(t.TempDir())
		require.NoError(t, err)
		defer file.Close()
		var writers sync.WaitGroup
		var isStopped atomic.Bool
		for _, write := range []func() error{
			func() error { return scheduler.RunLogSync(4<<20, func() error { return nil }) },
			func() error {
				return scheduler.RunPiece(nil, diskshare.Checkpoint, func() (int, error) { return 4 << 20, nil })
			},
		} {
			writers.Go(func() {
				for !isStopped.Load() {
					assert.NoError(t, write())
				}
			})
		}
		for range 5 {
			time.Sleep(700 * time.Millisecond)
			latency, err := file.ProbeDisk(0)
			require.NoError(t, err)
			require.LessOrEqual(t, latency, 2*time.Millisecond)
			transferTime, err := file.ProbeDisk(1 << 20)
			require.NoError(t, err)
			require.InEpsilon(t, time.Second/16, transferTime, 0.2)
		}
		isStopped.Store(true)
		writers.Wait()
	})
}

func TestProbeOfAnIdleDiskExcludesItsSavedCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		transferTime, err := NewScheduler(Caps{MiBPerSecond: 16}).runProbe(1<<20, func(int) error { return nil })
		require.NoError(t, err)
		require.InEpsilon(t, time.Second/16, transferTime, 0.02)
		require.Less(t, time.Since(start), diskshare.MaxProbePause)
	})
}

func TestProbeOfASlowDiskDelaysALogSyncByAtMostMaxProbePause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, start := NewScheduler(Caps{}), time.Now()
		var prober sync.WaitGroup
		prober.Go(func() {
			latency, err := scheduler.runProbe(0, func(int) error { time.Sleep(time.Second); return nil })
			assert.NoError(t, err)
			assert.Equal(t, time.Second, latency)
		})
		synctest.Wait()
		require.NoError(t, scheduler.RunLogSync(BlockBytes, func() error { return nil }))
		require.Equal(t, diskshare.MaxProbePause, time.Since(start))
		prober.Wait()
	})
}

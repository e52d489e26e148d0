package diskio

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

const (
	copyTestDuration = 10 * time.Second
	volumeBytes      = 125 << 20
)

var volumes = map[string]Caps{
	"even":   {MiBPerSecond: volumeBytes >> 20, IOPS: 3000, ReadLatency: time.Millisecond},
	"sliced": {MiBPerSecond: volumeBytes >> 20, IOPS: 3000, ReadLatency: time.Millisecond, TimeSlice: 100 * time.Millisecond},
}

// runForeground starts request at a fixed rate, and returns the 90th percentile of its duration.
func runForeground(ratePerSecond int, request func()) time.Duration {
	durations := make([]time.Duration, ratePerSecond*int(copyTestDuration/time.Second))
	var requests sync.WaitGroup
	for index := range durations {
		requests.Go(func() {
			start := time.Now()
			request()
			durations[index] = time.Since(start)
		})
		time.Sleep(time.Second / time.Duration(ratePerSecond))
	}
	requests.Wait()
	slices.Sort(durations)
	return durations[len(durations)*9/10]
}

// startCopy repeats transfer of operationBytes from each of goroutineCount goroutines. Its result waits for the bytes per second.
func startCopy(goroutineCount int, transfer func()) (getRate func() float64) {
	var goroutines sync.WaitGroup
	end, counts := time.Now().Add(copyTestDuration), make([]int, goroutineCount)
	for index := range counts {
		goroutines.Go(func() {
			for ; time.Now().Before(end); counts[index]++ {
				transfer()
			}
		})
	}
	return func() (rate float64) {
		goroutines.Wait()
		for _, count := range counts {
			rate += float64(count*operationBytes) / copyTestDuration.Seconds()
		}
		return rate
	}
}

func makeRead(t *testing.T, file vfs.File, byteCount int) func() {
	return func() {
		_, err := file.ReadAt(make([]byte, byteCount), 0)
		assert.NoError(t, err)
	}
}

// The pacer raises its rate until requests wait for LateDelay, and lowers it only a period later, so their delay oscillates across that value.
func TestCopyReadsTakeWhatMissesLeave(t *testing.T) {
	for name, caps := range volumes {
		for missRate, minRate := range map[int]float64{0: 0.95 * volumeBytes, 1000: 0.8 * volumeBytes, 2800: 0.7 * 200 * operationBytes} {
			synctest.Test(t, func(t *testing.T) {
				scheduler := NewScheduler(caps)
				getRate := startCopy(16, makeRead(t, openStoredFile(t, scheduler, CopyReads), operationBytes))
				if missRate > 0 {
					assert.Less(t, runForeground(missRate, makeRead(t, openStoredFile(t, scheduler), BlockBytes)), 2*diskshare.LateDelay, "%s, %d misses/s", name, missRate)
				}
				assert.Greater(t, getRate(), minRate, "%s, %d misses/s", name, missRate)
			})
		}
	}
}

func TestCopyKeepsItsLeastRateInAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(volumes["even"])
		getRate := startCopy(16, makeRead(t, openStoredFile(t, scheduler, CopyReads), operationBytes))
		runReaders(t, openStoredFile(t, scheduler), 100, BlockBytes, copyTestDuration)
		require.InDelta(t, 10<<20, getRate(), 2<<20) // It takes a second to fall to 8 MiB/s.
	})
}

func TestCopyWritesTakeWhatLogSyncsLeave(t *testing.T) {
	for name, caps := range volumes {
		synctest.Test(t, func(t *testing.T) {
			scheduler := NewScheduler(caps)
			file, err := scheduler.WrapFileSystem(discardingFileSystem{}, map[vfs.DiskWriteCategory]diskshare.Class{"copy": diskshare.Copy}, nil).Create("file", "copy")
			require.NoError(t, err)
			data := make([]byte, operationBytes)
			getRate := startCopy(1, func() {
				_, err := file.Write(data)
				assert.NoError(t, err)
			})
			const syncRate, syncBytes = 400, 64 << 10
			syncTime := runForeground(syncRate, func() { assert.NoError(t, scheduler.RunLogSync(syncBytes, func() error { return nil })) })
			assert.Less(t, syncTime, diskshare.LateDelay, name)
			assert.Greater(t, getRate(), 0.8*(volumeBytes-syncRate*syncBytes), name)
		})
	}
}

type discardingFileSystem struct{ vfs.FS }

func (discardingFileSystem) Create(string, vfs.DiskWriteCategory) (vfs.File, error) {
	return discardingFile{}, nil
}

type discardingFile struct{ vfs.File }

func (discardingFile) Write(data []byte) (int, error) { return len(data), nil }
func (discardingFile) Fd() uintptr                    { return vfs.InvalidFd }

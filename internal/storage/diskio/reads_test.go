package diskio

import (
	"bytes"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var storedContent = bytes.Repeat([]byte("0123456"), 150_000)

func openStoredFile(t *testing.T, scheduler *Scheduler, options ...vfs.OpenOption) vfs.File {
	memory := vfs.NewMem()
	file, err := memory.Create("file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(bytes.Clone(storedContent))
	require.NoError(t, err)
	file, err = scheduler.WrapFileSystem(memory, nil, nil).Open("file", options...)
	require.NoError(t, err)
	return file
}

// runReaders reads readBytes from each of readerCount goroutines, repeatedly for duration.
func runReaders(t *testing.T, file vfs.File, readerCount, readBytes int, duration time.Duration) {
	var readers sync.WaitGroup
	end := time.Now().Add(duration)
	for range readerCount {
		readers.Go(func() {
			for data := make([]byte, readBytes); time.Now().Before(end); {
				_, err := file.ReadAt(data, 1)
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(storedContent[1:1+readBytes], data))
			}
		})
	}
	readers.Wait()
}

func TestEmulatedDiskChargesReads(t *testing.T) {
	for name, test := range map[string]struct {
		caps                                          Caps
		expectedReadsPerSecond, expectedInFlightCount float64
	}{
		"latency":     {Caps{ReadLatency: 10 * time.Millisecond}, 6400, 64},
		"queue depth": {Caps{ReadLatency: 10 * time.Millisecond, QueueDepth: 8}, 800, 8},
		"operations":  {Caps{IOPS: 3000}, 3000, 64},
		"bytes":       {Caps{MiBPerSecond: 8}, 2048, 64},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				scheduler, start := NewScheduler(test.caps), time.Now()
				runReaders(t, openStoredFile(t, scheduler), 64, BlockBytes, 2*time.Second)
				stats, seconds := scheduler.GetStats().Reads, time.Since(start).Seconds()
				require.InEpsilon(t, test.expectedReadsPerSecond, float64(stats.Count)/seconds, 0.03)
				require.InEpsilon(t, test.expectedInFlightCount, stats.Duration.Seconds()/seconds, 0.03)
				require.Equal(t, stats.Count*BlockBytes, stats.Bytes)
			})
		})
	}
}

func TestBulkReadsFillTheDiskButNotItsQueue(t *testing.T) {
	for name, test := range map[string]struct {
		caps              Caps
		readBytes         int
		minBytesPerSecond float64
	}{
		"large rows on a slow disk":       {Caps{MiBPerSecond: 16, ReadLatency: time.Millisecond / 2}, 128 << 10, 0.75 * (16 << 20)},
		"small reads on few operations":   {Caps{IOPS: 3000, ReadLatency: time.Millisecond}, BlockBytes, 0.85 * 3000 * BlockBytes},
		"small reads with a long latency": {Caps{ReadLatency: time.Millisecond}, BlockBytes, 0.9 * 32_000 * BlockBytes},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				scheduler, start := NewScheduler(test.caps), time.Now()
				var longestSync time.Duration
				var syncs sync.WaitGroup
				syncs.Go(func() {
					time.Sleep(200 * time.Millisecond) // The volume's saved tokens make it look faster at first.
					for range 50 {
						time.Sleep(10 * time.Millisecond)
						syncStart := time.Now()
						_ = scheduler.RunLogSync(BlockBytes, func() error { return nil })
						longestSync = max(longestSync, time.Since(syncStart))
					}
				})
				runReaders(t, openStoredFile(t, scheduler, BulkReads), 32, test.readBytes, time.Second)
				syncs.Wait()
				require.Greater(t, float64(scheduler.GetStats().Reads.Bytes)/time.Since(start).Seconds(), test.minBytesPerSecond)
				require.Less(t, longestSync, 5*time.Millisecond)
			})
		})
	}
}

func TestSmallReadsThatSaturateTheDiskLeaveBulkReadsAShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 2 * time.Second
		scheduler := NewScheduler(Caps{IOPS: 3000, ReadLatency: time.Millisecond})
		var smallReads sync.WaitGroup
		smallReads.Go(func() { runReaders(t, openStoredFile(t, scheduler), 30, BlockBytes, duration) })
		runReaders(t, openStoredFile(t, scheduler), 1, maxReadAheadBytes, duration)
		smallReads.Wait()
		stats := scheduler.GetStats().Reads
		require.Greater(t, float64(stats.Bytes-stats.Count*BlockBytes)/duration.Seconds(), 20e6)
	})
}

func TestLargeRowDoesNotWaitForTheQueueOfAScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(Caps{IOPS: 3000, ReadLatency: time.Millisecond})
		var scan sync.WaitGroup
		scan.Go(func() { runReaders(t, openStoredFile(t, scheduler, BulkReads), 128, BlockBytes, time.Second) })
		time.Sleep(time.Second / 2)
		file, start := openStoredFile(t, scheduler), time.Now()
		_, err := file.ReadAt(make([]byte, 100<<10), 0)
		require.NoError(t, err)
		require.Less(t, time.Since(start), 10*time.Millisecond)
		scan.Wait()
	})
}

func TestPrefetchedBytesNeedNoFurtherRead(t *testing.T) {
	t.Parallel()
	const prefetchedBytes = 8 * BlockBytes
	scheduler := NewScheduler(Caps{})
	file, other := openStoredFile(t, scheduler), make([]byte, BlockBytes)
	start := len(storedContent) - prefetchedBytes
	require.NoError(t, file.Prefetch(int64(start), prefetchedBytes))
	for offset := start; offset < len(storedContent); offset += BlockBytes {
		_, err := file.ReadAt(other, int64(offset))
		require.NoError(t, err)
		require.Equal(t, storedContent[offset:offset+BlockBytes], other)
	}
	require.EqualValues(t, 1, scheduler.GetStats().Reads.Count)

	_, err := file.ReadAt(other, int64(start-1))
	require.NoError(t, err)
	require.Equal(t, storedContent[start-1:][:BlockBytes], other)
	count, err := file.ReadAt(other, int64(len(storedContent)-1))
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, 1, count)
}

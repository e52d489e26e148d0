package diskio

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLargeWriteDelaysTheSyncBehindIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle, start := newThrottle(Caps{MiBPerSecond: 100}), time.Now()
		go throttle.waitForTransfer(100<<20, 0)
		synctest.Wait()
		throttle.waitForTransfer(1, flushOperations)
		require.InDelta(t, 0.98, time.Since(start).Seconds(), 0.001)
	})
}

func TestFileIsChargedWhenItIsSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, err := NewScheduler(Caps{IOPS: 1000}).WrapFileSystem(vfs.NewMem(), nil, nil).Create("file", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		start := time.Now()
		for range 1000 / (1 + journalOperations) {
			writeStart := time.Now()
			_, err := file.Write([]byte{1})
			require.NoError(t, err)
			require.Zero(t, time.Since(writeStart))
			require.NoError(t, file.SyncData())
		}
		require.InDelta(t, 0.98, time.Since(start).Seconds(), 0.001)
	})
}

func TestTimeSliceStopsOnlyTheDirectionWhoseQuotaIsUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle, start := newThrottle(Caps{IOPS: 1000, TimeSlice: 100 * time.Millisecond}), time.Now()
		for range 99 {
			throttle.waitForTransfer(1, 0)
			throttle.waitForRead(1, time.Now())
		}
		require.Zero(t, time.Since(start))
		throttle.waitForTransfer(1, flushOperations)
		require.Equal(t, 100*time.Millisecond, time.Since(start))
	})
}

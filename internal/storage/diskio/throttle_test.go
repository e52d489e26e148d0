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
		throttle, start := NewThrottle(Caps{MiBPerSecond: 100}), time.Now()
		go throttle.WaitForTransfer(100<<20, 0)
		synctest.Wait()
		throttle.WaitForTransfer(1, FlushOperations)
		require.InDelta(t, 0.98, time.Since(start).Seconds(), 0.001)
	})
}

func TestFileIsChargedWhenItIsSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, err := NewThrottle(Caps{IOPS: 1000}).WrapFileSystem(vfs.NewMem()).Create("file", vfs.WriteCategoryUnspecified)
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

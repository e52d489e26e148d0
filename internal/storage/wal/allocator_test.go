package wal

import (
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/storage/diskio"
)

func TestLogThatSaturatesTheDiskIsNotWrittenTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount, entryBytes = 64, 512 << 10
		options := makeOptions(t)
		options.MaxBytes, options.Scheduler = 128<<20, diskio.NewScheduler(diskio.Caps{MiBPerSecond: 16})
		log := openTestLog(t, options, writeDurably)
		for index := range uint64(entryCount) {
			log.appendDurably(index+1, entryBytes)
		}
		require.NoError(t, log.shared.Close())
		require.Less(t, float64(options.Scheduler.GetStats().GetTotalBytes()), 1.3*entryCount*entryBytes)
		require.Greater(t, len(listFiles(t, options.Directory, segmentSuffix)), 4)

		log = openTestLog(t, options, writeDurably)
		_, entries := log.Recover(0)
		require.Len(t, entries, entryCount)
		require.NoError(t, log.shared.Close())
	})
}

func TestDeletedSpareSegmentsLoseNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryBytes = 32 << 10
		options := makeOptions(t)
		log := openTestLog(t, options, writeDurably)
		lastIndex := uint64(0)
		for len(listFiles(t, options.Directory, freeSuffix)) == 0 {
			lastIndex++
			require.Less(t, lastIndex, uint64(1000))
			log.appendDurably(lastIndex, entryBytes)
			if lastIndex%50 == 0 {
				log.Truncate(0, lastIndex)
			}
			synctest.Wait()
		}
		for _, path := range listFiles(t, options.Directory, freeSuffix) {
			require.NoError(t, os.Remove(path))
		}
		for range 50 {
			lastIndex++
			log.appendDurably(lastIndex, entryBytes)
		}
		require.NoError(t, log.shared.Close())

		log = openTestLog(t, options, writeDurably)
		_, entries := log.Recover(0)
		require.Equal(t, lastIndex, entries[len(entries)-1].Index)
		require.Zero(t, log.GetLoss(0))
		require.NoError(t, log.shared.Close())
	})
}

func TestObsoleteSegmentWithoutReadableMetadataIsDeleted(t *testing.T) {
	released := &allocator{directory: t.TempDir(), device: &device{}, segmentLimit: minSegmentBytes}
	path := formatPath(released.directory, 0, segmentSuffix)
	require.NoError(t, os.Symlink(path, path)) // Stat fails with ELOOP.
	released.oldestSequence.Store(2)           // Segment 1 is missing.
	require.NoError(t, released.releaseSegments())
	require.Empty(t, listFiles(t, released.directory, segmentSuffix))
}

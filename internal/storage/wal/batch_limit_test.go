package wal

import (
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestBacklogIsDividedOnlyIfItsBytesDelayTheDisk(t *testing.T) {
	const entryBytes, timedEntryCount, backlogEntryCount = 100_000, 20, 20
	var erraticWriteCount atomic.Int64
	for name, test := range map[string]struct {
		computeDelay                 func(byteCount int) time.Duration
		minBatchCount, maxBatchCount int // The first Sync and a periodic summary may each have a batch of their own.
	}{
		"10 MB/s":   {func(byteCount int) time.Duration { return time.Duration(byteCount) * 100 }, 7, 9},
		"500 MB/s":  {func(byteCount int) time.Duration { return time.Duration(byteCount) * 2 }, 1, 3},
		"with gaps": {func(int) time.Duration { return time.Duration(erraticWriteCount.Add(1)%5) * 15 * time.Millisecond }, 1, 3},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				options := makeOptions(t)
				options.MaxBytes = 64 << 20
				log := openTestLog(t, options, func(file *os.File, blocks []byte, offset int64) error {
					time.Sleep(test.computeDelay(len(blocks)))
					return writeDurably(file, blocks, offset)
				})
				for index := range uint64(timedEntryCount) {
					log.appendDurably(index+1, entryBytes)
				}
				var expected []raftpb.Entry
				completedCount, startCount := 0, log.shared.GetStats().SyncCount
				for index := uint64(timedEntryCount + 1); len(expected) < backlogEntryCount; index++ {
					expected = append(expected, raftpb.Entry{Index: index, Data: makeEntryData(index, entryBytes)})
					log.Append(0, nil, expected[len(expected)-1:])
					submittedBytes := int64(index) * entryBytes
					log.Sync(func() {
						require.GreaterOrEqual(t, log.GetSyncedBytes(), submittedBytes)
						completedCount++
					})
				}
				log.loop.RunUntil(func() bool { return completedCount == backlogEntryCount })
				batchCount := int(log.shared.GetStats().SyncCount - startCount)
				require.GreaterOrEqual(t, batchCount, test.minBatchCount)
				require.LessOrEqual(t, batchCount, test.maxBatchCount)
				require.NoError(t, log.shared.Close())

				log = openTestLog(t, options, writeDurably)
				_, entries := log.Recover(0)
				require.Equal(t, expected, entries[timedEntryCount:])
				require.NoError(t, log.shared.Close())
			})
		})
	}
}

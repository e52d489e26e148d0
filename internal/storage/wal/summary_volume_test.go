package wal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestSummariesOfManyShardsDoNotFillASmallLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount, stateBytes, entryCount, entryBytes = 4096, 120, 250, 1 << 10
		options := makeOptions(t)
		options.MaxBytes = 16 << 20
		log := openTestLog(t, options, writeDurably)
		for shard := range model.ShardID(shardCount) {
			log.Append(shard, make([]byte, stateBytes), nil)
		}
		for index := range uint64(entryCount) { // 25 s, the mean interval between checkpoints
			log.appendDurably(index+1, entryBytes)
			time.Sleep(100 * time.Millisecond)
		}
		reclaimIndex := log.GetReclaimIndex(0)
		require.NoError(t, log.shared.Close())
		require.Zero(t, reclaimIndex)

		log = openTestLog(t, options, writeDurably)
		_, entries := log.Recover(0)
		require.Len(t, entries, entryCount)
		require.NoError(t, log.shared.Close())
	})
}

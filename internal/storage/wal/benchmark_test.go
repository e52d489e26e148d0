package wal

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

func BenchmarkNodeTraffic(b *testing.B) {
	options := makeOptions(b)
	options.MaxBytes = 1 << 30
	log := openTestLog(b, options, writeDurably).shared
	storagetest.RunLogTraffic(b, log.NewHandle)
	require.NoError(b, log.Close())
}

func BenchmarkIdleSync(b *testing.B) {
	log := openTestLog(b, makeOptions(b), writeDurably)
	for index := uint64(1); b.Loop(); index++ {
		log.appendDurably(index, 120)
	}
	require.NoError(b, log.shared.Close())
}

// BenchmarkRecovery opens the log of a node at peak: 30 s of entries, half of them truncated.
func BenchmarkRecovery(b *testing.B) {
	const shardCount, entryCount = model.ShardID(240), 15_000
	options := makeOptions(b)
	options.MaxBytes = 1 << 30
	log := openTestLog(b, options, writeDurably)
	for entry := (raftpb.Entry{Index: 1, Data: make([]byte, 120)}); entry.Index <= entryCount; entry.Index++ {
		for shard := range shardCount {
			log.Append(shard, nil, []raftpb.Entry{entry})
			if entry.Index == uint64(shard*entryCount/shardCount) {
				log.Truncate(shard, entry.Index)
				log.loop.AwaitCallback(log.Sync)
			}
		}
	}
	require.NoError(b, log.shared.Close())
	b.SetBytes(int64(log.shared.GetStats().WrittenBytes))
	for b.Loop() {
		require.NoError(b, openTestLog(b, options, writeDurably).shared.Close())
	}
}

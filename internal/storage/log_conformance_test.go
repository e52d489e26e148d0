package storage_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

func TestLogRecoversSyncedOperationsWithAnyLoopCount(t *testing.T) {
	runOnAllDisks(t, func(t *testing.T, disk testDisk, loop *storagetest.Loop) {
		random := rand.New(rand.NewPCG(1, 1))
		var expected [7]storagetest.LogModel
		for restart := range 12 {
			logs := make([]storage.Log, 1+random.IntN(4))
			for index := range logs {
				logs[index] = disk.openLog()
			}
			for shard := range expected {
				state, entries := logs[shard%len(logs)].Recover(model.ShardID(shard))
				require.True(t, expected[shard].MatchesRecovery(state, entries), "restart %d, shard %d", restart, shard)
			}
			for range random.IntN(800) {
				shard := random.IntN(len(expected))
				expected[shard].ApplyRandomOperation(random, logs[shard%len(logs)], model.ShardID(shard))
				if random.IntN(8) == 0 {
					loop.AwaitCallback(logs[shard%len(logs)].Sync)
				}
			}
			for _, log := range logs {
				loop.AwaitCallback(log.Sync)
			}
			disk.restartNode()
		}
	})
}

func TestLogRunsSyncCallbacksInOrder(t *testing.T) {
	runOnAllDisks(t, func(t *testing.T, disk testDisk, loop *storagetest.Loop) {
		const syncCount = 500
		log := disk.openLog()
		startedCount, completedCount := 0, 0
		var startSync func()
		startSync = func() {
			number := startedCount
			startedCount++
			if number%3 == 0 {
				log.Append(0, nil, []raftpb.Entry{{Index: uint64(number/3 + 1)}})
			}
			log.Sync(func() {
				require.Equal(t, number, completedCount)
				completedCount++
				for range min(2, syncCount-startedCount) {
					startSync()
				}
			})
		}
		startSync()
		require.Zero(t, completedCount)
		loop.RunUntil(func() bool { return completedCount == syncCount })
	})
}

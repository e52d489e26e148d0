package deadlock_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/deadlock/deadlocktest"
)

func TestVictimsWithoutAFenceDelayNoOtherCycle(t *testing.T) {
	const victimCount, heldShardCount, stoppedShard = 1500, 32, 399
	cluster := newCluster(1, keepDefaults)
	survivor, victims := cluster.Begin(1), make([]*deadlocktest.Txn, victimCount)
	cluster.LockShared(survivor, 0, "shared")
	for index := range victims {
		victims[index] = cluster.Begin(0)
		cluster.LockShared(victims[index], 0, "shared")
	}
	for offset := range deadlock.ShardID(heldShardCount) {
		cluster.RunFor(4 * deadlocktest.HopDelay)
		for index, victim := range victims {
			cluster.Lock(victim, stoppedShard-offset, fmt.Sprint(index))
		}
	}
	cluster.RunFor(4 * deadlocktest.HopDelay)
	cluster.ExtraDelays[stoppedShard] = time.Hour
	for _, txn := range append(victims, survivor) {
		cluster.Lock(txn, 0, "shared")
	}
	cluster.RunFor(3 * time.Second)

	winner, loser := cluster.Begin(1), cluster.Begin(0)
	cluster.LockShared(winner, 0, "other")
	cluster.LockShared(loser, 0, "other")
	cluster.RunFor(4 * deadlocktest.HopDelay)
	cluster.Lock(winner, 0, "other")
	cluster.Lock(loser, 0, "other")
	cluster.RunFor(300 * time.Millisecond)
	require.True(t, victims[victimCount-1].IsWaiting)
	require.False(t, winner.IsWaiting)
}

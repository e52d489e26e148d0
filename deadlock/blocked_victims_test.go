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
	cluster.RunFor(100 * time.Millisecond)
	// A few upgraders bypass the first attempts of those victims, and many take turns with the later ones.
	for _, upgraderCount := range []int{2, 100} {
		key, upgraders := fmt.Sprint("row of ", upgraderCount), make([]*deadlocktest.Txn, upgraderCount)
		for index := range upgraders {
			upgraders[index] = cluster.Begin(0)
			cluster.LockShared(upgraders[index], 0, key)
		}
		cluster.RunFor(4 * deadlocktest.HopDelay)
		for _, upgrader := range upgraders {
			cluster.Lock(upgrader, 0, key)
		}
		cluster.RunFor(time.Duration(upgraderCount) * 3 * time.Millisecond)
		require.False(t, upgraders[0].IsWaiting, key)
		cluster.RunFor(3 * time.Second)
	}
	require.True(t, victims[victimCount-1].IsWaiting)
}

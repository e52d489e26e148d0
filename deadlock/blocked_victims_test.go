package deadlock_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/deadlock/deadlocktest"
)

// queueSlowVictims gives shard 0 a backlog of upgraders, each of which needs a fence from a shard with hopDelay. It returns the last.
func queueSlowVictims(cluster *deadlocktest.Cluster, hopDelay time.Duration) *deadlocktest.Txn {
	const victimCount, heldShardCount, slowShard = 1500, 32, 399
	survivor, victims := cluster.Begin(1), make([]*deadlocktest.Txn, victimCount)
	cluster.LockShared(survivor, 0, "shared")
	for index := range victims {
		victims[index] = cluster.Begin(0)
		cluster.LockShared(victims[index], 0, "shared")
	}
	for offset := range deadlock.ShardID(heldShardCount) {
		cluster.RunFor(4 * deadlocktest.HopDelay)
		for index, victim := range victims {
			cluster.Lock(victim, slowShard-offset, fmt.Sprint(index))
		}
	}
	cluster.RunFor(4 * deadlocktest.HopDelay)
	cluster.ExtraDelays[slowShard] = hopDelay
	for _, txn := range append(victims, survivor) {
		cluster.Lock(txn, 0, "shared")
	}
	return victims[victimCount-1]
}

func TestVictimsWithoutAFenceDelayNoOtherCycle(t *testing.T) {
	cluster := newCluster(1, keepDefaults)
	lastVictim := queueSlowVictims(cluster, time.Hour)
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
	require.True(t, lastVictim.IsWaiting)
}

// The second half of the graph's waits misses its first sweep, as the late calls of a saturated cluster do.
func TestLateWaitsOfADenseGraphArePlannedDuringTheBacklogOfOthers(t *testing.T) {
	cluster := newCluster(1, keepDefaults)
	members, txns := denseGroup.Build(rand.New(rand.NewPCG(1, 0))), make([]*deadlocktest.Txn, denseGroup.Size)
	for index, member := range members {
		txns[index] = cluster.Begin(0)
		for _, row := range member.SharedRows {
			cluster.LockShared(txns[index], 0, fmt.Sprint("dense", row))
			cluster.RunFor(4 * deadlocktest.HopDelay)
		}
	}
	lastVictim := queueSlowVictims(cluster, 150*time.Millisecond)
	for index, member := range members {
		if index%(len(members)/2) == 0 {
			cluster.RunFor(300 * time.Millisecond)
		}
		cluster.Lock(txns[index], 0, fmt.Sprint("dense", member.RequestedRow))
	}
	plannedCount := 0
	cluster.IsLost = func(message deadlock.Message) bool {
		if strings.HasPrefix(message.String(), "*deadlock.suspectedCycle&") {
			plannedCount++
		}
		return false
	}
	cluster.RunFor(200 * time.Millisecond)
	require.True(t, lastVictim.IsWaiting)
	require.Greater(t, plannedCount, len(members)/4)
	cluster.RunFor(time.Second)
	requireNoCycle(t, members, txns)
	require.NoError(t, cluster.Err())
}

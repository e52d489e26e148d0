package deadlock_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/deadlock/deadlocktest"
	"github.com/edgechase/edgechase/examples/lockmanager"
)

type testShard struct{ *lockmanager.Manager }

func (testShard) Restart(deadlocktest.Environment) deadlocktest.Shard {
	panic("these tests restart no shard")
}

func newCluster(seed uint64, configure func(*deadlock.Options)) *deadlocktest.Cluster {
	return deadlocktest.NewCluster(func(environment deadlocktest.Environment, options deadlock.Options) deadlocktest.Shard {
		configure(&options)
		return testShard{lockmanager.New(environment, options, new(lockmanager.Disk))}
	}, 400, seed)
}

func keepDefaults(*deadlock.Options) {}

func TestPeriodicRepairSurvivesSilentLoss(t *testing.T) {
	for seed := range uint64(50) {
		cluster := newCluster(seed, func(options *deadlock.Options) { options.RepairInterval = 500 * time.Millisecond })
		random := rand.New(rand.NewPCG(seed, 0))
		cluster.IsLost = func(deadlock.Message) bool { return random.IntN(20) == 0 }
		txns := cluster.BeginHolders(6, 3)
		cluster.CloseRing(txns)
		cluster.RunFor(10 * time.Second)
		cluster.RequireVictims(t, txns[3])
	}
}

func TestLaunchDelaySavesProbesOfShortWaits(t *testing.T) {
	cluster := newCluster(1, func(options *deadlock.Options) { options.LaunchDelay = 10 * time.Millisecond })
	txns := cluster.BeginHolders(3, 0)
	cluster.LockRow(txns[1], 2)
	cluster.RunFor(time.Millisecond)
	cluster.End(txns[2])
	cluster.RunFor(time.Second)
	require.Zero(t, cluster.MessageCount)
	cluster.CloseRing(txns[:2])
	cluster.RunFor(time.Second)
	cluster.RequireVictims(t, txns[0])
}

func TestQueuedNonMemberIsNotTheVictim(t *testing.T) {
	cluster := newCluster(1, keepDefaults)
	txns := cluster.BeginHolders(3, 2)
	cluster.LockRow(txns[2], 0)
	cluster.CloseRing(txns[:2])
	cluster.RunFor(time.Second)
	cluster.RequireVictims(t, txns[1])
}

func TestProbeFromOutsideACycleStops(t *testing.T) {
	for seed := range uint64(20) {
		cluster := newCluster(seed, keepDefaults)
		txns := cluster.BeginHolders(5, 1)
		cluster.LockRow(txns[4], 3)
		cluster.LockRow(txns[3], 0)
		cluster.CloseRing(txns[:3])
		cluster.RunFor(time.Second)
		cluster.RequireVictims(t, txns[1])
		require.Less(t, cluster.MessageCount, 100)
	}
}

var chainOrders = []string{"tail", "head", "random", "at-once", "head-at-once", "pairs"}

// measureChain returns the mean number of messages per wait for a chain in which member i waits for member i-1.
func measureChain(policy deadlock.RankPolicy, order string, depth int) float64 {
	const seedCount = 8
	messageCount := 0
	for seed := range uint64(seedCount) {
		cluster := newCluster(seed, func(options *deadlock.Options) { options.Ranks = policy })
		txns := cluster.BeginHolders(depth+1, 0)
		rows, interval := rand.New(rand.NewPCG(seed, 0)).Perm(depth), 2*time.Millisecond
		switch order {
		case "tail":
			slices.Sort(rows)
		case "head":
			slices.SortFunc(rows, func(left, right int) int { return right - left })
		case "pairs": // Pairs form from the tail, and are then linked from the head.
			slices.SortFunc(rows, func(left, right int) int { return left*(left%2*2-1) - right*(right%2*2-1) })
		case "at-once":
			interval = 100 * time.Nanosecond
		case "head-at-once":
			interval = 100 * time.Nanosecond
			slices.SortFunc(rows, func(left, right int) int { return right - left })
		}
		for _, row := range rows {
			cluster.LockRow(txns[row+1], row)
			cluster.RunFor(interval)
		}
		cluster.RunFor(time.Minute)
		messageCount += cluster.MessageCount
	}
	return float64(messageCount) / float64(depth*seedCount)
}

func TestChainCostIsLogarithmicInAnyOrder(t *testing.T) {
	for _, policy := range []deadlock.RankPolicy{deadlock.RankAdaptively, deadlock.RankRandomly} {
		for _, order := range chainOrders {
			t.Run(fmt.Sprint(policy, "/", order), func(t *testing.T) {
				shallow, medium, deep := measureChain(policy, order, 100), measureChain(policy, order, 300), measureChain(policy, order, 1000)
				t.Logf("messages per wait at depths 100, 300 and 1000: %.1f %.1f %.1f", shallow, medium, deep)
				require.LessOrEqual(t, medium, 16.0)
				require.LessOrEqual(t, deep, 2*shallow)
			})
		}
	}
}

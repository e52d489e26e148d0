package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

var balancingLoad = flag.String("balancing-load", "", "further flags of `simulate load` for the tests of the balancer")

// startBalancedCluster has five nodes whose CPUs limit them to about 2,000 transactions a second.
func startBalancedCluster(t *testing.T, arguments string) *loadTraffic {
	t.Parallel()
	load := parseLoadCase(t, "--limit cpu --row-bytes 100 --nodes 5 --loops 1 --shards 50 --cycle-rate 10 --bystander-rate 0 "+arguments+" "+*balancingLoad)
	traffic := load.newWorld(Options{}).startLoadTraffic(&load)
	traffic.flood.hasShardAffinity = true
	t.Cleanup(func() { require.Empty(t, traffic.violations) })
	return traffic
}

func (t *loadTraffic) saturate() {
	for range 200 {
		t.startFloodClient()
	}
	t.runFor(time.Second)
}

func (t *loadTraffic) measureCommitRate(duration time.Duration) float64 {
	start := t.readUsage()
	t.runFor(duration)
	return t.measureThroughput(start).CommitRate
}

func (w *world) listLeaderCounts() (counts []int) {
	for _, n := range w.nodes {
		count := 0
		for _, l := range n.loops {
			count += len(l.engine.GetServingShards())
		}
		counts = append(counts, count)
	}
	return counts
}

func (w *world) hasEvenLeaders() bool {
	counts := w.listLeaderCounts()
	return slices.Max(counts)-slices.Min(counts) <= 1
}

func TestEvenLoadMovesNoLeader(t *testing.T) {
	for _, arguments := range []string{"", "--nodes 3 --loops 2 --shards 24 --pause-ms 5", "--nodes 10 --shards 10"} {
		t.Run(arguments, func(t *testing.T) {
			traffic := startBalancedCluster(t, arguments)
			traffic.saturate()
			traffic.runFor(10 * time.Second)
			require.Zero(t, traffic.sumReplicationStats().HandoversStarted)
		})
	}
}

// The summed capacity is 90% of the even one.
func TestNodeOfHalfSpeedGetsFewerLeaders(t *testing.T) {
	traffic := startBalancedCluster(t, "")
	traffic.saturate()
	evenRate, slow := traffic.measureCommitRate(3*time.Second), traffic.nodes[0]
	slow.extraCPUPercent = 100
	traffic.runFor(4 * time.Second)
	moveCount := traffic.countBalancingMoves()
	share := traffic.measureCommitRate(4*time.Second) / evenRate
	t.Logf("%.0f%% of %.0f/s with leaders %v, after %d moves", 100*share, evenRate, traffic.listLeaderCounts(), traffic.countBalancingMoves())
	require.Greater(t, share, 0.8)
	require.LessOrEqual(t, traffic.countBalancingMoves(), moveCount+2, "the leaders have not settled")

	slow.extraCPUPercent = 0
	traffic.runFor(8 * time.Second)
	share = traffic.measureCommitRate(3*time.Second) / evenRate
	t.Logf("%.0f%% with leaders %v", 100*share, traffic.listLeaderCounts())
	require.Greater(t, share, 0.9)
}

// measureShareBesideAMovingSlowness halves the speed of another node every 10 s, and returns the share of the earlier commit rate that remains.
func measureShareBesideAMovingSlowness(t *testing.T, arguments string) (share float64) {
	traffic := startBalancedCluster(t, arguments)
	traffic.saturate()
	evenRate, start := traffic.measureCommitRate(8*time.Second), traffic.readUsage()
	for _, slow := range traffic.nodes[:3] {
		slow.extraCPUPercent = 100
		traffic.runFor(10 * time.Second)
		slow.extraCPUPercent = 0
	}
	share = traffic.measureThroughput(start).CommitRate / evenRate
	t.Logf("%.0f%% of %.0f/s, with %d moves", 100*share, evenRate, traffic.countBalancingMoves())
	return share
}

// Each change costs over a second at half the rate. Seeds give 79.6-82.6%, and real processes, with more shards to move, give more.
func TestLeadersAvoidASlownessThatMoves(t *testing.T) {
	require.Greater(t, measureShareBesideAMovingSlowness(t, ""), 0.8)
}

func TestLeadersAvoidASlownessThatMovesWithAnotherSeed(t *testing.T) {
	share := measureShareBesideAMovingSlowness(t, "--seed 4")
	require.Greater(t, share, 0.78)
	knownissue.ExpectIntermittentFailure(t, "Every 10 s, another node has half its speed", func(t require.TestingT) { require.Greater(t, share, 0.8) })
}

func TestHotShardStaysAndItsNeighborsLeave(t *testing.T) {
	traffic := startBalancedCluster(t, "")
	const rate = 300
	traffic.startArrivals(rate, traffic.startFloodTransaction)
	traffic.runFor(3 * time.Second)
	for hotShard := range 2 {
		leader, startTime := traffic.locks.tables[hotShard].leader, traffic.now
		stop := traffic.startArrivals(rate, func() {
			makeAccess := func(parity int) rowAccess {
				return rowAccess{key: makeLoadedRowKey(hotShard, 2*traffic.random.IntN(10_000)+parity), writeBytes: smallRowBytes}
			}
			traffic.flood.newTransaction(makeAccess(0), makeAccess(1)).sendNextCall()
		})
		isAlone := func() bool { return len(leader.engine.GetServingShards()) == 1 }
		require.True(t, traffic.pollUntil(10*time.Second, isAlone), "leaders: %v", traffic.listLeaderCounts())
		t.Logf("shard %d is alone after %v", hotShard, traffic.now-startTime)
		traffic.runFor(4 * time.Second)
		require.Equal(t, fmt.Sprint([]int{hotShard}), fmt.Sprint(leader.engine.GetServingShards()))
		stop()
	}
	require.True(t, traffic.pollUntil(15*time.Second, traffic.hasEvenLeaders), "leaders: %v", traffic.listLeaderCounts())
}

// Each node leads at most one shard. Without spare nodes, the rate must allow one to lead two.
func TestStarvedLeaderHandsOverWithItsLocks(t *testing.T) {
	for nodeCount, rate := range map[int]int{24: 3000, 10: 2000} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			t.Parallel()
			r := startSlowNodeRun(t, fmt.Sprintf("--nodes %d --shards 10 --rate %d --packet-us 125", nodeCount, rate))
			r.runFor(2 * time.Second)
			require.Zero(t, r.countBalancingMoves())
			starved, startTime := r.listLeaders()[0], r.now
			r.sampleTunnelsPeriodically()
			starved.setStealTime(65)
			require.True(t, r.pollUntil(time.Second, func() bool { return !slices.Contains(r.listLeaders(), starved) }))
			t.Logf("handed over after %v", r.now-startTime)
			r.runFor(5 * time.Second)
			t.Logf("%d moves, leaders %v", r.countBalancingMoves(), r.listLeaderCounts())
			require.NotContains(t, r.listLeaders(), starved)
			require.Zero(t, r.meter.failureCount)
			require.Empty(t, r.violations)
		})
	}
}

// A move would end the period in which the transactions of the failed leader can reclaim their locks.
func TestLoadedLeaderWaitsForTheEndOfItsReclaimPeriod(t *testing.T) {
	traffic := startBalancedCluster(t, "--nodes 3 --shards 1 --cycle-rate 0 --target-rate 10000")
	traffic.faults.pauseNode(traffic.nodes[0])
	traffic.runFor(time.Second)
	traffic.nodes[0].setPaused(false)
	traffic.startArrivals(200, traffic.startFloodTransaction)
	successor := traffic.locks.tables[0].leader.node
	successor.otherThreadLoad, successor.stolenPercent = 1.2, 65
	traffic.runFor(4 * time.Second)
	require.Zero(t, traffic.sumReplicationStats().HandoversStarted)
	traffic.runFor(2 * time.Second)
	require.EqualValues(t, 1, traffic.sumReplicationStats().HandoversStarted)
	require.NotSame(t, successor, traffic.locks.tables[0].leader.node)
}

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// startStarvedShard returns the voters of shard 0, its leader first. They all have so much steal time that the leader has no better target.
func startStarvedShard(t *testing.T, stolenPercent int) (*slowNodeRun, []*node) {
	r := startSlowNodeRun(t, "--nodes 18 --shards 8 --rate 800 --packet-us 125")
	var voters []*node
	for _, id := range r.cluster.GetInitialReplicas(0) {
		voters = append(voters, r.getNode(id))
		r.getNode(id).setStealTime(stolenPercent)
	}
	r.runFor(time.Second)
	require.Same(t, voters[0], r.locks.tables[0].leader.node)
	return r, voters
}

func isServedByAny(nodes []*node, shard model.ShardID) bool {
	return slices.ContainsFunc(nodes, func(n *node) bool { return slices.Contains(n.loops[0].engine.GetServingShards(), shard) })
}

func TestStallOfAStarvedMachineEndsNoTerm(t *testing.T) {
	t.Parallel()
	const stallTime = 1200 * time.Millisecond
	for name, test := range map[string]struct {
		stolenPercent  int
		stalledIndexes []int
		keepsTerm      bool
	}{
		"leader":                    {40, []int{0}, true},
		"both followers":            {40, []int{1, 2}, true},
		"leader without steal time": {0, []int{0}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, voters := startStarvedShard(t, test.stolenPercent)
			term := r.locks.tables[0].term
			for _, index := range test.stalledIndexes {
				voters[index].stallMachine(stallTime)
			}
			r.runFor(stallTime + config.MaxBreakTime)
			require.Equal(t, test.keepsTerm, r.locks.tables[0].term == term)
			if test.keepsTerm {
				require.Zero(t, r.meter.failureCount)
				require.Empty(t, r.violations)
			}
		})
	}
}

// The load is too light for a queue, so the balancer moves nothing.
func TestStarvedLeaderMovesToASpareFollowerWithLessStealTime(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		stolenPercents      []int
		expectedLeaderIndex int
	}{
		"one follower has less":    {[]int{50, 35, 25}, 2},
		"no follower has less":     {[]int{50, 35, 35}, 0},
		"under the leader's limit": {[]int{35, 0, 0}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startSlowNodeRun(t, "--nodes 24 --shards 8 --rate 400 --packet-us 125")
			voters, epoch := r.cluster.GetInitialReplicas(0), r.locks.tables[0].epoch
			for index, id := range voters {
				r.getNode(id).setStealTime(test.stolenPercents[index])
			}
			for range 3 {
				r.runFor(time.Second)
				require.Equal(t, voters[test.expectedLeaderIndex], r.locks.tables[0].leader.id)
			}
			require.Equal(t, epoch, r.locks.tables[0].epoch)
			require.Zero(t, r.meter.failureCount)
			require.Empty(t, r.violations)
		})
	}
}

func TestStarvedLeaderIsReplacedInTimeAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	r, voters := startStarvedShard(t, 40)
	heal := r.faults.trackFault("crash", voters[:1], voters[0].startProcess)
	voters[0].crashProcess()
	require.True(t, r.pollUntil(config.MaxBreakTime-200*time.Millisecond, func() bool { return isServedByAny(voters[1:], 0) }))
	heal()
	r.runFor(2 * config.MaxBreakTime)
	require.Empty(t, r.violations)
}

func TestScaleCaseKeepsAllPromisesOnStarvedMachines(t *testing.T) {
	t.Parallel()
	scale := NewScaleCase()
	scale.NodeCount, scale.ShardCount, scale.Rate, scale.PacketMicroseconds, scale.FaultyNodeCount = 24, 10, 1000, 300, 1
	scale.Faults, scale.MaxStealPercent, scale.MaxStallMilliseconds = "power-loss,partition", maxMeasuredStealPercent, 400
	result := RunScale(scale, Options{}, nil)
	require.Positive(t, result.Report.DeadlockAborts)
	require.NoError(t, result.Err())
}

package sim

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/waitgraph"
)

func TestGraphSearchFindsNoViolation(t *testing.T) {
	summary := SearchGraphs(t.Context(), GraphSearch{
		Seed: 1, RunCount: 3 * generationSize, WorkerCount: min(runtime.GOMAXPROCS(0), 4), OnFailure: func(err error) { t.Error(err) },
	})
	worst := slices.MaxFunc(slices.Collect(maps.Values(summary.Worst)),
		func(left, right GraphResult) int { return cmp.Compare(left.Cost.Victims, right.Cost.Victims) })
	require.Positive(t, worst.Cost.Victims)
	parsed, err := ParseGraphCase(worst.Case.String())
	require.NoError(t, err)
	require.Equal(t, worst, RunGraph(parsed, Options{}), "the replay differs")
}

func TestDenseGraphKeepsTheMessageBound(t *testing.T) {
	t.Parallel()
	for _, chain := range []waitgraph.Chain{waitgraph.ChainNone, waitgraph.ChainUpstream, waitgraph.ChainDownstream, waitgraph.ChainClosed} {
		result := RunGraph(GraphCase{
			Spec: waitgraph.Spec{Shape: waitgraph.Random, Size: 300, Width: 30, Degree: 5, Chain: chain, ChainLength: 300},
			Seed: 1, ShardCount: 32, WaitOrder: OrderRandom, AgeOrder: OrderRandom, SpreadMicroseconds: 1000,
		}, Options{Verify: true})
		require.NoError(t, result.Err())
		require.Greater(t, result.Cost.Victims, uint64(100))
	}
}

func TestOracleReportsMessagesAboveTheBound(t *testing.T) {
	p := makeLocalNetworkPlan(scriptNodeCount, scriptNodeCount)
	s := &script{t: t, world: newWorld(p, newRandomSource(1), Options{})}
	s.cluster.Detector.RepairInterval = 100 * time.Millisecond // The plan, which would exempt it, has none.
	s.startCluster()
	s.beginHolding(0, exclusive, "{0}a")
	s.beginHolding(0, exclusive, "{1}b").lockAndCommit("{0}a")
	s.runFor(20 * time.Second)
	require.Len(t, s.violations, 1, "cost %+v", s.costs.measureCost())
	require.Equal(t, MessageBound, s.violations[0].Promise)
}

func TestBacklogOfInputsDelaysTheNext(t *testing.T) {
	const backlogLength = 10_000
	runScript(t, func(s *script) {
		startTime, processedCount := s.now, 0
		for range backlogLength {
			s.nodes[0].loops[0].post(func() { processedCount++ })
		}
		s.waitUntil("the backlog", func() bool { return processedCount == backlogLength })
		require.InEpsilon(s.t, backlogLength*defaultInputCost, s.nodes[0].loops[0].busyUntil-startTime, 0.05)
	})
}

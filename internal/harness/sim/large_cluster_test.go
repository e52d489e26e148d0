package sim

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
)

var largeNodeCount = flag.Int("nodes", 40, "size of the large cluster")

// On a sparse backbone, announcements are forwarded and searches ask only neighbors.
func TestLargeClusterWithRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range *scriptSeedCount {
		random := newRandomSource(seed)
		drawn, p := drawPlan(random), makeLocalNetworkPlan(*largeNodeCount, *largeNodeCount*2/5)
		p.duration, p.faultInterval, p.workload = drawn.duration, drawn.faultInterval, drawn.workload
		w := newWorld(p, random, Options{})
		w.runAllPhases()
		checkRandomRun(t, new(Result{Seed: seed, Violations: w.violations}).Err())
	}
}

func TestRandomRunsOnASparseBackbone(t *testing.T) {
	t.Parallel()
	summary := RunSuite(t.Context(), Suite{FirstSeed: firstSparseSeed, RunCount: 60, WorkerCount: 2, OnFailure: func(err error) { checkRandomRun(t, err) }})
	require.Positive(t, summary.DeadlockAborts)
}

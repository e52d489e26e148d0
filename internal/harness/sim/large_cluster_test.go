package sim

import (
	"flag"
	"testing"
)

var largeNodeCount = flag.Int("nodes", 40, "size of the large cluster")

// Random plans have too few nodes for a sparse backbone, in which announcements are forwarded and searches ask only neighbors.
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

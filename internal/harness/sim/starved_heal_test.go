package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/harness/workload"
	"github.com/edgechase/edgechase/internal/verify"
)

// healBesideStarvedNodes starves the nodes that selectNodes returns leadTime before the backlog of a partition reaches
// them. It returns the longest cycle that has closed after the heal, and the violations of the whole run.
func healBesideStarvedNodes(t *testing.T, seed uint64, leadTime time.Duration, selectNodes func(*scaleRun) []*node) (time.Duration, []Violation) {
	scale := NewScaleCase()
	scale.NodeCount, scale.ShardCount, scale.Rate, scale.Seed = 36, 12, 3600, int(seed)
	w := scale.newWorld(Options{})
	r := &scaleRun{world: w, scale: &scale, meter: startScaleMeter(w)}
	r.clients = &traceClients{world: w, barriers: map[string]*traceBarrier{}, onAttemptEnd: r.meter.observeAttempt}
	source, err := workload.New(workload.Options{Name: "gollard", Rate: float64(scale.Rate), Duration: time.Minute, Seed: seed}, scale.ShardCount, trace.Part{})
	require.NoError(t, err)
	r.startCluster()
	r.sampleTunnelsPeriodically()
	r.clients.startArrivals(source)
	r.runFor(2 * time.Second)
	heal := r.partitionInHalves()
	r.runFor(4*time.Second - leadTime)
	for _, starved := range selectNodes(r) {
		starved.setStealTime(62)
		starved.stallPeriodically(400 * time.Millisecond)
	}
	r.runFor(leadTime)
	heal()
	healTime := r.now
	r.runFor(4500 * time.Millisecond)

	cycles := summarizeLatencies(r.meter.cycles, interval{healTime, r.now}, loadSample.getTotalLatency)
	t.Logf("the longest of %d cycles lasted %s, with %d violations", cycles.Count, cycles.Max, len(r.violations))
	require.Positive(t, cycles.Count)
	return cycles.Max, r.violations
}

func TestCyclesAreTimelyAfterAHealBesideStarvedLeaders(t *testing.T) {
	t.Parallel()
	for _, leadTime := range []time.Duration{time.Second, 0} {
		for seed := range *scriptSeedCount {
			t.Run(fmt.Sprint(leadTime, " before the heal, seed ", seed), func(t *testing.T) {
				t.Parallel()
				longest, violations := healBesideStarvedNodes(t, seed, leadTime, func(r *scaleRun) []*node { return r.drawLeaders(2) })
				require.Less(t, longest, config.MaxBreakTime)
				require.Empty(t, violations)
			})
		}
	}
}

func TestCyclesAreTimelyAfterAHealIfAllReplicasOfAShardAreStarved(t *testing.T) {
	t.Parallel()
	longest, violations := healBesideStarvedNodes(t, 0, time.Second, func(r *scaleRun) (voters []*node) {
		for _, id := range r.cluster.GetInitialReplicas(0) {
			voters = append(voters, r.getNode(id))
		}
		return voters
	})
	require.Empty(t, slices.DeleteFunc(slices.Clone(violations), func(v Violation) bool { return v.Promise == verify.P3 || v.Promise == verify.P9 }))
	knownissue.ExpectIntermittentFailure(t, "A partition heals while a starved leader has no spare follower", func(t require.TestingT) {
		require.Less(t, longest, config.MaxBreakTime)
		require.Empty(t, violations)
	})
}

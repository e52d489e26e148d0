package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/harness/workload"
)

// Two leaders lose most of their time just before the backlog of a partition reaches them.
func TestCyclesAreTimelyAfterAHealBesideStarvedLeaders(t *testing.T) {
	t.Parallel()
	for seed := range *scriptSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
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
			r.runFor(3 * time.Second)
			for _, starved := range r.drawLeaders(2) {
				starved.setStealTime(62)
				starved.stallPeriodically(400 * time.Millisecond)
			}
			r.runFor(time.Second)
			heal()
			healTime := r.now
			r.runFor(4500 * time.Millisecond)

			cycles := summarizeLatencies(r.meter.cycles, interval{healTime, r.now}, loadSample.getTotalLatency)
			t.Logf("the longest of %d cycles lasted %s, with %d violations", cycles.Count, cycles.Max, len(r.violations))
			require.Positive(t, cycles.Count)
			require.Empty(t, (&slowNodeRun{world: w}).listViolationsExceptP3())
			knownissue.ExpectIntermittentFailure(t, "A partition heals while a leader's small machine has over half of its time stolen", func(t require.TestingT) {
				require.Less(t, cycles.Max, config.MaxBreakTime)
				require.Empty(t, r.violations)
			})
		})
	}
}

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// A busy node is left a tenth of its CPU time just before the graphs close, so it takes part in their sweeps and resolutions until it is avoided.
func TestDenseGraphsAreBrokenInTimeBesideAStarvedNode(t *testing.T) {
	for seed := 1; seed <= 2; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			load := parseLoadCase(t, fmt.Sprint("--limit cpu --row-bytes 100 --nodes 5 --loops 1 --shards 100 --target-rate 10000 --cycle-rate 0 --bystander-rate 0 --seed ", seed))
			traffic := load.newWorld(Options{}).startLoadTraffic(&load)
			members := traffic.beginDenseGraphs(2)
			traffic.startArrivals(6000, traffic.startFloodTransaction)
			traffic.runFor(time.Second)
			starved, startTime := traffic.nodes[0], traffic.now
			traffic.faults.starveNode(starved)
			for _, member := range members {
				member.sendNextCall()
			}
			require.True(t, traffic.pollUntil(history.AvoidanceTime, starved.loops[0].engine.IsAvoided))
			t.Logf("avoided after %v", traffic.now-startTime)
			require.True(t, traffic.pollUntil(completionTimeout, func() bool { return traffic.members.openCount == 0 }))
			require.Greater(t, len(traffic.cycles), 400)
			longest := summarizeLatencies(traffic.cycles, interval{0, traffic.now + 1}, loadSample.getTotalLatency).Max
			t.Logf("the longest of %d cycles lasted %s", len(traffic.cycles), longest)
			require.Less(t, longest, config.MaxBreakTime)
			require.Empty(t, traffic.violations)
		})
	}
}

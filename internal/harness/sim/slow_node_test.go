package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/verify/history"
)

var slowNodeLoad = flag.String("slow-node-load", "", "further flags of `simulate load` for the tests of slow nodes")

// startNoisyCluster models virtual machines: round trips of 8 ms with a p99 of 25 ms, processors that
// differ by a factor of 2, and cloud volumes. It offers --target-rate, and runs for a second.
func startNoisyCluster(t *testing.T, arguments string) *loadTraffic {
	load := parseLoadCase(t, "--limit cpu --network-us 4000 --sync-us 1000 --cycle-rate 100 --target-rate 500 "+arguments+" "+*slowNodeLoad)
	rate := load.TargetRate
	load.TargetRate *= 20 // which sizes the processors
	w := load.newWorld(Options{})
	for index, n := range w.nodes {
		// For large rows, newWorld sizes them for a lower rate. Without spare CPU time, no cluster could drain a backlog.
		n.extraCPUPercent = 100*(1+index%2)*int(load.getFloodRate())/load.TargetRate - 100
		n.resources.disk.device.bytesPerSecond = 125 << 20
		setLinkBandwidth(n, 2000)
	}
	traffic := w.startLoadTraffic(&load)
	traffic.startArrivals(float64(rate), traffic.startFloodTransaction)
	w.runFor(time.Second)
	return traffic
}

func setLinkBandwidth(n *node, mbitPerSecond int64) {
	n.resources.egress.bytesPerSecond, n.resources.ingress.bytesPerSecond = mbitPerSecond*125_000, mbitPerSecond*125_000
}

func getHealth(n *node) health.Status { return n.loops[0].engine.GetStats().Health }

func TestSlowNodeIsAvoided(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		arguments string
		reason    string
		slowDown  func(*node)
	}{
		"sends 150 ms late": {"--nodes 7", "round-trip", func(n *node) { n.extraSendLatency = 150 * time.Millisecond }},
		"300 ms round trip": {"", "round-trip", func(n *node) { n.extraSendLatency = 300 * time.Millisecond }},
		"fast network":      {"--network-us 100 --sync-us 300 --shards 200", "round-trip", func(n *node) { n.extraSendLatency = 150 * time.Millisecond }},
		"two Raft peers":    {"--nodes 12 --shards 4 --loops 1", "round-trip", func(n *node) { n.extraSendLatency = 150 * time.Millisecond }},
		"50 Mbit":           {"--row-bytes 12000", "link-bandwidth", func(n *node) { setLinkBandwidth(n, 50) }},
		"8 MiB disk":        {"--nodes 4 --row-bytes 12000", "disk-", func(n *node) { n.resources.disk.device.bytesPerSecond = 8 << 20 }},
		"100 ms syncs":      {"--nodes 3", "disk-latency", func(n *node) { n.extraDiskLatency = 100 * time.Millisecond }},
		"CPU quota":         {"", "cpu", func(n *node) { n.faults.starveNode(n) }},
		"shared CPU":        {"", "cpu", func(n *node) { n.competitorCount = 15 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const measuredTime = 4 * time.Second
			traffic := startNoisyCluster(t, test.arguments)
			normal, slow := interval{traffic.now, traffic.now + measuredTime}, traffic.nodes[0]
			traffic.runFor(measuredTime + 200*time.Millisecond)
			test.slowDown(slow)
			early := interval{traffic.now, traffic.now + history.AvoidanceTime}
			avoided := interval{early.end, early.end + measuredTime}
			traffic.pollUntil(history.AvoidanceTime, slow.loops[0].engine.IsAvoided)
			t.Logf("avoided after %v", traffic.now-early.start)
			traffic.pollUntil(history.AvoidanceTime, func() bool { return !slices.Contains(traffic.listLeaders(), slow) })
			t.Logf("leads no shard after %v", traffic.now-early.start)
			traffic.runFor(avoided.end + time.Second - traffic.now)

			require.Empty(t, traffic.violations)
			assert.Equal(t, health.Avoided, getHealth(slow).Level)
			assert.Contains(t, getHealth(slow).Reason.String(), test.reason)
			assert.False(t, slices.Contains(traffic.listLeaders(), slow))
			for class, samples := range map[string][]loadSample{"cycles": traffic.cycles, "transactions": traffic.flood.samples} {
				summarize := func(period interval) Latencies {
					return summarizeLatencies(samples, period, loadSample.getTotalLatency)
				}
				t.Logf("%s: p99 %v, normally %v; earlier at most %v", class, summarize(avoided).P99, summarize(normal).P99, summarize(early).Max)
				assert.Less(t, summarize(avoided).P99, summarize(normal).P99*3/2, class)
				assert.Greater(t, summarize(avoided).Count, summarize(normal).Count*3/4, class)
			}
		})
	}
}

func TestSharedNoiseMovesNoLeader(t *testing.T) {
	t.Parallel()
	traffic := startNoisyCluster(t, "")
	for _, n := range traffic.nodes {
		traffic.runFor(traffic.random.drawDuration(time.Second))
		traffic.faults.repeatFault(100*time.Millisecond, time.Second, func() func() {
			_, heal := traffic.faults.pauseNode(n)
			return heal
		})
	}
	for _, delay := range []time.Duration{0, 60 * time.Millisecond, 0} {
		for _, n := range traffic.nodes {
			n.extraSendLatency, n.extraDiskLatency = delay, delay
			traffic.runFor(50 * time.Millisecond)
		}
		traffic.runFor(5 * time.Second)
	}
	require.Empty(t, traffic.violations)
	require.Zero(t, traffic.sumReplicationStats().HandoversStarted)
}

// Within the quota of one time slice, this disk is as fast as its peers.
func TestSlowDiskWithTimeSlicesIsAvoided(t *testing.T) {
	t.Parallel()
	traffic := startNoisyCluster(t, "--nodes 4 --row-bytes 12000")
	slow := traffic.nodes[0]
	slow.resources.disk.device.bytesPerSecond, slow.resources.disk.device.sliceTime = 8<<20, 100*time.Millisecond
	traffic.pollUntil(2*history.AvoidanceTime, slow.loops[0].engine.IsAvoided)
	require.Equal(t, health.Avoided, getHealth(slow).Level)
	require.Empty(t, traffic.violations)
}

// The reads use each slice's operations at once, so every sync waits for the next slice.
func TestSaturatedDiskIsAvoidedOnlyOnceItIsSlow(t *testing.T) {
	t.Parallel()
	traffic := startNoisyCluster(t, "--nodes 3 --sync-us 100 --seed 2")
	saturated := traffic.nodes[0]
	disk := saturated.resources.disk
	disk.device.operationsPerSecond, disk.device.sliceTime = 300, 90*time.Millisecond
	var readRows func()
	readRows = func() { disk.reads.readRow(diskBlockBytes, readRows) }
	for range concurrentReadCount {
		readRows()
	}
	traffic.runFor(10 * time.Second)
	require.Zero(t, traffic.sumReplicationStats().HandoversStarted)

	saturated.extraDiskLatency = 100 * time.Millisecond
	traffic.pollUntil(history.AvoidanceTime, saturated.loops[0].engine.IsAvoided)
	require.Equal(t, health.Avoided, getHealth(saturated).Level)
	require.Equal(t, health.SyncLatency, getHealth(saturated).Reason)
	require.Empty(t, traffic.violations)
}

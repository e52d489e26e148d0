package sim

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/harness/workload"
	"github.com/edgechase/edgechase/internal/verify"
	"github.com/edgechase/edgechase/internal/verify/history"
)

var slowNodeScale = flag.String("slow-node-scale", "", "further flags of `simulate scale` for the tests of slow nodes under gollard")

// slowNodeRun is gollard, with its queues and chains, on a few large machines.
type slowNodeRun struct {
	*world
	meter *scaleMeter
}

// startSlowNodeRun returns once the queues and chains have their steady depth.
func startSlowNodeRun(t *testing.T, arguments string) *slowNodeRun {
	scale, flags := NewScaleCase(), flag.NewFlagSet("scale", flag.ContinueOnError)
	scale.DefineFlags(flags)
	require.NoError(t, flags.Parse(strings.Fields("--nodes 7 --packet-us 0 "+arguments+" "+*slowNodeScale)))
	w := scale.newWorld(Options{})
	w.plan.inputCost = time.Microsecond
	r := &slowNodeRun{world: w, meter: startScaleMeter(w)}
	source, err := workload.New(workload.Options{
		Name: "gollard", Rate: float64(scale.Rate), Duration: time.Minute, Seed: uint64(scale.Seed),
	}, scale.ShardCount, trace.Part{})
	require.NoError(t, err)
	w.startCluster()
	(&traceClients{world: w, rowBytes: scale.RowBytes, barriers: map[string]*traceBarrier{}, onAttemptEnd: r.meter.observeAttempt}).startArrivals(source)
	w.runFor(coldStartTime)
	return r
}

// measureLongestCycle runs for duration, and covers the cycles that were broken in it.
func (r *slowNodeRun) measureLongestCycle(t *testing.T, duration time.Duration) time.Duration {
	r.meter.cycles = nil
	r.runFor(duration)
	cycles := summarizeLatencies(r.meter.cycles, interval{0, r.now}, loadSample.getTotalLatency)
	require.NotZero(t, cycles.Count, "no cycle ended in %v", duration)
	return cycles.Max
}

// The new leaders need the slow node for their quorums, but lock requests, probes and pins no longer wait for it.
// The move takes three and a half of its round trips.
// A cycle that spans it can still be late.
func TestSlowLeaderMovesBesideADeadReplica(t *testing.T) {
	t.Parallel()
	for name, slowDown := range map[string]func(*node){
		"round trip": func(n *node) { n.extraSendLatency, n.extraReceiveLatency = slowRoundTrip/2, slowRoundTrip/2 },
		"CPU quota":  func(n *node) { n.faults.starveNode(n) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startSlowNodeRun(t, "--nodes 5 --shards 20 --rate 2000")
			slow, dead := r.nodes[0], r.nodes[1]
			r.faults.trackFault("crash", []*node{dead}, dead.startProcess)
			dead.crashProcess()
			r.runFor(config.MaxBreakTime)
			slowDown(slow)
			longestDuringMove := r.measureLongestCycle(t, history.AvoidanceTime)
			require.False(t, slices.Contains(r.listLeaders(), slow))
			t.Logf("the longest cycle during the move took %v", longestDuringMove)
			longestAfterMove := r.measureLongestCycle(t, history.AvoidanceTime)
			require.Less(t, r.measureLongestCycle(t, history.AvoidanceTime), config.MaxBreakTime/2)
			require.Empty(t, r.violations)
			require.Less(t, longestAfterMove, config.MaxBreakTime/2)
			knownissue.ExpectIntermittentFailure(t, "a cycle that spans the move of a slow leader is late", func(t require.TestingT) {
				require.Less(t, longestDuringMove, config.MaxBreakTime)
			})
		})
	}
}

// The node's traffic with its peers is about 4.5 Mbit/s in each direction, and its shards have as many waiters as at Gollard's peak.
func TestCyclesAreBrokenInTimeWhenALinkLosesHalfOfItsBandwidth(t *testing.T) {
	t.Parallel()
	for name, hasSharedQueue := range map[string]bool{"equal shares": false, "shared queue": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const bytesPerSecond = 2_250_000 / 8
			r := startSlowNodeRun(t, "--shards 28 --rate 7000 --network-us 500")
			slow := r.nodes[0]
			slow.limitLinks(bytesPerSecond, hasSharedQueue)
			longest := r.measureLongestCycle(t, history.AvoidanceTime+time.Second)
			t.Logf("the longest cycle took %v", longest)
			require.Less(t, longest, config.MaxBreakTime)
			require.False(t, slices.Contains(r.listLeaders(), slow))
			require.Zero(t, r.meter.failureCount)
			require.Empty(t, r.violations)
		})
	}
}

func (n *node) limitLinks(bytesPerSecond int64, hasSharedQueue bool) {
	for _, shaper := range []*linkShaper{&n.resources.ingress, &n.resources.egress} {
		if shaper.bytesPerSecond = bytesPerSecond; hasSharedQueue {
			shaper.sharedQueue = &flow{}
		}
	}
}

// The node is avoided and its shards move, but only after some cycles have lasted for 2 s.
func TestCyclesAreBrokenInTimeUntilAVerySlowNodeIsAvoided(t *testing.T) {
	t.Parallel()
	for name, slowDown := range map[string]func(*node){
		"1 Mbit": func(n *node) { n.limitLinks(1_000_000/8, true) },
		"500 ms round trip": func(n *node) {
			n.extraSendLatency, n.extraReceiveLatency = 250*time.Millisecond, 250*time.Millisecond
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startSlowNodeRun(t, "--nodes 5 --shards 20 --rate 3000")
			slowDown(r.nodes[0])
			longest := r.measureLongestCycle(t, 2*history.AvoidanceTime)
			require.False(t, slices.Contains(r.listLeaders(), r.nodes[0]))
			require.Empty(t, r.listViolationsExceptP3())
			knownissue.ExpectIntermittentFailure(t, "cycles are late until a very slow node is avoided", func(t require.TestingT) {
				require.Less(t, longest, config.MaxBreakTime)
				require.Empty(t, r.violations)
			})
		})
	}
}

func (r *slowNodeRun) listViolationsExceptP3() []Violation {
	return slices.DeleteFunc(slices.Clone(r.violations), func(v Violation) bool { return v.Promise == verify.P3 })
}

// Heartbeats share the link's queue, and so do the claims of resumed commits whose primary is on that node.
func TestTransactionsSurviveUntilAVerySlowNodeIsAvoided(t *testing.T) {
	t.Parallel()
	for _, seed := range []string{"9", "10", "16", "20", "21"} {
		t.Run("seed="+seed, func(t *testing.T) {
			t.Parallel()
			r := startSlowNodeRun(t, "--nodes 5 --shards 20 --rate 3000 --seed "+seed)
			r.nodes[0].limitLinks(1_000_000/8, true)
			r.runFor(2 * history.AvoidanceTime)
			require.Empty(t, r.listViolationsExceptP3())
		})
	}
}

func TestTransactionsSurviveACrashBesideAStarvedLeader(t *testing.T) {
	t.Parallel()
	countFailures := func(isStarved bool) int {
		r := startSlowNodeRun(t, "--nodes 5 --shards 20 --rate 2000 --seed 2")
		slow, dead := r.nodes[0], r.nodes[1]
		if isStarved {
			slow.faults.starveNode(slow)
		}
		r.runFor(1100 * time.Millisecond)
		r.faults.trackFault("crash", []*node{dead}, dead.startProcess)
		dead.crashProcess()
		r.runFor(3 * time.Second)
		require.Empty(t, r.violations)
		return r.meter.failureCount
	}
	crashFailureCount, combinedFailureCount := countFailures(false), countFailures(true)
	knownissue.ExpectIntermittentFailure(t, "a crash beside a starved leader ends transactions", func(t require.TestingT) {
		require.LessOrEqual(t, combinedFailureCount, crashFailureCount)
	})
}

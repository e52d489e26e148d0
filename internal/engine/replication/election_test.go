package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// All durations in these tests are simulated.

const creationDelay = creationDelayTicks * 100 * time.Millisecond

func newSettledCluster(t *testing.T, seed uint64, nodeCount, shardCount int) *testCluster {
	t.Helper()
	c := newTestCluster(t, seed, nodeCount, shardCount)
	c.waitUntil(creationDelay+time.Second, c.isSettled)
	c.runFor(c.drawDuration(time.Second))
	return c
}

func (c *testCluster) countLeaderships() (leadershipCount int) {
	for _, oracle := range c.shards {
		leadershipCount += len(oracle.leaderships)
	}
	return leadershipCount
}

func (c *testCluster) requireOnlyFirstTerms() {
	c.t.Helper()
	require.Len(c.t, c.shards, c.countLeaderships(), "a shard has changed its leader")
}

// areShardsServingWithout reports whether all shards serve, and none from node.
func (c *testCluster) areShardsServingWithout(node *testNode) bool {
	for _, m := range node.machines {
		if m.isServing() && !node.isPaused {
			return false
		}
	}
	return c.areAllShardsServing()
}

// logDurations runs measure with 20 seeds.
func logDurations(t *testing.T, measure func(seed uint64) time.Duration) {
	t.Helper()
	durations := make([]time.Duration, 20)
	for seed := range durations {
		durations[seed] = measure(uint64(seed))
	}
	slices.Sort(durations)
	t.Logf("median %v, maximum %v", durations[len(durations)/2], slices.Max(durations))
}

func TestBootstrapElectsEvenlySpreadLeaders(t *testing.T) {
	for nodeCount := 1; nodeCount <= 5; nodeCount++ {
		c := newSettledCluster(t, 1, nodeCount, 10)
		c.requireConvergence()
		c.requireOnlyFirstTerms()
	}
}

func TestFailover(t *testing.T) {
	faults := map[string]func(c *testCluster){
		"crash":     func(c *testCluster) { c.getNode(1).crash() },
		"pause":     func(c *testCluster) { c.getNode(1).isPaused = true },
		"partition": func(c *testCluster) { c.isolateNode(1) },
		"inbound":   func(c *testCluster) { c.cutLinks = map[link]bool{{2, 1}: true, {3, 1}: true} },
		"outbound":  func(c *testCluster) { c.cutLinks = map[link]bool{{1, 2}: true, {1, 3}: true} },
	}
	for name, injectFault := range faults {
		for _, delay := range []time.Duration{250 * time.Microsecond, 10 * time.Millisecond} {
			t.Run(fmt.Sprint(name, "/delay=", delay), func(t *testing.T) {
				logDurations(t, func(seed uint64) time.Duration {
					c := newSettledCluster(t, seed, 3, 18)
					c.networkDelay = delay
					injectFault(c)
					timeout := 700*time.Millisecond + 20*delay
					if name == "inbound" { // the followers hear the leader until it steps down
						timeout += 700 * time.Millisecond
					}
					return c.waitUntil(timeout, func() bool { return c.areShardsServingWithout(c.getNode(1)) })
				})
			})
		}
	}
}

// The pre-votes of both survivors cross, and their round trip is longer than a tick.
func TestVotesDoNotKeepSplittingOnASlowNetwork(t *testing.T) {
	for _, roundTrip := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			logDurations(t, func(seed uint64) time.Duration {
				c := newSettledCluster(t, seed, 3, 30)
				c.isLoadStopped, c.networkDelay = true, roundTrip/2
				c.runFor(time.Second)
				c.getNode(1).crash()
				timeout := c.config.Timers.Election + 2*c.config.Timers.Heartbeat + 6*roundTrip // allows one split vote
				return c.waitUntil(timeout, func() bool { return c.getNode(2).host.GetStats().Leaders+c.getNode(3).host.GetStats().Leaders == 30 })
			})
		})
	}
}

func TestServiceResumesAfterHeal(t *testing.T) {
	logDurations(t, func(seed uint64) time.Duration {
		c := newSettledCluster(t, seed, 3, 18)
		c.isolateNode(1)
		c.isolateNode(2)
		c.runFor(500*time.Millisecond + c.drawDuration(time.Second))
		if seed%2 == 0 {
			c.getNode(3).crash()
		}
		clear(c.cutLinks)
		return c.waitUntil(1300*time.Millisecond, c.areAllShardsServing)
	})
}

func TestFollowerFaultsDoNotEndTheTerm(t *testing.T) {
	faults := map[string]func(c *testCluster){
		"pause":            func(c *testCluster) { c.getNode(2).isPaused = true },
		"partition":        func(c *testCluster) { c.isolateNode(2) },
		"link from leader": func(c *testCluster) { c.cutLinks[link{1, 2}] = true },
		"disk stall":       func(c *testCluster) { c.getNode(2).disk.log.SetStalled(true) },
		"restart":          func(c *testCluster) { c.getNode(2).restartWithDisk(c.getNode(2).disk) },
		"empty disk":       func(c *testCluster) { c.getNode(2).restartWithDisk(newTestDisk()) },
		"pause of all nodes": func(c *testCluster) {
			for _, node := range c.nodes {
				node.isPaused = true
			}
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 3, 1)
			injectFault(c)
			c.runFor(10 * time.Second)
			(&faultInjector{testCluster: c}).healAll()
			c.requireConvergence()
			c.requireOnlyFirstTerms()
		})
	}
}

func TestSlowDisksKeepAndElectLeaders(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 9)
	for _, node := range c.nodes {
		node.diskDelay = 400 * time.Millisecond
	}
	for range 200 {
		c.runFor(50 * time.Millisecond)
		require.True(t, c.areAllShardsServing())
	}
	c.requireOnlyFirstTerms()
	c.getNode(1).crash()
	t.Log(c.waitUntil(2*time.Second, c.areAllShardsServing))
}

func TestLeaderWithStalledDiskStepsDownIfHandoverIsRefused(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 3)
	stalled := c.getNode(1)
	stalled.ignoresHandovers = true
	stalled.disk.log.SetStalled(true)
	elapsed := c.waitUntil(c.config.Timers.DiskStall+time.Second, func() bool { return c.areShardsServingWithout(stalled) })
	require.Greater(t, elapsed, c.config.Timers.DiskStall)
	c.runFor(10 * time.Second)
	require.Zero(t, stalled.host.GetStats().Leaders)
	stalled.disk.log.SetStalled(false)
	c.requireConvergence()
}

func TestDrainingMovesLeadersAwayUntilItEnds(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 30)
	drained := c.getNode(1).host
	drained.SetDraining(true)
	c.waitUntil(300*time.Millisecond, func() bool { return drained.GetStats().Leaders == 0 })
	c.runFor(5 * time.Second)
	require.Equal(t, 40, c.countLeaderships())

	drained.SetDraining(false)
	c.runFor(2 * time.Second)
	require.Zero(t, drained.GetStats().Leaders, "leaders returned before minHealthyTicks")
	c.requireConvergence()
	require.Equal(t, 50, c.countLeaderships())
}

func TestFailedTransferKeepsProposals(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.getNode(2).crash()
	leader := c.findServingMachine(0)
	leader.node.runInput(func() { leader.BeginHandover(2, false) })
	c.runFor(300 * time.Millisecond)
	c.isLoadStopped = true
	require.Less(t, leader.state.last.sequence, leader.proposalCount)
	c.waitUntil(time.Second, func() bool { return leader.state.last.sequence == leader.proposalCount })
	c.requireOnlyFirstTerms()
}

func TestDelayedHeartbeatResponsesDoNotMultiplyCatchUpTraffic(t *testing.T) {
	measureCatchUpBytes := func(queuedHeartbeatTime time.Duration) int {
		const absenceTime = 5 * time.Second
		c := newSettledCluster(t, 1, 3, 1)
		c.isolateNode(3)
		c.getNode(3).isPaused = true
		c.runFor(absenceTime - queuedHeartbeatTime)
		clear(c.cutLinks)
		c.runFor(queuedHeartbeatTime)
		c.sentBytes = 0
		c.getNode(3).resume()
		c.runFor(time.Second)
		c.waitUntil(time.Second, c.isSettled)
		return c.sentBytes
	}
	require.Less(t, measureCatchUpBytes(4*time.Second), 2*measureCatchUpBytes(0))
}

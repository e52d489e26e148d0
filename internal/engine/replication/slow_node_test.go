package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/health"
)

const slowDiskDelay, degradedDiskDelay = 450 * time.Millisecond, 50 * time.Millisecond

func TestLeadersLeaveSlowDiskOnceAndReturn(t *testing.T) {
	faults := map[string]func(*testNode){
		"slow":    func(node *testNode) { node.diskDelay = slowDiskDelay },
		"stalled": func(node *testNode) { node.disk.log.SetStalled(true) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 3, 30)
			slow := c.getNode(1)
			injectFault(slow)
			t.Log(c.waitUntil(time.Second, func() bool { return slow.host.GetStats().Leaders == 0 }))
			c.runFor(time.Second)
			require.Equal(t, health.SyncLatency, slow.health.GetStatus().Reason)

			// A saturated disk becomes faster once its leaders have left.
			slow.disk.log.SetStalled(false)
			slow.diskDelay = degradedDiskDelay
			c.runFor(20 * time.Second)
			require.Equal(t, 40, c.countLeaderships())
			require.Equal(t, []model.NodeID{1}, c.findServingMachine(0).node.host.GetReplicaStatuses()[0].SlowNodes)

			slow.diskDelay = time.Millisecond
			c.requireConvergence()
			require.Equal(t, 50, c.countLeaderships())
			require.Zero(t, slow.host.GetStats().StepDowns)
		})
	}
}

func TestLatencyWithoutSlowerDiskMovesNoLeader(t *testing.T) {
	faults := map[string]func(*testCluster){
		"isolated long syncs": func(c *testCluster) {
			c.getNode(1).disk.log.SetStalled(true)
			c.runFor(300 * time.Millisecond)
		},
		"staggered stall of all disks": func(c *testCluster) {
			for _, node := range c.nodes {
				node.disk.log.SetStalled(true)
				c.runFor(150 * time.Millisecond)
			}
			c.runFor(c.drawDuration(4 * time.Second))
		},
		"unequal slowness of all disks": func(c *testCluster) {
			for _, node := range c.nodes {
				node.diskDelay = slowDiskDelay / time.Duration(node.id)
			}
			c.runFor(3 * time.Second)
		},
		"occasional pauses": func(c *testCluster) {
			c.getNode(1).isPaused = true
			c.runFor(150 * time.Millisecond)
			c.getNode(1).resume()
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 3, 3)
			for range 10 {
				injectFault(c)
				(&faultInjector{testCluster: c}).healAll()
				c.runFor(time.Second + c.drawDuration(time.Second))
			}
			c.requireOnlyFirstTerms()
		})
	}
}

func TestSlowFollowerLeadsOnlyIfNoOtherCan(t *testing.T) {
	drainLeader := func(c *testCluster) { c.getNode(1).host.SetDraining(true) }
	cases := map[string]struct {
		removeLeader   func(*testCluster)
		diskDelay      time.Duration
		expectedLeader model.NodeID
	}{
		"crash": {func(c *testCluster) { c.getNode(1).crash() }, slowDiskDelay, 3},
		"drain": {drainLeader, degradedDiskDelay, 3},
		"drain of both others": {func(c *testCluster) {
			c.getNode(3).host.SetDraining(true)
			c.runFor(time.Second)
			drainLeader(c)
		}, degradedDiskDelay, 2},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			logDurations(t, func(seed uint64) time.Duration {
				c := newSettledCluster(t, seed, 3, 1)
				c.getNode(2).diskDelay = test.diskDelay
				c.runFor(2 * time.Second)
				test.removeLeader(c)
				elapsed := c.waitUntil(2*time.Second, func() bool { return c.areShardsServingWithout(c.getNode(1)) })
				require.Equal(t, test.expectedLeader, c.findServingMachine(0).node.id)
				require.Equal(t, 2, c.countLeaderships())
				return elapsed
			})
		})
	}
}

func TestAvoidedLeaderReplacesAFailedTarget(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	slow := c.getNode(1)
	c.getNode(2).crash()
	slow.runInput(func() { slow.host.SetHealth(health.Status{Level: health.Avoided, Reason: health.RoundTrip}) })
	c.waitUntil(600*time.Millisecond, func() bool { return slow.getFirstStatus().Leader == 3 })
}

func TestAvoidedLeaderDoesNotWaitForTheRetryOfAnEarlierHandover(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.runFor(4 * time.Second)
	slow := c.getNode(1)
	slow.ignoresHandovers = true
	slow.runInput(func() { require.True(t, slow.host.HandOver(0, 2)) })
	c.runFor(100 * time.Millisecond)
	slow.ignoresHandovers = false
	slow.runInput(func() { slow.host.SetHealth(health.Status{Level: health.Avoided, Reason: health.CPUWait}) })
	c.waitUntil(200*time.Millisecond, func() bool { return slow.getFirstStatus().Leader == 2 })
}

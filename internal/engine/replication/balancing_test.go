package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestDeadReplicaIsRebuiltAlthoughTheLeaderKeepsMoving(t *testing.T) {
	c := newRebuildingCluster(t, "aaaa", 1)
	c.getNode(3).crash()
	crashTime := c.now
	c.runFor(rebuildDelay - time.Second)
	c.moveLeader(2)
	require.Less(t, c.now-crashTime, rebuildDelay)
	c.waitUntil(2*time.Second, func() bool { return c.sumStats().RebuildsStarted == 1 })
	require.GreaterOrEqual(t, c.now-crashTime, rebuildDelay-c.config.Timers.Heartbeat)
	c.waitUntilReplaced(3)
}

func TestSilenceOfAReplicaThatHasReturnedIsNotInherited(t *testing.T) {
	c := newRebuildingCluster(t, "aaaa", 1)
	c.getNode(2).isPaused = true
	c.runFor(rebuildDelay - time.Second)
	c.moveLeader(3)
	c.getNode(2).resume()
	c.runFor(2 * rebuildDelay)
	require.Zero(t, c.sumStats().RebuildsStarted)
}

func TestLoadedLeaderHandsOverOnlyToAHealthyVoter(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 30)
	c.getNode(2).host.SetDraining(true)
	c.getNode(1).cpuDemand = 1
	c.waitUntil(10*time.Second, func() bool { return c.getNode(3).host.GetStats().Leaders == 30 })
	for _, targets := range c.getNode(3).host.ListLedShards {
		require.False(t, slices.Contains(targets, model.NodeID(2)))
	}
	c.getNode(2).host.SetDraining(false)
	c.getNode(1).cpuDemand = 0
	c.requireConvergence()
}

package replication

import (
	"maps"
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

func TestOnlyHealthyVotersAreTargets(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.getNode(2).host.SetDraining(true)
	c.runFor(4 * time.Second)
	host := c.getNode(1).host
	require.Equal(t, map[model.ShardID][]model.NodeID{0: {3}}, maps.Collect(host.ListLedShards))
	require.False(t, host.HandOver(0, 2))
	c.moveLeader(3)
	require.Empty(t, maps.Collect(c.getNode(3).host.ListLedShards)[0], "a shard that has just moved")
}

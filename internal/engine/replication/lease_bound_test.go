package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// newClusterWithUninformedFollower returns a cluster whose lease outlasts an election,
// and in which only nodes 1 and 3 know that it is still being renewed.
func newClusterWithUninformedFollower(t *testing.T) *testCluster {
	t.Helper()
	c := newSettledCluster(t, 1, 3, 1)
	c.config.Timers.Lease, c.isLoadStopped = 3*time.Second, true
	c.runFor(time.Second)
	c.getNode(2).ignoresHandovers = true
	c.isolateNode(2)
	c.runFor(2 * c.config.Timers.Lease)
	return c
}

// The oracle fails these tests if the new leader waits too briefly.

func TestNewLeaderWaitsForTheLeaseThatItsVoterExtended(t *testing.T) {
	c := newClusterWithUninformedFollower(t)
	clear(c.cutLinks)
	c.isolateNode(1)
	elapsed := c.waitUntil(4*time.Second, c.getNode(2).machines[0].isServing)
	require.InDelta(t, c.config.Timers.Lease, elapsed, float64(200*time.Millisecond))
}

func TestNewLeaderWaitsForTheLeaseThatItsVoterHeld(t *testing.T) {
	c := newClusterWithUninformedFollower(t)
	c.isolateNode(3)
	c.waitUntil(time.Second, func() bool { return c.sumStats().StepDowns == 1 })
	clear(c.cutLinks)
	c.isolateNode(3)
	require.Greater(t, c.waitUntil(4*time.Second, c.areAllShardsServing), 2*time.Second)
}

func TestVoteAfterTheElectionDoesNotDelayTheNewLeader(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.isLoadStopped = true
	c.runFor(time.Second)
	c.isolateNode(1)
	// The candidate repeats its request on each tick, and the answers to the repeats follow its first append.
	c.networkDelay = c.config.Timers.Heartbeat * 3 / 4
	wonCount := c.sumStats().ElectionsWon
	c.waitUntil(3*time.Second, func() bool { return c.sumStats().ElectionsWon > wonCount })
	c.runFor(3 * c.networkDelay)
	for _, id := range []model.NodeID{2, 3} {
		if driver := &c.getNode(id).host.findReplica(0).driver; driver.leadership != nil {
			require.GreaterOrEqual(t, driver.earlierLeases.getRenewalAge(), c.config.Timers.Lease)
			return
		}
	}
	require.Fail(t, "neither node 2 nor node 3 leads")
}

package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Until its log is synced, a crash makes the learner count as a replica that has lost entries.
func TestLearnerWithStalledLogIsNotPromoted(t *testing.T) {
	c := newCheckpointedCluster(t, 2, 1)
	c.addNode()
	c.getNode(3).disk.log.SetStalled(true)
	c.isLoadStopped = true
	leader := c.findServingMachine(0)
	require.NoError(t, leader.node.host.ChangeReplicas(0, []model.NodeID{1, 2, 3}))
	c.runFor(3 * time.Second)
	require.Equal(t, []model.NodeID{3}, leader.node.getFirstStatus().Learners)
	c.getNode(3).disk.log.SetStalled(false)
	c.requireConvergence()
}

func TestCongestionOverlapsTheAvoidanceOfASlowDisk(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 3)
	slow := c.getNode(1)
	slow.diskDelay = time.Second
	c.waitUntil(5*time.Second, func() bool { return c.areShardsServingWithout(slow) })
	slow.diskDelay, c.networkDelay = time.Millisecond, 30*time.Millisecond
	const probationTime = 10 * time.Second
	c.waitUntil(probationTime+minHealthyTicks*c.config.Timers.Heartbeat+time.Second, c.isSettled)
}

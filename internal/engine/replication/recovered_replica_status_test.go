package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestRecoveredReplicasReportNoConflictAfterARestart(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	disks := c.cloneDisks()
	c.runFor(20 * time.Second)
	c.getNode(3).crash()
	c.rollBackBesideLostNodes(disks, 3)
	c.waitUntil(10*time.Second, c.areAllShardsServing)
	c.restartAfter(keepDisk, 3)
	c.runFor(5 * time.Second)
	require.NotEmpty(t, c.getNode(3).getFirstStatus().ConflictingNodes)

	c.restartAfter(func(n *testNode) { n.override = Override{} }, 1, 2)
	c.runFor(5 * time.Second)
	for _, node := range c.nodes[:2] {
		status := node.getFirstStatus()
		require.Empty(t, status.ConflictingNodes)
		require.False(t, status.IsDataLost)
		require.Equal(t, []model.NodeID{3}, status.AwaitedNodes)
	}
	require.NotEmpty(t, c.getNode(3).getFirstStatus().ConflictingNodes)
	c.restartAfter(wipeMachine, 3)
	c.requireConvergence()
}

func TestSurvivorOfAForcedQuorumReportsNoConflictAfterARestart(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.getNode(3).crash()
	c.runFor(time.Minute) // stores the commit indexes
	c.getNode(1).crash()
	c.getNode(2).crash()
	c.resetOracle()
	c.restartAfter(makeForcedQuorum(1, 2), 3)
	c.waitUntil(5*time.Second, c.areAllShardsServing)
	c.restartAfter(clearOverride, 1, 2, 3)
	c.runFor(5 * time.Second)
	require.Empty(t, c.getNode(3).getFirstStatus().ConflictingNodes)
	for _, node := range c.nodes[:2] {
		require.Equal(t, []model.NodeID{3}, node.getFirstStatus().ConflictingNodes)
	}
}

func TestResumedUndoneGroupStopsBesideARestartedSurvivor(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.getNode(3).crash()
	c.runFor(5 * time.Second)
	c.isLoadStopped = true
	c.runFor(time.Second)
	for _, node := range c.nodes[:2] {
		node.isPaused = true
	}
	c.runFor(5 * time.Second)
	undone := c.shards[0]
	c.shards[0] = &shardOracle{digests: map[uint64]uint64{}}
	c.restartAfter(makeForcedQuorum(1, 2), 3)
	c.waitUntil(5*time.Second, func() bool { return c.getNode(3).getFirstStatus().Role == RoleLeader })
	c.runFor(time.Second)
	c.restartAfter(clearOverride, 3)
	c.runFor(time.Second)

	c.shards[0] = undone
	for _, node := range c.nodes[:2] {
		node.inputs = nil // drops the frames that node 3 sent as a leader
		node.resume()
	}
	c.runFor(10 * time.Second)
	require.Zero(t, c.sumStats().Leaders, c.formatStatuses())
	require.Empty(t, c.getNode(3).getFirstStatus().ConflictingNodes)
	for _, node := range c.nodes[:2] {
		require.Equal(t, []model.NodeID{3}, node.getFirstStatus().ConflictingNodes)
	}
}

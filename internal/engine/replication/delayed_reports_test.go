package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/rejoin"
)

// restartWithLaggingReplica restarts all nodes with intact disks, and returns the replica of node 3 once it is catching up.
func (c *testCluster) restartWithLaggingReplica() *replica {
	c.isolateNode(3)
	c.runFor(time.Second)
	clear(c.cutLinks)
	c.restartAfter(keepDisk, 1, 2, 3)
	lagging := c.getNode(3).host.findReplica(0)
	for deadline := c.now + 5*time.Second; lagging.recovery.phase != rejoin.PhaseCatchingUp; c.runFor(10 * time.Microsecond) {
		require.Less(c.t, c.now, deadline)
	}
	return lagging
}

// delayMainLane delays the frames on wire.LaneMain to node id by 4 s, and calls check until they have arrived.
func (c *testCluster) delayMainLane(id model.NodeID, check func()) {
	const delay = 4 * time.Second
	c.getNode(id).mainLaneDelay = delay
	for end := c.now + 3*delay; c.now < end; check() {
		c.runFor(10 * time.Millisecond)
	}
	c.getNode(id).mainLaneDelay = 0
}

// The watermark of a new leader's term arrives on wire.LaneControl, while the latest reports precede the election.
func TestWatermarkThatOvertakesReportsStopsNoShard(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	lagging := c.restartWithLaggingReplica()
	wasBehindCommit, wasUnreadable := false, false
	c.delayMainLane(3, func() {
		if survey := lagging.recovery.buildSurvey(); lagging.recovery.phase == rejoin.PhaseCatchingUp && survey.LacksCommit(survey.GetKnownCommit()) {
			wasBehindCommit = true
		}
		require.Zero(t, c.sumStats().DataLostReplicas)
		wasUnreadable = wasUnreadable || !c.getNode(3).host.CanReadRows(0)
	})
	require.False(t, wasUnreadable)
	require.True(t, wasBehindCommit)
	c.requireConvergence()
}

// The reports of the collect round are in transit during a change of the leader.
func TestWatermarkThatOvertakesReportsStopsNoReplica(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.restartAfter(func(n *testNode) { n.mainLaneDelay = 4 * time.Second }, 3)
	restarted := c.getNode(3).host.findReplica(0)
	c.waitUntil(10*time.Second, func() bool { return restarted.recovery.phase == rejoin.PhaseCollecting })
	c.runFor(100 * time.Millisecond)
	c.moveLeader(2)
	c.delayMainLane(3, func() {
		require.False(t, restarted.recovery.isRefused)
	})
	require.NotNil(t, c.getNode(2).host.findReplica(0).driver.leadership)
	require.NotEqual(t, replicaQuerying, restarted.phase)
	c.requireConvergence()
}

// Only the observer, node 4, has the watermark. The repeated round ends after the timeout for its answer.
func TestRollbackStopsTheShardDespiteDelayedReports(t *testing.T) {
	c := newSettledCluster(t, 1, 4, 1)
	disks := c.cloneDisks()
	c.runFor(3 * time.Second)
	c.restartAfter(func(n *testNode) { n.disk, n.mainLaneDelay = disks[n.id-1], 300*time.Millisecond }, 1, 2, 3)
	c.requireStoppedForDataLoss()
	for range 100 {
		c.runFor(100 * time.Millisecond)
		require.EqualValues(t, 3, c.sumStats().DataLostReplicas)
	}
}

package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/memstore"
)

// newCheckpointedCluster returns a cluster whose replicas all have a checkpoint and a truncated log.
func newCheckpointedCluster(t *testing.T, nodeCount, shardCount int) *testCluster {
	t.Helper()
	c := newSettledCluster(t, 1, nodeCount, shardCount)
	c.runFor(6 * time.Second)
	return c
}

// restartAfter stops the nodes, applies injectFault to each, and starts them together.
func (c *testCluster) restartAfter(injectFault func(*testNode), ids ...model.NodeID) {
	for _, id := range ids {
		c.getNode(id).crash()
		injectFault(c.getNode(id))
	}
	for _, id := range ids {
		c.getNode(id).start()
	}
}

func damageRows(n *testNode) { require.True(n.cluster.t, n.disk.rows.DamageRows(0, n.cluster.random)) }

func damageCheckpoint(n *testNode) { require.True(n.cluster.t, n.disk.rows.DamageCheckpoint(0)) }

func damageLog(n *testNode) { require.True(n.cluster.t, n.disk.log.DamageLog(0, n.cluster.random)) }

func deleteRows(n *testNode) { n.disk.rows = memstore.NewDisk() }

func (c *testCluster) requireRepair() {
	c.t.Helper()
	(&faultInjector{testCluster: c}).healAll()
	c.requireConvergence()
	require.False(c.t, c.hasDefects())
}

func TestDamagedLeadersOnAllNodesHandOverAndAreRepaired(t *testing.T) {
	c := newCheckpointedCluster(t, 3, 12)
	for shard, node := range c.nodes {
		require.True(t, node.disk.rows.DamageRows(model.ShardID(shard), c.random))
	}
	c.waitUntil(2*time.Second, func() bool { return !c.hasDefects() }) // reads find the damage, without a scrub
	c.requireConvergence()
	stats := c.sumStats()
	require.EqualValues(t, 3, stats.SnapshotsInstalled)
	require.EqualValues(t, 3, stats.HandoversStarted, "each node has passed one shard to the next, so none needs to return")
	require.Equal(t, 12+3, c.countLeaderships())
}

func TestOneIntactReplicaRepairsTwoEvenIfItLags(t *testing.T) {
	faults := map[string]func(*testNode){"some rows": damageRows, "checkpoint": damageCheckpoint, "deleted rows": deleteRows}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			c := newCheckpointedCluster(t, 3, 1)
			c.isLoadStopped = true
			c.runFor(time.Minute)
			c.isolateNode(3)
			c.getNode(1).runInput(c.getNode(1).proposeOnLeaders)
			c.runFor(time.Minute)
			require.Greater(t, c.getNode(2).getFirstStatus().CheckpointIndex, c.getNode(3).getFirstStatus().LastIndex)
			c.restartAfter(injectFault, 1, 2)
			c.requireRepair()
		})
	}
}

func TestReplicaWithoutRowsStillVotesAndAcknowledges(t *testing.T) {
	c := newCheckpointedCluster(t, 3, 1)
	c.restartAfter(damageCheckpoint, 2)
	c.getNode(2).disk.rows.SetStalled(true) // no snapshot can be installed
	c.runFor(time.Second)
	c.getNode(1).crash()
	c.waitUntil(2*time.Second, c.areAllShardsServing)
	require.True(t, c.getNode(2).getFirstStatus().IsDamaged)
	require.False(t, c.getNode(2).host.CanReadRows(0))
	c.getNode(2).disk.rows.SetStalled(false)
	c.requireRepair()
}

func TestLastCopiesAreKeptAndServeTheirIntactRows(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		c := newCheckpointedCluster(t, nodeCount, 1)
		for _, node := range c.nodes {
			damageRows(node)
		}
		c.runFor(10 * time.Second)
		leadershipCount := c.countLeaderships()
		c.runFor(10 * time.Second)
		require.True(t, c.areAllShardsServing())
		require.Equal(t, leadershipCount, c.countLeaderships())
		require.EqualValues(t, nodeCount, c.sumStats().DamagedReplicas)
		require.Zero(t, c.sumStats().SnapshotsInstalled)
	}
}

func TestLastIntactCopyIsNotRemovedBeforeTheRepair(t *testing.T) {
	c := newCheckpointedCluster(t, 3, 1)
	for _, node := range c.nodes[:2] {
		damageRows(node)
		node.disk.rows.Scrub()
	}
	require.NoError(t, c.getNode(1).host.ChangeReplicas(0, []model.NodeID{1, 2}))
	c.requireRepair()
	require.Empty(t, c.getNode(3).host.GetReplicaStatuses())
}

func TestDamagedLogsAreRefilledFromALogThatHoldsTheLostEntries(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.requireConvergence()
	c.restartAfter(damageLog, 1, 2)
	require.EqualValues(t, 2, c.sumStats().DamagedReplicas)
	c.requireRepair()
}

func TestLateDamageReportOfARemovedMemberStartsNoSnapshot(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.moveAllShards(1, 2)
	leader := c.getNode(1)
	followers := &leader.host.findReplica(0).driver.leadership.followers
	followers.handleHeartbeatResponse(3, leader.context.Now(), &heartbeatFields{Damage: storage.DamagePartial})
	c.runFor(time.Second)
	require.Zero(t, c.sumStats().SnapshotBytesSent)
}

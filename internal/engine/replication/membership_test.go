package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/memstore"
)

// moveAllShards returns once the voters of every shard are the desired nodes.
func (c *testCluster) moveAllShards(desired ...model.NodeID) {
	c.t.Helper()
	for shard := range model.ShardID(len(c.shards)) {
		require.NoError(c.t, c.findServingMachine(shard).node.host.ChangeReplicas(shard, desired))
	}
	for shard := range model.ShardID(len(c.shards)) {
		c.waitUntil(10*time.Second, func() bool {
			m := c.findServingMachine(shard)
			return m != nil && slices.Equal(slices.Sorted(slices.Values(m.group.GetReplicaNodes())), slices.Sorted(slices.Values(desired)))
		})
	}
}

func TestDeadVoterIsReplacedAndDestroyedOnReturn(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.runFor(5 * time.Second)
	removed := c.getNode(3)
	require.Greater(t, removed.getFirstStatus().CheckpointIndex, uint64(1))
	removed.crash()
	c.addNode()
	c.moveAllShards(1, 2, 4)
	removed.start()
	c.requireConvergence()
	c.requireOnlyFirstTerms()

	handle := removed.disk.rows.Clone().NewHandle(memstore.Options{})
	_, metadata := handle.OpenReplica(0)
	require.Nil(t, metadata)
}

func TestShardsMoveToDisjointNodes(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 12)
	for range 3 {
		c.addNode()
	}
	c.moveAllShards(6, 5, 4)
	for _, id := range []model.NodeID{1, 5} {
		c.requireConvergence()
		c.getNode(id).restartWithDisk(newTestDisk())
	}
	c.requireConvergence()
}

func TestMoveToDisjointNodesKeepsRetainedEntriesForTheOverlap(t *testing.T) {
	for _, retainedLogBytes := range []int64{0, 1 << 20} {
		c := newSettledCluster(t, 1, 3, 1)
		c.shards[0].retainedLogBytes = retainedLogBytes
		for range 3 {
			c.addNode()
		}
		startTime := c.now
		c.moveAllShards(4, 5, 6)
		require.Equal(t, retainedLogBytes > 0, c.now-startTime >= minLogOverlap, "the move took %v", c.now-startTime)
		c.requireConvergence()
	}
}

func TestWipedInitialNodesDoNotStartANewGroup(t *testing.T) {
	for _, initialNodeCount := range []int{1, 3, 6} {
		c := newSettledCluster(t, 1, initialNodeCount, 1)
		for len(c.nodes) < 6 {
			c.addNode()
		}
		c.config.Revision++
		initialNodes := c.config.GetInitialReplicas(0)
		isInitial := func(node model.NodeID) bool { return slices.Contains(initialNodes, node) }
		c.moveAllShards(slices.DeleteFunc([]model.NodeID{1, 2, 3, 4, 5, 6}, isInitial)[:3]...)
		c.requireConvergence()
		for _, id := range initialNodes {
			c.getNode(id).crash()
		}
		for _, id := range initialNodes {
			c.getNode(id).restartWithDisk(newTestDisk())
		}
		c.runFor(3 * time.Second)
		c.requireConvergence()
	}
}

func TestLeaderTellsWipedInitialNodesWithTheInitialNodeListOfTheMove(t *testing.T) {
	c := newSettledCluster(t, 1, 6, 1)
	require.Equal(t, []model.NodeID{1, 3, 5}, c.config.GetInitialReplicas(0))
	c.moveAllShards(2, 4, 6)
	c.requireConvergence()
	c.cutLinks = map[link]bool{{1, 3}: true, {3, 5}: true} // delays the new group
	for _, id := range c.config.GetInitialReplicas(0) {
		c.getNode(id).restartWithDisk(newTestDisk())
	}
	c.runFor(1100 * time.Millisecond)
	clear(c.cutLinks)
	c.runFor(3 * time.Second)
	c.requireConvergence()
}

func TestWipedFormerMemberRecoversWithoutTheOtherInitialNodes(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	for range 3 {
		c.addNode()
	}
	c.moveAllShards(4, 5, 6)
	c.requireConvergence()
	c.getNode(2).crash()
	c.getNode(3).crash()
	c.getNode(1).restartWithDisk(newTestDisk())
	c.requireConvergence()
}

func TestEmptyInitialNodeOfAGrownClusterDoesNotStartANewGroup(t *testing.T) {
	c := newSettledCluster(t, 1, 1, 1)
	c.addNode()
	c.addNode()
	c.moveAllShards(1, 2, 3)
	c.getNode(1).restartWithDisk(newTestDisk())
	c.requireConvergence()
}

func TestOldBackupDoesNotRestoreAFormerMembership(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.addNode()
	c.addNode()
	c.moveAllShards(1, 4, 5)
	c.runFor(5 * time.Second)
	backup := c.getNode(1).disk.clone()
	c.moveAllShards(2, 3, 1)
	c.moveLeader(2)
	for _, id := range []model.NodeID{4, 5} {
		c.getNode(id).restartWithDisk(newTestDisk())
		c.requireConvergence()
	}
	leadershipCount := c.countLeaderships()
	c.cutLinks = map[link]bool{{2, 1}: true, {3, 1}: true}
	c.getNode(1).restartWithDisk(backup)
	c.runFor(5 * time.Second)
	require.Equal(t, leadershipCount, c.countLeaderships())
	clear(c.cutLinks)
	c.requireConvergence()
}

func TestRemovalLeavesTwoCopies(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.getNode(2).disk.log.SetStalled(true)
	c.runFor(time.Second)
	require.NoError(t, c.getNode(1).host.ChangeReplicas(0, []model.NodeID{1, 2}))
	c.runFor(2 * time.Second)
	require.Len(t, c.getNode(3).host.GetReplicaStatuses(), 1)
	c.getNode(2).disk.log.SetStalled(false)
	c.requireConvergence()
}

func TestProposalsWaitForAMembershipEntry(t *testing.T) {
	c := newSettledCluster(t, 1, 2, 1)
	c.getNode(2).disk.log.SetStalled(true)
	require.NoError(t, c.getNode(1).host.ChangeReplicas(0, []model.NodeID{2, 1}))
	c.runFor(200 * time.Millisecond)
	membershipIndex := c.getNode(1).getFirstStatus().LastIndex
	c.runFor(time.Second)
	require.Equal(t, membershipIndex, c.getNode(1).getFirstStatus().LastIndex)
	c.getNode(2).disk.log.SetStalled(false)
	c.requireConvergence()
}

func TestChangeReplicasRefusesInvalidArguments(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	for _, desired := range [][]model.NodeID{nil, {0}, {1, 1}, {model.MaxNodeID + 1}, {1, 2, 3, 4, 5, 6}} {
		require.Error(t, c.getNode(1).host.ChangeReplicas(0, desired))
	}
	require.ErrorIs(t, c.getNode(2).host.ChangeReplicas(0, []model.NodeID{1}), ErrNotLeader)
	require.ErrorIs(t, c.getNode(1).host.ChangeReplicas(7, []model.NodeID{1}), ErrNotLeader)
}

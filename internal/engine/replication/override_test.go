package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func makeForcedQuorum(lostNodes ...model.NodeID) func(*testNode) {
	return func(n *testNode) { n.override = Override{LostNodes: lostNodes, ForceQuorum: true} }
}

func TestNoQuorumIsForcedAgainstListedNodesThatAnswer(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 3)
	c.isolateNode(1)
	c.runFor(3 * time.Second)
	clear(c.cutLinks)
	c.restartAfter(makeForcedQuorum(2, 3), 1)
	c.requireConvergence()
	require.Len(t, c.getNode(1).getFirstStatus().Voters, 3)
}

func TestFormerMemberForcesNoSecondGroup(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.addNode()
	staleDisk := c.getNode(1).disk.clone()
	c.moveAllShards(2, 3, 4)
	c.requireConvergence()
	c.getNode(2).crash()
	c.getNode(3).crash()
	c.isolateNode(1)
	c.getNode(1).restartWithDisk(staleDisk)
	c.restartAfter(makeForcedQuorum(2, 3), 1, 4)
	c.runFor(3 * time.Second)
	require.Equal(t, RoleFollower, c.getNode(1).getFirstStatus().Role)

	clear(c.cutLinks)
	c.waitUntil(3*time.Second, c.areAllShardsServing)
	require.Empty(t, c.getNode(1).host.GetReplicaStatuses())
	require.Equal(t, []model.NodeID{4}, c.getNode(4).getFirstStatus().Voters)
}

func TestForcedMembershipReplacesOneBeyondTheLog(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.requireConvergence()
	c.getNode(2).crash()
	c.getNode(3).crash()
	survivor := c.getNode(1)
	unreceived := survivor.host.slots[0].state.newestMembership
	unreceived.Position = position{Term: 9, Index: 1_000_000}
	survivor.host.slots[0].learnMembership(&unreceived)
	c.runFor(time.Second)
	c.restartAfter(makeForcedQuorum(2, 3), 1)
	c.waitUntil(3*time.Second, c.areAllShardsServing)
	c.restartAfter(func(n *testNode) { n.override = Override{} }, 1)
	c.waitUntil(3*time.Second, func() bool { return len(survivor.host.slots[0].state.newestMembership.Voters) == 1 })
}

func TestOverrideEndsWithTheRecovery(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.addNode()
	c.restartAfter(func(n *testNode) { n.override.AcceptDataLoss = true }, 1, 4)
	c.requireConvergence()
	c.moveAllShards(1, 2, 4)
	c.requireConvergence()
	for _, id := range []model.NodeID{1, 4} {
		require.Zero(t, *c.getNode(id).host.findReplica(0).override)
	}
}

func TestFormerMemberAndEmptyDiskFormNoGroupWithoutALostNode(t *testing.T) {
	c := newSettledCluster(t, 1, 4, 1)
	staleDisk := c.getNode(3).disk.clone()
	c.moveAllShards(1, 2, 4)
	c.requireConvergence()
	for _, node := range c.nodes {
		node.crash()
		node.override.LostNodes = []model.NodeID{2}
	}
	c.getNode(1).disk, c.getNode(3).disk = newTestDisk(), staleDisk
	c.restartAfter(keepDisk, 1, 3)
	c.runFor(4 * time.Second)
	require.False(t, c.areAllShardsServing())
	c.getNode(4).start()
	c.waitUntil(5*time.Second, c.areAllShardsServing)
}

// forceQuorumWithAnOldNodeList starts only former member 3, which has never heard of node 4. It returns the original state.
func forceQuorumWithAnOldNodeList(t *testing.T) (c *testCluster, oracle *shardOracle, currentConfig *config.Cluster) {
	t.Helper()
	c = newSettledCluster(t, 1, 3, 1)
	staleDisk, staleConfig := c.getNode(3).disk.clone(), *c.config
	c.addNode()
	c.moveAllShards(1, 2, 4)
	c.requireConvergence()
	for _, node := range c.nodes {
		node.crash()
	}
	oracle, currentConfig = c.shards[0], c.config
	c.config, c.shards[0], c.getNode(3).disk = &staleConfig, &shardOracle{digests: map[uint64]uint64{}}, staleDisk
	c.restartAfter(makeForcedQuorum(1, 2), 3)
	return c, oracle, currentConfig
}

func TestForcedQuorumWithAnOldNodeListServesNoOldRows(t *testing.T) {
	c, _, _ := forceQuorumWithAnOldNodeList(t)
	c.runFor(5 * time.Second)
	knownissue.ExpectFailure(t, "A forced quorum with an old cluster.yaml serves an old copy", func(t require.TestingT) {
		require.False(t, c.areAllShardsServing())
	})
}

func TestForcedQuorumWithAnOldNodeListStopsBesideTheBetterCopy(t *testing.T) {
	for _, duration := range []time.Duration{0, time.Minute} {
		checkForcedQuorumBesideTheBetterCopy(t, duration)
	}
}

// After duration, the forced group changes its membership at an index beyond the better copy's log.
func checkForcedQuorumBesideTheBetterCopy(t *testing.T, duration time.Duration) {
	c, oracle, currentConfig := forceQuorumWithAnOldNodeList(t)
	c.waitUntil(3*time.Second, c.areAllShardsServing)
	if duration > 0 {
		c.runFor(duration)
		require.NoError(t, c.getNode(3).host.ChangeReplicas(0, []model.NodeID{3, 2}))
		c.runFor(time.Second)
	}

	c.config, c.shards[0] = currentConfig, oracle
	c.restartAfter(makeForcedQuorum(1, 2), 4)
	c.runFor(5 * time.Second)
	require.False(t, c.areAllShardsServing(), c.formatStatuses())
	require.EqualValues(t, 2, c.sumStats().ConflictingReplicas)

	c.getNode(3).crash()
	c.restartAfter(makeForcedQuorum(1, 2, 3), 4)
	c.waitUntil(3*time.Second, c.areAllShardsServing)
}

// The earlier disk of node 2 stands for the loss of entries that it had reported, but not written.
func TestForcedQuorumFollowsTheBestLogAcrossARollingRestart(t *testing.T) {
	for name, losesEntries := range map[string]bool{"intact log": false, "shortened log": true} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 4, 1)
			c.moveAllShards(1, 2, 3, 4)
			c.runFor(time.Second)
			disk := c.getNode(2).disk.clone()
			c.runFor(time.Second)
			c.getNode(1).crash()
			c.runFor(5 * time.Second)
			c.getNode(3).crash()
			c.getNode(4).crash()
			flags := Override{LostNodes: []model.NodeID{3, 4}, ForceQuorum: true, AcceptDataLoss: losesEntries}
			c.restartAfter(func(n *testNode) { n.override = flags }, 1)
			c.runFor(3 * time.Second)
			if losesEntries {
				c.resetOracle()
			}
			c.restartAfter(func(n *testNode) {
				if n.override = flags; losesEntries {
					n.disk = disk
				}
			}, 2)
			c.runFor(5 * time.Second)
			c.requireConvergence()
			require.ElementsMatch(t, []model.NodeID{1, 2}, c.getNode(1).getFirstStatus().Voters)
		})
	}
}

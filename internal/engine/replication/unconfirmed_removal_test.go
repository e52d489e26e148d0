package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// newClusterWithAddedNodes returns a cluster of nodes 1 to 7, whose shard is on nodes 1 to 3.
func newClusterWithAddedNodes(t *testing.T) *testCluster {
	t.Helper()
	c := newSettledCluster(t, 1, 3, 1)
	for range 4 {
		c.addNode()
	}
	c.runFor(time.Second)
	return c
}

// returnAfterAnOverrideWithoutABranch moves the shard to undoneVoters, and continues it from earlier disks of nodes 1 to 3,
// as an override of an earlier release did. It then starts returnedID, the only node that still knows of the move.
func returnAfterAnOverrideWithoutABranch(t *testing.T, returnedID model.NodeID, undoneVoters ...model.NodeID) *testCluster {
	t.Helper()
	c := newClusterWithAddedNodes(t)
	disks := c.cloneDisks()
	c.runFor(30 * time.Second)
	c.moveAllShards(7, 3, 4)
	c.moveAllShards(undoneVoters...)
	c.runFor(time.Second)
	for _, node := range c.nodes {
		node.crash()
	}
	c.runFor(time.Second) // drops the frames in flight
	undone := c.shards[0]
	c.shards[0] = &shardOracle{digests: map[uint64]uint64{}}
	for index, node := range c.nodes {
		if node.id != returnedID {
			node.disk = disks[index]
			node.start()
		}
	}
	c.waitUntil(5*time.Second, c.areAllShardsServing)
	c.runFor(2 * time.Second)

	recovered, returned := c.shards[0], c.getNode(returnedID)
	c.shards[0] = undone
	returned.start()
	c.shards[0] = recovered
	for _, node := range c.nodes {
		if node != returned {
			c.resetLink(returned, node)
		}
	}
	return c
}

func (c *testCluster) requireStoppedReplicas(ids ...model.NodeID) {
	c.t.Helper()
	for _, id := range ids {
		r := c.getNode(id).getFirstReplica()
		require.NotNil(c.t, r, "node %d\n%s", id, c.formatStatuses())
		require.False(c.t, r.log.isEmpty())
		require.Zero(c.t, r.election.leader)
	}
}

func makeAcceptedLoss(lostNodes ...model.NodeID) func(*testNode) {
	return func(n *testNode) { n.override = Override{LostNodes: lostNodes, AcceptDataLoss: true} }
}

// The oracle fails if the shard continues without a commit that followed the earlier override.
func TestMembershipThatAnEarlierReleaseHasUndoneRemovesNoReplica(t *testing.T) {
	for name, returnedID := range map[string]model.NodeID{"former member": 7, "voter": 4} {
		t.Run(name, func(t *testing.T) {
			c := returnAfterAnOverrideWithoutABranch(t, returnedID, 4, 5, 6)
			c.runFor(3 * time.Second)
			c.requireStoppedReplicas(1, 2, 3)
			require.ElementsMatch(t, []model.NodeID{4, 5, 6}, c.getNode(1).getFirstStatus().AwaitedNodes)

			c.restartAfter(makeAcceptedLoss(4, 5, 6), 1, 2, 3) // The listed nodes still answer.
			c.runFor(3 * time.Second)
			c.requireStoppedReplicas(1, 2, 3)

			for _, node := range c.nodes[3:6] {
				node.crash()
			}
			c.restartAfter(makeSkip(4, 5, 6), 1, 2, 3)
			c.runFor(3 * time.Second)
			c.requireStoppedReplicas(1, 2, 3)

			c.restartAfter(makeAcceptedLoss(4, 5, 6), 1, 2, 3)
			c.waitUntil(5*time.Second, c.areAllShardsServing)
			c.restartAfter(wipeMachine, 4)
			c.restartAfter(keepDisk, 5, 6)
			c.requireConvergence()
			c.restartAfter(clearOverride, 1, 2, 3, 7)
			c.requireConvergence()
		})
	}
}

// electsLeader reports whether node id leads within 10 s. It returns at the election, after which an undone log replaces the recovered one.
func (c *testCluster) electsLeader(id model.NodeID) bool {
	isLeader := func() bool { return c.getNode(id).getFirstStatus().Role == RoleLeader }
	for deadline := c.now + 10*time.Second; c.now < deadline && !isLeader(); {
		c.runFor(100 * time.Microsecond)
	}
	return isLeader()
}

// Voter 4 needs only the empty node 5 and the report of recovered node 3, which is a voter of the undone membership too.
// The oracle fails if the shard continues without a commit that followed the earlier override.
func TestVoterThatAnEarlierReleaseHasUndoneDoesNotLead(t *testing.T) {
	c := returnAfterAnOverrideWithoutABranch(t, 4, 4, 5, 3)
	require.False(t, c.electsLeader(4))
	c.requireStoppedReplicas(1, 2, 3)
	for _, id := range []model.NodeID{1, 3, 2} {
		c.restartAfter(keepDisk, id)
		require.False(t, c.electsLeader(4))
	}

	for _, node := range c.nodes[2:5] {
		node.crash()
	}
	c.restartAfter(makeAcceptedLoss(3, 4, 5), 1, 2)
	c.waitUntil(5*time.Second, c.areAllShardsServing)
	c.restartAfter(wipeMachine, 3, 4, 5)
	c.requireConvergence()
}

// Without node 1, the others cannot tell this from TestVoterThatMissedAMoveReportsToAnEmptiedOne.
func TestUndoneVoterDoesNotLeadWhileARecoveredVoterIsDown(t *testing.T) {
	c := returnAfterAnOverrideWithoutABranch(t, 4, 4, 5, 3)
	c.getNode(1).crash()
	isElected := c.electsLeader(4)
	knownissue.ExpectFailure(t, "A group that an earlier release has undone can elect a leader", func(t require.TestingT) {
		require.False(t, isElected)
	})
}

func TestVoterThatMissedAMoveReportsToAnEmptiedOne(t *testing.T) {
	for name, applyFault := range map[string]func(c *testCluster, restoreDisk func(*testNode)){
		"former voters answer": func(*testCluster, func(*testNode)) {},
		"former voters are down": func(c *testCluster, _ func(*testNode)) {
			c.getNode(1).crash()
			c.getNode(2).crash()
		},
		"both former voters are rolled back, and one is then emptied": func(c *testCluster, restoreDisk func(*testNode)) {
			c.restartAfter(restoreDisk, 1, 2)
			c.runFor(3 * time.Second)
			c.requireStoppedReplicas(1, 2, 3)
			c.restartAfter(wipeMachine, 1)
		},
		"a former voter is rolled back": func(c *testCluster, restoreDisk func(*testNode)) { c.restartAfter(restoreDisk, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithAddedNodes(t)
			disks := c.cloneDisks()
			restoreDisk := func(n *testNode) { n.disk = disks[n.id-1] }
			c.moveAllShards(4, 5, 3)
			c.requireConvergence()
			for _, node := range c.nodes[2:5] {
				node.crash()
			}
			c.runFor(time.Second) // drops the frames in flight
			c.restartAfter(wipeMachine, 5)
			c.restartAfter(restoreDisk, 3)
			c.restartAfter(keepDisk, 4)
			applyFault(c, restoreDisk)
			c.waitUntil(5*time.Second, c.areAllShardsServing)
		})
	}
}

func TestEmptyRestartOfAnUndoneMembershipRemovesNoReplica(t *testing.T) {
	c := returnAfterAnOverrideWithoutABranch(t, 7, 4, 5, 6)
	c.runFor(3 * time.Second)
	c.shards[0] = &shardOracle{digests: map[uint64]uint64{}}
	c.networkDelay = 40 * time.Millisecond // Queries then arrive before the branch has a Base.
	c.restartAfter(makeAcceptedLoss(), 4, 5, 6)
	c.waitUntil(10*time.Second, c.areAllShardsServing)
	c.runFor(3 * time.Second)
	c.requireStoppedReplicas(1, 2, 3)
}

func TestRemovedReplicasStayStoppedUntilTheirGroupHasALeader(t *testing.T) {
	c := newClusterWithAddedNodes(t)
	disks := c.cloneDisks()
	c.moveAllShards(4, 5, 6)
	c.requireConvergence()
	for _, node := range c.nodes[3:6] {
		node.crash()
	}
	c.restartAfter(func(n *testNode) { n.disk = disks[n.id-1] }, 1, 2)
	c.runFor(3 * time.Second)
	c.requireStoppedReplicas(1, 2)
	require.Zero(t, c.sumStats().DataLostReplicas)
	c.restartAfter(keepDisk, 4, 5, 6)
	c.requireConvergence()
}

// Nodes 1 and 7 have missed different memberships, and hear only of the last one.
func TestCopiesOfTwoFormerMembershipsDoNotBothContinue(t *testing.T) {
	c := newClusterWithAddedNodes(t)
	c.getNode(1).crash()
	c.waitUntil(5*time.Second, c.areAllShardsServing)
	c.moveAllShards(2, 3, 4)
	c.moveAllShards(7, 3, 4)
	c.runFor(time.Second)
	c.getNode(7).crash()
	c.moveAllShards(4, 5, 6)
	c.runFor(time.Second)
	for _, node := range c.nodes[1:6] {
		node.crash()
	}
	c.getNode(3).start()
	c.restartAfter(func(n *testNode) {
		n.override = Override{LostNodes: []model.NodeID{2, 3, 4, 5, 6}, ForceQuorum: true, AcceptDataLoss: true}
	}, 1, 7)
	c.runFor(3 * time.Second)
	for _, id := range []model.NodeID{1, 7} {
		require.Equal(t, replicaQuerying, c.getNode(id).getFirstReplica().phase)
	}
}

func TestSingleKeptReplicaContinuesAfterAnAcceptedLoss(t *testing.T) {
	for name, newVoters := range map[string][]model.NodeID{"former voters are lost": {2, 3, 5}, "former voters answer": {4, 5, 6}} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithAddedNodes(t)
			c.getNode(1).crash()
			c.waitUntil(5*time.Second, c.areAllShardsServing)
			c.moveAllShards(2, 3, 7)
			c.moveAllShards(newVoters...)
			c.runFor(time.Second)
			for _, id := range newVoters {
				c.getNode(id).crash()
			}
			c.resetOracle()
			c.restartAfter(keepDisk, 1)
			c.runFor(3 * time.Second)
			c.requireStoppedReplicas(1)
			require.True(t, c.getNode(1).getFirstStatus().IsRemovalUnconfirmed)
			keptIndex := c.getNode(1).getFirstReplica().log.memory.getLastIndex()

			c.restartAfter(makeAcceptedLoss(newVoters...), 1)
			c.waitUntil(5*time.Second, c.areAllShardsServing)
			require.Equal(t, keptIndex, c.getNode(1).getFirstReplica().log.state.branches[0].Base.Index)
			c.restartAfter(wipeMachine, newVoters...)
			c.runFor(5 * time.Second)
			c.requireConvergence()
			require.Zero(t, c.sumStats().DataLostReplicas)
			require.Contains(t, c.getNode(1).getFirstStatus().Voters, model.NodeID(1))
		})
	}
}

package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestAcceptedRollbackAwaitsAnUnlistedNode(t *testing.T) {
	c := newSettledCluster(t, 1, 4, 1)
	disks := map[model.NodeID]testDisk{}
	for _, node := range c.nodes {
		disks[node.id] = node.disk.clone()
	}
	c.moveAllShards(1, 2, 4)
	c.requireConvergence()
	c.getNode(4).crash()
	c.restartAfter(func(n *testNode) { n.disk, n.override.AcceptDataLoss = disks[n.id], true }, 1, 2, 3)
	c.runFor(4 * time.Second)
	require.False(t, c.areAllShardsServing())
	c.restartAfter(func(n *testNode) { n.override.AcceptDataLoss = true }, 4)
	c.requireConvergence()
}

func (c *testCluster) resetOracle() { *c.shards[0] = shardOracle{digests: map[uint64]uint64{}} }

func (c *testCluster) cloneDisks() (disks []testDisk) {
	for _, node := range c.nodes {
		disks = append(disks, node.disk.clone())
	}
	return disks
}

// rollBackBesideLostNodes returns nodes 1 and 2 to disks, and lets them continue without lostNodes.
func (c *testCluster) rollBackBesideLostNodes(disks []testDisk, lostNodes ...model.NodeID) {
	c.resetOracle()
	c.restartAfter(func(n *testNode) {
		n.disk, n.override = disks[n.id-1].clone(), Override{AcceptDataLoss: true, LostNodes: lostNodes}
	}, 1, 2)
}

// requireStoppedUntilEmptied checks that the running node id keeps its replica out of a group that serves on.
func (c *testCluster) requireStoppedUntilEmptied(id model.NodeID) {
	c.t.Helper()
	expected := c.getNode(id).getFirstStatus()
	c.runFor(5 * time.Second)
	actual := c.getNode(id).getFirstStatus()
	require.NotEmpty(c.t, actual.ConflictingNodes, c.formatStatuses())
	require.Equal(c.t, expected.LastIndex, actual.LastIndex)
	require.True(c.t, c.areAllShardsServing())
	c.restartAfter(wipeMachine, id)
	c.requireConvergence()
}

func TestEmptyRestartBesideAFormerMemberContinuesNoEarlierLog(t *testing.T) {
	for _, duration := range []time.Duration{0, 30 * time.Second} {
		c := newSettledCluster(t, 1, 4, 1)
		c.moveAllShards(1, 2, 4)
		c.requireConvergence()
		c.getNode(4).crash()
		c.resetOracle()
		c.restartAfter(func(n *testNode) {
			if n.id != 3 {
				n.disk = newTestDisk()
			}
			n.override.AcceptDataLoss, n.override.LostNodes = true, []model.NodeID{4}
		}, 1, 2, 3)
		c.waitUntil(10*time.Second, c.areAllShardsServing)
		c.runFor(duration)
		c.getNode(4).start()
		c.requireStoppedUntilEmptied(4)
	}
}

func TestVoterThatReturnsAfterAnAcceptedLossIsStopped(t *testing.T) {
	for _, duration := range []time.Duration{0, 2 * time.Minute} { // The second truncates the logs beyond that of node 3.
		for _, hasFlag := range []bool{false, true} {
			t.Run(fmt.Sprintf("duration=%v/flag=%t", duration, hasFlag), func(t *testing.T) {
				c := newSettledCluster(t, 1, 3, 1)
				disks := c.cloneDisks()
				c.runFor(20 * time.Second)
				c.getNode(3).crash()
				c.rollBackBesideLostNodes(disks, 3)
				c.waitUntil(10*time.Second, c.areAllShardsServing)
				c.runFor(duration)
				c.restartAfter(func(n *testNode) { n.override.AcceptDataLoss = hasFlag }, 3)
				c.requireStoppedUntilEmptied(3)
			})
		}
	}
}

func TestOriginalDiskThatReturnsAfterAnAcceptedLossIsStopped(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.isolateNode(3)
	c.runFor(20 * time.Second)
	original := c.getNode(1).disk
	c.restartAfter(func(n *testNode) { n.disk, n.override.AcceptDataLoss = newTestDisk(), true }, 1, 2)
	lagging := c.getNode(3).machines[0].state
	*c.shards[0] = shardOracle{digests: map[uint64]uint64{lagging.index: lagging.digest}}
	clear(c.cutLinks)
	c.waitUntil(20*time.Second, c.isSettled)
	c.restartAfter(func(n *testNode) { n.disk, n.override = original, Override{} }, 1)
	c.requireStoppedUntilEmptied(1)
}

// Before the first commit after the loss, only the acknowledgment itself shows that node 3 has another log.
func TestAcknowledgmentOfAnUndoneCommitIsNotCounted(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	disks := c.cloneDisks()
	c.runFor(20 * time.Second)
	c.isolateNode(3)
	c.rollBackBesideLostNodes(disks, 3)
	c.isLoadStopped = true
	var leader *testNode
	for deadline := c.now + 10*time.Second; leader == nil; c.runFor(100 * time.Microsecond) {
		require.Less(t, c.now, deadline)
		for _, node := range c.nodes[:2] {
			if node.getFirstStatus().Role == RoleLeader {
				leader = node
			}
		}
	}
	c.getNode(3 - leader.id).disk.log.SetStalled(true)
	expected := leader.getFirstStatus().CommitIndex
	clear(c.cutLinks)
	c.runFor(time.Second)
	require.Equal(t, expected, leader.getFirstStatus().CommitIndex, c.formatStatuses())
	c.getNode(3 - leader.id).disk.log.SetStalled(false)
	c.requireStoppedUntilEmptied(3)
}

// Both continuations of the copies have the same terms.
func TestVoterOfAnEarlierAcceptedLossIsStopped(t *testing.T) {
	for _, duration := range []time.Duration{time.Second, time.Minute} {
		c := newSettledCluster(t, 1, 3, 1)
		disks := c.cloneDisks()
		c.getNode(3).crash()
		c.rollBackBesideLostNodes(disks, 3)
		c.waitUntil(10*time.Second, c.areAllShardsServing)
		c.restartAfter(wipeMachine, 3)
		c.runFor(20 * time.Second)
		c.getNode(3).crash()
		c.rollBackBesideLostNodes(disks, 3)
		c.waitUntil(10*time.Second, c.areAllShardsServing)
		c.runFor(duration)
		c.getNode(3).start()
		c.requireStoppedUntilEmptied(3)
	}
}

func TestFormerMemberImposesNoUndoneMembership(t *testing.T) {
	c := newSettledCluster(t, 1, 5, 1)
	c.moveAllShards(1, 2, 3)
	c.requireConvergence()
	disks := c.cloneDisks()
	c.runFor(20 * time.Second)
	c.moveAllShards(3, 4, 5)
	c.moveAllShards(4, 5)
	c.requireConvergence()
	for _, id := range []model.NodeID{3, 4, 5} {
		c.getNode(id).crash()
	}
	c.rollBackBesideLostNodes(disks, 3, 4, 5)
	c.waitUntil(10*time.Second, c.areAllShardsServing)
	c.getNode(3).start()
	c.runFor(5 * time.Second)
	require.True(t, c.areAllShardsServing(), c.formatStatuses())
	require.Len(t, c.getNode(3).host.GetReplicaStatuses(), 1)
}

// newClusterWithALearnerAhead returns a cluster in which only learner 4 runs, and holds commits that voter 3 lacks.
func newClusterWithALearnerAhead(t *testing.T) (c *testCluster, earlierDisks []testDisk) {
	t.Helper()
	c = newSettledCluster(t, 1, 4, 1)
	earlierDisks = c.cloneDisks()
	c.getNode(3).crash()
	c.runFor(5 * time.Second)
	committedIndex := c.getNode(1).getFirstStatus().CommitIndex
	require.NoError(t, c.getNode(1).host.ChangeReplicas(0, []model.NodeID{1, 2, 4}))
	hasCopy := func(status ReplicaStatus) bool { return status.AppliedIndex >= committedIndex }
	for deadline := c.now + 10*time.Second; c.getNode(4).countReplicas(hasCopy) == 0; c.runFor(100 * time.Microsecond) {
		require.Less(t, c.now, deadline)
	}
	c.getNode(2).crash() // so that the promotion cannot commit
	c.runFor(300 * time.Millisecond)
	c.getNode(1).crash()
	require.NotEmpty(t, c.getNode(4).getFirstStatus().Learners)
	return c, earlierDisks
}

// In the next tests, the oracle fails if an entry of the learner is replaced.

func TestForcedQuorumKeepsTheCommitsOfALearner(t *testing.T) {
	for _, survivors := range [][]model.NodeID{{3, 4}, {4}} {
		c, _ := newClusterWithALearnerAhead(t)
		c.restartAfter(makeForcedQuorum([]model.NodeID{1, 2, 3}[:4-len(survivors)]...), survivors...)
		c.requireConvergence()
		require.ElementsMatch(t, survivors, c.getNode(4).getFirstStatus().Voters)
	}
}

func TestAcceptedLossKeepsTheCommitsOfALearner(t *testing.T) {
	c, _ := newClusterWithALearnerAhead(t)
	c.restartAfter(func(n *testNode) {
		if n.override.AcceptDataLoss = true; n.id != 3 {
			wipeMachine(n)
		}
	}, 1, 2, 3)
	c.requireStoppedForDataLoss()
	c.restartAfter(func(n *testNode) { n.override.AcceptDataLoss = true }, 4)
	c.requireConvergence()
}

func TestLearnerThatReturnsAfterAnAcceptedLossIsStopped(t *testing.T) {
	c, disks := newClusterWithALearnerAhead(t)
	c.runFor(time.Minute) // The learner stores its commit index with a checkpoint.
	c.getNode(4).crash()
	c.rollBackBesideLostNodes(disks, 4)
	c.getNode(3).start()
	c.waitUntil(10*time.Second, c.isSettled)
	c.getNode(4).start()
	require.NoError(t, c.getNode(1).host.ChangeReplicas(0, []model.NodeID{1, 2, 4}))
	c.requireStoppedUntilEmptied(4)
}

// Skipping a voter that has lost nothing must not keep it from returning.
func TestRandomSkipsOfIntactVotersCauseNoConflict(t *testing.T) {
	for seed := range *seedCount / 4 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := newSettledCluster(t, seed, 5, 2)
			c.moveAllShards([]model.NodeID{1, 2, 3, 4, 5}[:3+seed%3]...)
			c.networkJitter, c.lossRate, c.duplicationRate = 20*time.Millisecond, 0.05, 0.05
			for range 6 {
				order := c.random.Perm(len(c.nodes))
				lost := c.nodes[order[0]]
				lost.crash()
				for _, index := range order[1 : 2+c.random.IntN(4)] {
					c.runFor(c.drawDuration(50 * time.Millisecond))
					c.restartAfter(func(n *testNode) { n.override.LostNodes = []model.NodeID{lost.id} }, c.nodes[index].id)
				}
				c.runFor(c.drawDuration(3 * time.Second))
				lost.override = Override{}
				lost.start()
				c.runFor(c.drawDuration(3 * time.Second))
				require.Zero(t, c.sumStats().ConflictingReplicas, c.formatStatuses())
			}
			c.networkJitter, c.lossRate, c.duplicationRate = 0, 0, 0
			c.requireConvergence()
		})
	}
}

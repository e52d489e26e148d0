package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/nodehistory"
	"github.com/edgechase/edgechase/internal/engine/recoveryplan"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// In these tests, the oracle fails if a returning node applies an undone entry in the new generation, or if a later commit is lost.

// recoverAnyLoss accepts whatever the plan announces.
func (c *testCluster) recoverAnyLoss() *recoveryplan.ShardPlan {
	c.t.Helper()
	plan := c.planRecovery()
	require.NotEmpty(c.t, plan.Shards, c.formatStatuses())
	return c.recoverShards(plan.Shards[0].Loss)
}

// rollBackAndRecover continues from the earlier disks of ids. The other nodes keep their watermarks, which prove the loss.
func (c *testCluster) rollBackAndRecover(disks []testDisk, ids ...model.NodeID) {
	c.t.Helper()
	c.restoreDisks(disks, ids...)
	for _, id := range ids { // The copies beside cluster.yaml outlast the disks.
		for _, mark := range c.retiredWatermarks {
			c.getNode(id).host.env.history.RaiseWatermark(mark)
		}
	}
	c.recoverShards(recoveryplan.LossCertain)
}

// crashAllNodes remembers their watermarks for rollBackAndRecover.
func (c *testCluster) crashAllNodes() {
	for _, node := range c.nodes {
		if node.host != nil {
			c.retiredWatermarks = append(c.retiredWatermarks, node.host.env.history.ListWatermarks()...)
			node.crash()
		}
	}
	c.runFor(3 * time.Second) // drops the frames in flight
}

func TestVoterThatReturnsWithUndoneCommitsIsReplaced(t *testing.T) {
	for _, duration := range []time.Duration{0, 2 * time.Minute} { // The second truncates the logs beyond that of node 3.
		c := newSettledCluster(t, 1, 3, 1)
		disks := c.cloneDisks()
		c.runFor(time.Minute) // stores the commit indexes
		c.crashAllNodes()
		c.rollBackAndRecover(disks, 1, 2)
		c.runFor(duration)
		c.requireReturn()
	}
}

// A plan without a loss relies on the survivors' disks. The returning node disproves it, and has the only copy of those commits.
func TestVoterThatDisprovesAPlanWithoutALossKeepsItsData(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	disks := c.cloneDisks()
	c.runFor(time.Minute)
	c.crashAllNodes()
	c.resetOracle()
	c.restoreDisks(disks, 1, 2)
	c.recoverShards(recoveryplan.LossNone)
	c.getNode(3).start()
	c.requireSealedReplica(3)
	require.Equal(t, []model.NodeID{3}, c.recoverShards(recoveryplan.LossCopies).ReplacedNodes)
	c.requireReturn()
}

func (c *testCluster) requireSealedReplica(id model.NodeID) {
	c.t.Helper()
	expected := c.getNode(id).getFirstStatus()
	c.runFor(5 * time.Second)
	actual := c.getNode(id).getFirstStatus()
	require.True(c.t, actual.IsSealed, c.formatStatuses())
	require.Equal(c.t, expected.LastIndex, actual.LastIndex)
	require.True(c.t, c.areAllShardsServing())
}

func TestOriginalDiskThatReturnsAfterARecoveryIsReplaced(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.isolateNode(3)
	c.runFor(3 * time.Second)
	disks := c.cloneDisks()
	c.restartAfter(wipeMachine, 1, 2)
	clear(c.cutLinks)
	c.recoverAnyLoss()
	c.requireConvergence()
	c.restoreDisks(disks, 1)
	c.requireReturn()
}

func TestRowsThatReturnAfterAnEmptyStartAreReplaced(t *testing.T) {
	for name, prepareDisk := range map[string]func(*testNode){"rows deleted": deleteRows, "machines wiped": wipeMachine} {
		for _, duration := range []time.Duration{0, 30 * time.Second} {
			t.Run(fmt.Sprint(name, "/", duration), func(t *testing.T) {
				c := newCheckpointedCluster(t, 4, 1)
				c.moveAllShards(1, 2, 4) // Node 3 is a former member.
				c.runFor(time.Minute)
				c.crashNodes(4)
				c.restartAfter(prepareDisk, 1, 2)
				c.recoverShards(recoveryplan.LossTotal)
				c.runFor(duration)
				c.requireReturn()
			})
		}
	}
}

// The log and the rows of one node can be from different generations.
func TestPartOfADiskThatReturnsFromAnEarlierGenerationIsNotUsed(t *testing.T) {
	for _, isLog := range []bool{false, true} {
		c := newSettledCluster(t, 1, 3, 1)
		disks := c.cloneDisks()
		c.runFor(time.Minute)
		c.crashAllNodes()
		undone := c.getNode(3).disk.clone()
		c.rollBackAndRecover(disks, 1, 2)
		c.requireReturn()
		c.runFor(time.Minute)
		c.restartAfter(func(n *testNode) {
			if isLog {
				n.disk.log = undone.log
			} else {
				n.disk.rows = undone.rows
			}
		}, 3)
		c.requireReturn()
	}
}

// Node 3 has led the old generation, and is heard before the first commit of the new one.
func TestAcknowledgmentOfAnUndoneCommitIsNotCounted(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.isolateNode(1)
	c.runFor(3 * time.Second)
	for _, node := range c.nodes[1:] {
		node.isPaused = true
	}
	run := c.sealReplicas(c.planRecovery())
	c.getNode(1).disk.log.SetStalled(true)
	_, err := c.sendRequests(run)
	require.NoError(t, err)
	clear(c.cutLinks)
	for _, node := range c.nodes[1:] {
		node.resume()
	}
	c.runFor(time.Second)
	require.Zero(t, c.getNode(2).getFirstStatus().Generation, "a crash could still undo the generation")
	c.getNode(1).disk.log.SetStalled(false)
	c.requireReturn()
	require.Equal(t, run.GetFinalPlan().Generation, c.getNode(2).getFirstStatus().Generation)
}

// Both continuations of the copies have the same terms, and the second knows nothing of the first.
func TestVoterOfAnEarlierRecoveryIsReplaced(t *testing.T) {
	for _, duration := range []time.Duration{time.Second, time.Minute} {
		c := newSettledCluster(t, 1, 3, 1)
		disks := c.cloneDisks()
		c.runFor(5 * time.Second)
		for _, duration := range []time.Duration{20 * time.Second, duration} {
			c.crashAllNodes()
			c.rollBackAndRecover(disks, 1, 2)
			c.runFor(duration)
			c.requireReturn()
		}
	}
}

func TestLearnerThatReturnsWithUndoneCommitsIsReplaced(t *testing.T) {
	c, disks := newClusterWithALearnerAhead(t)
	c.runFor(time.Minute) // The learner stores its commit index with a checkpoint.
	c.crashAllNodes()
	c.rollBackAndRecover(disks, 1, 2, 3)
	require.NoError(t, c.findServingMachine(0).node.host.ChangeReplicas(0, []model.NodeID{1, 2, 4}))
	c.requireReturn()
}

// moveWithoutNode3 moves the shard from nodes 1 to 3 to nodes 4 to 6, after recoveryCount recoveries that raise its term. It stops all nodes.
func moveWithoutNode3(t *testing.T, recoveryCount int) *testCluster {
	t.Helper()
	c := newClusterWithAddedNodes(t)
	c.crashNodes(3)
	for range recoveryCount {
		c.crashNodes(1)
		c.recoverAnyLoss()
		c.restartAfter(wipeMachine, 1)
		c.moveAllShards(1, 2)
	}
	c.moveAllShards(4, 5, 6)
	c.runFor(time.Minute) // stores the commit indexes
	c.crashAllNodes()
	return c
}

func (c *testCluster) continueFromNode3(emptiedNodes ...model.NodeID) {
	c.restartAfter(wipeMachine, emptiedNodes...)
	c.getNode(3).start()
	require.EqualValues(c.t, 3, c.recoverShards(recoveryplan.LossPossible).Source)
	c.runFor(time.Second)
}

func TestUndoneMembershipWithAHigherTermRemovesNoReplica(t *testing.T) {
	c := moveWithoutNode3(t, 4)
	c.continueFromNode3(2, 4, 5, 6, 7)
	c.getNode(1).start()
	for _, node := range c.nodes[1:] {
		c.resetLink(c.getNode(1), node)
	}
	c.requireReturn()
	require.ElementsMatch(t, []model.NodeID{1, 2, 3}, c.getNode(3).getFirstStatus().Voters)
}

func TestVotersOfAnUndoneMembershipFormNoSecondGroup(t *testing.T) {
	for _, recoveryCount := range []int{0, 4} {
		for name, stoppedNodes := range map[string][]model.NodeID{"all run": nil, "an observer runs": {1, 2, 3}, "none runs": {1, 2, 3, 7}} {
			t.Run(fmt.Sprint(recoveryCount, "/", name), func(t *testing.T) {
				c := moveWithoutNode3(t, recoveryCount)
				c.continueFromNode3(1, 2, 7)
				expected := c.getNode(3).getFirstStatus().Generation
				c.crashNodes(stoppedNodes...)
				c.restartAfter(keepDisk, 4, 5, 6)
				hasServed := false
				for deadline := c.now + 3*time.Second; c.now < deadline; c.runFor(time.Millisecond) {
					leader := c.findServingMachine(0)
					hasServed = hasServed || leader != nil && leader.group.GetGeneration() != expected
				}
				c.requireReturn()
				require.ElementsMatch(t, []model.NodeID{1, 2, 3}, c.getNode(3).getFirstStatus().Voters)
				if name != "none runs" {
					require.False(t, hasServed)
				}
			})
		}
	}
}

func TestVotersOfAnUndoneMembershipServeNothingBeforeTheFirstContact(t *testing.T) {
	c := moveWithoutNode3(t, 0)
	c.continueFromNode3(1, 2, 7)
	c.crashNodes(1, 2, 3, 7)
	c.restartAfter(keepDisk, 4, 5, 6)
	c.runFor(5 * time.Second)
	knownissue.ExpectFailure(t, "Lost nodes that return with a quorum, and reach no survivor, serve undone rows", func(t require.TestingT) {
		require.False(t, c.areAllShardsServing())
	})
}

func TestResumedUndoneGroupStopsBesideARestartedSurvivor(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.crashNodes(3)
	c.runFor(2 * time.Second)
	for _, node := range c.nodes[:2] {
		node.isPaused = true
	}
	c.getNode(3).start()
	expected := c.recoverShards(recoveryplan.LossPossible).Generation.Number
	c.restartAfter(keepDisk, 3)
	c.runFor(time.Second)
	for _, node := range c.nodes[:2] {
		node.inputs = nil // drops the frames that node 3 has sent
		node.resume()
	}
	c.runFor(time.Second)
	require.Equal(t, expected, c.getNode(1).getFirstStatus().Generation)
	require.Zero(t, c.sumStats().ConflictingReplicas)
	c.requireReturn()
}

func TestPausedQuorumServesNothingAfterARecovery(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.moveLeader(1)
	for _, node := range c.nodes[:2] {
		node.isPaused = true
	}
	expected := c.recoverShards(recoveryplan.LossPossible).Generation.Number
	c.isolateNode(3)
	for _, node := range c.nodes[:2] {
		node.inputs = nil // The links were reset.
		node.resume()
	}
	for step := range 1000 {
		if step == 300 {
			clear(c.cutLinks)
		}
		c.runFor(time.Millisecond)
		require.Equal(t, expected, c.findServingMachine(0).group.GetGeneration())
	}
	c.requireReturn()
}

// No member of the paused group is a survivor, so their answers to each other prove nothing.
func TestWhollyPausedGroupServesNothingAfterARecovery(t *testing.T) {
	for _, members := range [][]model.NodeID{{1, 2, 3}, {1}} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			c := newSettledCluster(t, 1, 7, 1)
			c.moveAllShards(members...)
			c.runFor(10 * time.Second)
			pausedNodes := c.nodes[:len(members)]
			for _, node := range pausedNodes {
				node.isPaused = true
			}
			expected := c.recoverShards(recoveryplan.LossTotal).Generation.Number
			for _, node := range pausedNodes {
				for _, survivor := range c.nodes[len(members):] {
					c.cutLinks[link{survivor.id, node.id}] = true
				}
				node.inputs = nil // The links were reset.
				node.resume()
			}
			for range 400 {
				c.runFor(time.Millisecond)
				require.Equal(t, expected, c.findServingMachine(0).group.GetGeneration())
			}
			clear(c.cutLinks)
			c.requireReturn()
		})
	}
}

// Observer 4 keeps watermarks whose terms are above those of the last generation.
func TestUndoneWatermarkStopsNoReplica(t *testing.T) {
	c := newSettledCluster(t, 1, 4, 1)
	c.crashNodes(3)
	for range 2 {
		c.crashNodes(1)
		c.recoverAnyLoss()
		c.restartAfter(wipeMachine, 1)
		c.moveAllShards(1, 2)
	}
	c.runFor(2 * time.Second)
	observer := c.getNode(4).host.env.history.(*nodehistory.State)
	c.crashAllNodes()
	c.continueFromNode3()
	c.restartAfter(wipeMachine, 1, 2, 4)
	for _, mark := range observer.ListWatermarks() {
		c.getNode(4).host.env.history.RaiseWatermark(mark)
	}
	c.requireConvergence()
	c.restartAfter(keepDisk, 1, 2, 3)
	c.requireConvergence()
}

func TestObserverOfALaterGenerationStopsEarlierDisks(t *testing.T) {
	c := newSettledCluster(t, 1, 4, 1)
	c.isLoadStopped = true
	c.runFor(2 * time.Second)
	disks := c.cloneDisks()
	c.crashNodes(3)
	c.restartAfter(keepDisk, 1, 2)
	c.recoverShards(recoveryplan.LossNone)
	c.runFor(2 * time.Second)
	c.restoreDisks(disks, 1, 2, 3)
	c.requireStoppedForDataLoss()
	c.isLoadStopped = false
	c.recoverShards(recoveryplan.LossCertain)
	c.requireReturn()
}

// recoverWithAnOldNodeList continues from former member 3, which has never heard of node 4.
func recoverWithAnOldNodeList(t *testing.T) (c *testCluster, startNode4 func()) {
	t.Helper()
	c = newSettledCluster(t, 1, 3, 1)
	disks, staleConfig := c.cloneDisks(), *c.config
	c.addNode()
	c.moveAllShards(1, 2, 4)
	c.runFor(time.Minute)
	c.crashAllNodes()
	currentConfig := c.config
	c.config = &staleConfig
	c.restoreDisks(disks, 3)
	c.recoverShards(recoveryplan.LossPossible)
	return c, func() {
		c.config = currentConfig
		c.getNode(4).start()
	}
}

func TestRecoveryWithAnOldNodeListKeepsTheBetterCopy(t *testing.T) {
	for _, duration := range []time.Duration{0, time.Minute} {
		c, startNode4 := recoverWithAnOldNodeList(t)
		c.runFor(duration)
		original := c.oracles[oracleKey{}]
		startNode4()
		c.requireSealedReplica(4)
		require.Equal(t, []model.NodeID{4}, c.planRecovery().Shards[0].ReplacedNodes)
		c.crashNodes(3)
		require.EqualValues(t, 4, c.recoverShards(recoveryplan.LossPossible).Source)
		require.Equal(t, original.digests[original.lastIndex-10], c.shards[0].digests[original.lastIndex-10])
		c.requireReturn()
	}
}

func TestSealedCopyOutsideTheGroupBlocksNoRestartOfItsOnlyVoter(t *testing.T) {
	c, startNode4 := recoverWithAnOldNodeList(t)
	c.moveAllShards(3)
	startNode4()
	c.restartAfter(keepDisk, 1, 2, 3)
	c.requireSealedReplica(4)
}

func TestRecoveryWithAnOldNodeListServesNoOldRows(t *testing.T) {
	c, _ := recoverWithAnOldNodeList(t)
	knownissue.ExpectFailure(t, "A recovery with an old cluster.yaml serves an old copy", func(t require.TestingT) {
		require.False(t, c.areAllShardsServing())
	})
}

package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/nodehistory"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func makeSkip(lostNodes ...model.NodeID) func(*testNode) {
	return func(n *testNode) { n.override = Override{LostNodes: lostNodes} }
}

func clearOverride(n *testNode) { n.override = Override{} }

func TestUnusedBranchCausesNoConflict(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.getNode(2).crash()
	c.getNode(3).crash()
	c.restartAfter(makeSkip(2, 3), 1)
	c.runFor(2 * time.Second)
	c.getNode(1).crash()
	c.restartAfter(makeSkip(1), 2, 3)
	c.waitUntil(5*time.Second, c.areAllShardsServing)
	c.restartAfter(clearOverride, 1)
	c.requireConvergence()
	c.restartAfter(clearOverride, 1, 2, 3)
	c.requireConvergence()
}

// Node 3 has missed the skips, and the watermarks of nodes 1 and 2 outlast their disks.
func TestForcedQuorumSupersedesTheTermsOfSkips(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.getNode(3).crash()
	for range 3 {
		c.restartAfter(makeSkip(3), 1, 2)
		c.waitUntil(5*time.Second, c.areAllShardsServing)
	}
	undoneTerm := c.getNode(1).getFirstStatus().Term
	c.getNode(1).crash()
	c.getNode(2).crash()
	c.resetOracle()
	c.restartAfter(makeForcedQuorum(1, 2), 3)
	c.waitUntil(5*time.Second, c.areAllShardsServing)
	require.Greater(t, c.getNode(3).getFirstStatus().Term, undoneTerm)
}

// moveWithoutNode3 moves the shard from nodes 1 to 3 to nodes 4 to 6, after lossCount forced
// quorums that raise its term. It stops all nodes.
func moveWithoutNode3(t *testing.T, lossCount int) *testCluster {
	t.Helper()
	c := newSettledCluster(t, 1, 3, 1)
	for range 3 {
		c.addNode()
	}
	c.runFor(time.Second)
	c.getNode(3).crash()
	for range lossCount {
		c.getNode(1).crash()
		c.restartAfter(makeForcedQuorum(1, 3), 2)
		c.waitUntil(5*time.Second, c.areAllShardsServing)
		c.restartAfter(func(n *testNode) { n.disk, n.override = newTestDisk(), Override{} }, 1)
		c.moveAllShards(1, 2)
	}
	c.moveAllShards(4, 5, 6)
	c.runFor(time.Minute) // stores the commit indexes
	for _, node := range c.nodes {
		node.crash()
		clearOverride(node)
	}
	return c
}

func (c *testCluster) continueFromNode3(lostNodes []model.NodeID, emptiedNodes ...model.NodeID) {
	c.shards[0] = &shardOracle{digests: map[uint64]uint64{}}
	c.restartAfter(func(n *testNode) {
		if n.override = (Override{AcceptDataLoss: true, LostNodes: lostNodes}); n.id != 3 {
			wipeMachine(n)
		}
	}, append(emptiedNodes, 3)...)
	c.waitUntil(10*time.Second, c.areAllShardsServing)
	c.runFor(time.Second)
}

func TestUndoneMembershipWithAHigherTermRemovesNoReplica(t *testing.T) {
	c := moveWithoutNode3(t, 4)
	c.continueFromNode3([]model.NodeID{1}, 2, 4, 5, 6)
	c.getNode(1).start()
	for _, node := range c.nodes[1:] {
		c.resetLink(c.getNode(1), node)
	}
	c.requireConvergence()
	require.Equal(t, []model.NodeID{1, 2, 3}, c.getNode(3).getFirstStatus().Voters)
}

func TestVotersOfAnUndoneMembershipFormNoSecondGroup(t *testing.T) {
	for _, lossCount := range []int{0, 4} {
		for _, startsFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("losses=%d/first=%t", lossCount, startsFirst), func(t *testing.T) {
				c := moveWithoutNode3(t, lossCount)
				undone := c.shards[0]
				c.continueFromNode3([]model.NodeID{4, 5, 6}, 1, 2)
				recovered := c.shards[0]
				if startsFirst {
					for _, node := range c.nodes[:3] {
						node.crash()
					}
				}
				c.shards[0] = undone
				c.restartAfter(keepDisk, 4, 5, 6)
				c.shards[0] = recovered
				if startsFirst {
					c.runFor(3 * time.Second)
					c.restartAfter(clearOverride, 1, 2, 3)
				}
				c.runFor(5 * time.Second)
				stats := c.sumStats()
				require.EqualValues(t, 1, stats.Leaders, c.formatStatuses())
				require.EqualValues(t, 3, stats.ConflictingReplicas, c.formatStatuses())
				if lossCount == 0 || !startsFirst { // Otherwise each group has a branch that the other lacks, and either may stop.
					require.LessOrEqual(t, c.findServingMachine(0).node.id, model.NodeID(3))
				}
			})
		}
	}
}

// Observer 4 keeps a watermark whose term is above that of the forced quorum.
func TestUndoneWatermarkStopsNoReplica(t *testing.T) {
	c := newSettledCluster(t, 1, 4, 1)
	c.getNode(3).crash()
	for range 2 {
		c.getNode(1).crash()
		c.restartAfter(makeForcedQuorum(1, 3), 2)
		c.waitUntil(5*time.Second, c.areAllShardsServing)
		c.restartAfter(func(n *testNode) { n.disk, n.override = newTestDisk(), Override{} }, 1)
		c.moveAllShards(1, 2)
	}
	c.runFor(2 * time.Second)
	c.getNode(1).crash()
	c.getNode(2).crash()
	observer := c.getNode(4).host.env.history
	c.getNode(4).crash()
	c.resetOracle()
	c.restartAfter(makeForcedQuorum(1, 2, 4), 3)
	c.waitUntil(5*time.Second, c.areAllShardsServing)
	c.restartAfter(func(n *testNode) { n.disk, n.override = newTestDisk(), Override{} }, 1, 2, 4)
	for _, mark := range observer.(*nodehistory.State).ListWatermarks() {
		c.getNode(4).host.env.history.RaiseWatermark(mark)
	}
	c.moveAllShards(1, 2, 3)
	c.restartAfter(clearOverride, 1, 2, 3)
	c.requireConvergence()
}

func TestWatermarkOfALaterBranchStopsEarlierDisks(t *testing.T) {
	c := newSettledCluster(t, 1, 4, 1)
	c.isLoadStopped = true
	c.runFor(2 * time.Second)
	disks := c.cloneDisks()
	c.getNode(3).crash()
	c.restartAfter(makeSkip(3), 1, 2)
	c.waitUntil(5*time.Second, c.areAllShardsServing)
	c.runFor(2 * time.Second)
	c.restartAfter(func(n *testNode) { n.disk, n.override = disks[n.id-1], Override{} }, 1, 2, 3)
	c.requireStoppedForDataLoss()
}

func TestVotersOfAnUndoneMembershipServeNothingBeforeTheFirstContact(t *testing.T) {
	c := moveWithoutNode3(t, 0)
	undone := c.shards[0]
	c.continueFromNode3([]model.NodeID{4, 5, 6}, 1, 2)
	for _, node := range c.nodes[:3] {
		node.crash()
	}
	c.shards[0] = undone
	c.restartAfter(keepDisk, 4, 5, 6)
	c.runFor(5 * time.Second)
	knownissue.ExpectFailure(t, "Listed nodes that return with a quorum serve undone rows", func(t require.TestingT) {
		require.False(t, c.areAllShardsServing())
	})
}

package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// testHistory is the disks of all nodes, with the oracles of what they have committed.
type testHistory struct {
	disks   []testDisk
	oracles []*shardOracle
}

// startNewHistory restarts all nodes with empty disks, and returns the previous history.
func (c *testCluster) startNewHistory() (previous testHistory) {
	previous.oracles, c.shards = c.shards, nil
	for range previous.oracles {
		c.shards = append(c.shards, &shardOracle{digests: map[uint64]uint64{}})
	}
	for _, node := range c.nodes {
		node.crash()
		previous.disks, node.disk = append(previous.disks, node.disk), newTestDisk()
	}
	c.runFor(time.Second) // drops the frames in flight
	for _, node := range c.nodes {
		node.start()
	}
	c.requireConvergence()
	return previous
}

func (c *testCluster) countServingHistories() int {
	clusters := map[uint64]bool{}
	for _, node := range c.nodes {
		for _, r := range node.host.replicas.open {
			if r.driver.leadership != nil {
				clusters[r.log.state.history.Cluster] = true
			}
		}
	}
	return len(clusters)
}

func TestOriginalDisksReturnOneAtATime(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := newSettledCluster(t, seed, []int{3, 4, 6, 12}[seed%4], 4)
			c.runFor(c.drawDuration(8 * time.Second))
			original := c.startNewHistory()
			for range seed % 3 { // raises the terms of the new history
				for _, node := range c.nodes {
					node.restartWithDisk(node.disk)
				}
				c.requireConvergence()
			}
			c.shards = original.oracles
			for returnedCount, index := range c.random.Perm(len(c.nodes)) {
				require.Equal(t, returnedCount > 0, c.sumStats().ConflictingReplicas > 0, c.formatStatuses())
				c.nodes[index].restartWithDisk(original.disks[index])
				for range 40 {
					c.runFor(100 * time.Millisecond)
					require.LessOrEqual(t, c.countServingHistories(), 1)
				}
			}
			c.requireConvergence()
			require.Zero(t, c.sumStats().DataLostReplicas)
		})
	}
}

func TestOneForeignDiskStopsOnlyItsNodeAndStaysIntact(t *testing.T) {
	c := newCheckpointedCluster(t, 3, 2)
	original := c.startNewHistory()
	c.addNode()
	c.moveAllShards(2, 3, 4) // a removal that must not destroy the other history's replica
	c.requireConvergence()
	c.getNode(1).restartWithDisk(original.disks[0])
	expected := c.getNode(1).getFirstStatus()
	c.runFor(10 * time.Second)
	require.NotNil(t, c.findServingMachine(0))
	actual := c.getNode(1).getFirstStatus()
	require.NotEmpty(t, actual.ConflictingNodes)
	require.Equal(t, expected.Term, actual.Term)
	require.Equal(t, expected.LastIndex, actual.LastIndex)
}

func TestHistoriesWithoutACommonNodeSuspendEachOther(t *testing.T) {
	c := newCheckpointedCluster(t, 6, 2)
	original := c.startNewHistory()
	c.shards = original.oracles
	returnDisk := func(n *testNode) { n.disk = original.disks[n.id-1] }
	c.restartAfter(returnDisk, c.config.GetInitialReplicas(0)...)
	c.runFor(2 * time.Second)
	require.Zero(t, c.countServingHistories())
	c.restartAfter(returnDisk, c.config.GetInitialReplicas(1)...)
	c.requireConvergence()
}

func TestLogAndRowsOfDifferentHistoriesAreRefused(t *testing.T) {
	state := durableState{history: historyID{Cluster: 7, Shard: 9}}
	rows := checkpoint{applied: position{Term: 2, Index: 5}, history: getLegacyHistory()}
	require.ErrorIs(t, state.loadHistory(&rows, true), ErrHistoryConflict)
}

func TestEmptyDiskIsNotBoundByTheFirstHistoryThatItHears(t *testing.T) {
	c := newCheckpointedCluster(t, 3, 2)
	foreign := c.startNewHistory()
	original := c.getNode(1).disk
	c.getNode(2).crash()
	c.getNode(1).restartWithDisk(foreign.disks[0])
	c.getNode(3).restartWithDisk(newTestDisk())
	c.runFor(2 * time.Second)
	c.getNode(2).start()
	c.runFor(2 * time.Second)
	c.getNode(1).restartWithDisk(original)
	c.requireConvergence()
}

// Nodes 1 and 2 have joined a second history, whose first election waits for node 3.
func TestInterruptedCreationDoesNotContinueAReturnedHistory(t *testing.T) {
	for _, restarted := range [][]model.NodeID{nil, {1, 2}} {
		c := newCheckpointedCluster(t, 3, 1)
		var original []testDisk
		c.restartAfter(func(n *testNode) { original, n.disk = append(original, n.disk), newTestDisk() }, 1, 2, 3)
		c.getNode(3).disk.log.SetStalled(true)
		c.waitUntil(2*time.Second, func() bool { return c.sumStats().RecoveringReplicas == 1 })
		c.getNode(3).restartWithDisk(original[2])
		c.restartAfter(keepDisk, restarted...)
		c.requireStoppedForDataLoss()
		c.restartAfter(func(n *testNode) { n.disk = original[n.id-1] }, 1, 2)
		c.requireConvergence()
	}
}

func TestEmptyDiskIsNotBoundByTheMembershipOfAnotherHistory(t *testing.T) {
	for name, foreignVoters := range map[string][]model.NodeID{"member": {1, 3, 4}, "removed": {1, 2, 4}} {
		for _, restarted := range [][]model.NodeID{nil, {3}} {
			t.Run(fmt.Sprint(name, restarted), func(t *testing.T) {
				c := newSettledCluster(t, 1, 3, 2)
				c.addNode()
				c.moveAllShards(foreignVoters...)
				c.requireConvergence()
				foreign := c.startNewHistory()
				original := c.getNode(1).disk
				c.getNode(2).crash()
				c.getNode(4).crash()
				c.getNode(1).restartWithDisk(foreign.disks[0])
				c.getNode(3).restartWithDisk(newTestDisk())
				c.runFor(2 * time.Second)
				require.ElementsMatch(t, foreignVoters, c.getNode(3).host.slots[0].state.newestMembership.Voters)
				c.restartAfter(keepDisk, restarted...)
				c.getNode(1).restartWithDisk(original)
				c.restartAfter(keepDisk, 2, 4)
				c.requireConvergence()
			})
		}
	}
}

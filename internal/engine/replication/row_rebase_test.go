package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func (c *testCluster) restartAllWithAcceptedLoss() {
	c.resetOracle()
	c.restartAfter(func(n *testNode) { n.override.AcceptDataLoss = true }, 1, 2, 3)
	c.requireConvergence()
}

func TestAcceptedLossContinuesALeaderWithoutRowsOrQuorum(t *testing.T) {
	c := newCheckpointedCluster(t, 3, 1)
	c.disableRetainedLogs()
	c.getNode(3).crash()
	c.runFor(2 * time.Minute) // truncates the other logs beyond that of node 3
	c.restartAfter(deleteRows, 1)
	c.restartAfter(wipeMachine, 2)
	c.restartAfter(keepDisk, 3)
	c.runFor(5 * time.Second)
	c.restartAllWithAcceptedLoss()
}

// The former leader's log ends with committed entries beyond its stored commit index, and then with entries that were replaced.
func TestRebaseAppliesExactlyTheCommittedEntries(t *testing.T) {
	c := newCheckpointedCluster(t, 3, 1)
	c.disableRetainedLogs()
	c.isolateNode(1)
	c.runFor(400 * time.Millisecond)
	isolated := c.getNode(1).getFirstStatus()
	c.getNode(1).crash()
	clear(c.cutLinks)
	c.waitUntil(5*time.Second, c.areAllShardsServing)
	nextTerm := c.findServingMachine(0).leadership.term
	c.runFor(2 * time.Minute)
	original := c.shards[0].digests
	c.restartAfter(deleteRows, 2, 3)
	c.getNode(1).start()
	require.Less(t, c.getNode(1).getFirstStatus().CommitIndex, isolated.CommitIndex)
	require.Less(t, isolated.CommitIndex+2, isolated.LastIndex)
	require.Less(t, isolated.Term, nextTerm)
	c.runFor(5 * time.Second)
	c.restartAllWithAcceptedLoss()
	for index := isolated.CommitIndex; index <= isolated.LastIndex; index++ {
		if digest, isApplied := c.shards[0].digests[index]; isApplied || index == isolated.CommitIndex {
			require.Equal(t, original[index], digest, "index %d", index)
		}
	}
}

func TestRowsThatReturnAfterTheirAcceptedLossAreStopped(t *testing.T) {
	c := newCheckpointedCluster(t, 3, 1)
	original := c.getNode(3).disk.clone()
	c.restartAfter(deleteRows, 1, 2, 3)
	c.restartAllWithAcceptedLoss()
	c.restartAfter(func(n *testNode) { n.disk, n.override = original, Override{} }, 3)
	c.requireStoppedUntilEmptied(3)
}

func TestAcceptedLossOfAllRowsSkipsAListedNode(t *testing.T) {
	c := newCheckpointedCluster(t, 3, 1)
	c.getNode(3).crash()
	c.resetOracle()
	c.restartAfter(func(n *testNode) {
		deleteRows(n)
		n.override = Override{AcceptDataLoss: true, LostNodes: []model.NodeID{3}}
	}, 1, 2)
	c.waitUntil(10*time.Second, c.areAllShardsServing)
	c.getNode(3).start()
	c.requireStoppedUntilEmptied(3)
}

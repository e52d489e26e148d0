package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func TestOldDiskBesideAnEmptyOneStopsTheShard(t *testing.T) {
	for name, secondDisk := range map[string]func(*testNode) testDisk{
		"empty": func(*testNode) testDisk { return newTestDisk() },
		"old":   func(n *testNode) testDisk { return n.disk.clone() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 4, 1)
			c.isolateNode(3)
			first, second := c.getNode(1).disk.clone(), secondDisk(c.getNode(2))
			c.runFor(3 * time.Second)
			original := c.getNode(1).disk
			c.getNode(1).restartWithDisk(first)
			c.getNode(2).restartWithDisk(second)
			clear(c.cutLinks)
			c.requireStoppedForDataLoss()
			c.getNode(1).restartWithDisk(original)
			c.requireConvergence()
		})
	}
}

// Until node 3 hears from the new node 1, it accepts the delayed appends of the old one.
func TestEmptiedReplicaWaitsUntilEarlierIncarnationsAreRevoked(t *testing.T) {
	c := newTestCluster(t, 1, 3, 1)
	isAdmitted := func(id model.NodeID) bool { return c.getNode(id).host.findReplica(0).phase == replicaRunning }
	for !isAdmitted(3) {
		c.runFor(100 * time.Microsecond)
	}
	c.cutLinks[link{1, 3}], c.cutLinks[link{3, 1}] = true, true
	c.restartAfter(wipeMachine, 1, 2)
	c.runFor(3 * time.Second)
	require.False(t, isAdmitted(2))
	clear(c.cutLinks)
	c.requireConvergence()
}

// No node that answers has heard of the commits, so the disks equal those of a cluster that never made them.
func TestRollbackOfTheLastCommitsStopsTheShard(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.isolateNode(3)
	disks := c.cloneDisks()
	c.runFor(time.Second)
	c.resetOracle()
	c.restartAfter(func(n *testNode) { n.disk = disks[n.id-1] }, 1, 2)
	clear(c.cutLinks)
	c.runFor(5 * time.Second)
	knownissue.ExpectFailure(t, "A rollback of two disks undoes the last commits unnoticed", func(t require.TestingT) {
		require.False(t, c.areAllShardsServing())
	})
}

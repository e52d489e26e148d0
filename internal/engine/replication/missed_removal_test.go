package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/recoveryplan"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func TestOldDisksOfFormerMembersServeNothingWhileTheMembersAreDown(t *testing.T) {
	c := newClusterWithAddedNodes(t)
	disks := c.cloneDisks()
	c.moveAllShards(4, 5, 6)
	c.requireConvergence()
	c.crashNodes(4, 5, 6)
	c.restartAfter(func(n *testNode) { n.disk = disks[n.id-1] }, 1, 2)
	for range 300 {
		c.runFor(10 * time.Millisecond)
		require.False(t, c.areAllShardsServing())
	}
	require.Zero(t, c.sumStats().DataLostReplicas)
	c.restartAfter(keepDisk, 4, 5, 6)
	c.requireConvergence()
}

// Node 1 learns of its removal from nodes 2 and 3, which have no replica either.
func TestLastCopyOnAFormerMemberIsKeptForARecovery(t *testing.T) {
	c := newClusterWithAddedNodes(t)
	c.crashNodes(1)
	c.waitUntil(5*time.Second, c.areAllShardsServing)
	c.moveAllShards(2, 3, 7)
	c.moveAllShards(4, 5, 6)
	c.runFor(time.Second)
	c.crashNodes(4, 5, 6)
	c.restartAfter(keepDisk, 1)
	c.runFor(3 * time.Second)
	require.False(t, c.areAllShardsServing())
	plan := c.planRecovery()
	require.Len(t, plan.Shards, 1)
	knownissue.ExpectFailure(t, "A former member deletes the last copy of a shard", func(t require.TestingT) {
		require.Equal(t, recoveryplan.LossCertain, plan.Shards[0].Loss)
	})
}

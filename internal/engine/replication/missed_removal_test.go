package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/recoveryplan"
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

// missRemoval lets node 1 learn of its removal from nodes 2 and 3, which have no replica either.
func missRemoval(t *testing.T) *testCluster {
	c := newClusterWithAddedNodes(t)
	c.crashNodes(1)
	c.waitUntil(5*time.Second, c.areAllShardsServing)
	c.moveAllShards(2, 3, 7)
	c.moveAllShards(4, 5, 6)
	c.runFor(time.Second)
	c.crashNodes(4, 5, 6)
	for range 2 {
		c.restartAfter(keepDisk, 1)
		c.runFor(3 * time.Second)
		require.False(t, c.areAllShardsServing())
		require.False(t, c.getNode(1).getFirstReplica().log.isEmpty())
	}
	return c
}

func TestLastCopyOnAFormerMemberIsKeptForARecovery(t *testing.T) {
	c := missRemoval(t)
	require.EqualValues(t, 1, c.recoverShards(recoveryplan.LossCertain).Source)
	c.requireReturn()
}

func TestFormerMemberDeletesItsCopyOnceAMemberConfirmsTheRemoval(t *testing.T) {
	c := missRemoval(t)
	c.restartAfter(keepDisk, 4)
	c.waitUntil(time.Second, func() bool { return c.getNode(1).host.findReplica(0) == nil })
	c.requireReturn()
}

// missRecovery lets node 1 learn of a later generation from node 3, which has no replica any more.
func missRecovery(t *testing.T) *testCluster {
	c := newClusterWithAddedNodes(t)
	c.crashNodes(1)
	c.runFor(time.Second)
	c.crashNodes(2)
	c.runFor(time.Second)
	c.recoverShards(recoveryplan.LossPossible)
	c.moveAllShards(4, 5, 6)
	c.runFor(time.Second)
	c.crashNodes(4, 5, 6)
	c.restartAfter(keepDisk, 1)
	c.runFor(3 * time.Second)
	require.False(t, c.areAllShardsServing())
	require.NotNil(t, c.getNode(1).host.findReplica(0))
	require.False(t, c.getNode(1).getFirstReplica().log.isEmpty())
	return c
}

func TestLastCopyOfASupersededGenerationIsKeptForARecovery(t *testing.T) {
	c := missRecovery(t)
	require.EqualValues(t, 1, c.recoverShards(recoveryplan.LossCertain).Source)
	c.requireReturn()
}

func TestCopyOfASupersededGenerationIsDeletedOnceItsMembersReturn(t *testing.T) {
	c := missRecovery(t)
	c.restartAfter(keepDisk, 4, 5, 6)
	c.waitUntil(3*time.Second, func() bool { return c.getNode(1).host.findReplica(0) == nil })
	c.requireReturn()
}

func TestLastRowsAreKeptBesideMembersWithoutRows(t *testing.T) {
	for name, missChange := range map[string]func(*testing.T) *testCluster{"removal": missRemoval, "recovery": missRecovery} {
		for faultName, injectFault := range map[string]func(*testNode){"deleted rows": deleteRows, "empty disks": wipeMachine} {
			t.Run(name+" and "+faultName, func(t *testing.T) {
				c := missChange(t)
				c.restartAfter(injectFault, 4, 5, 6)
				c.runFor(5 * time.Second)
				require.False(t, c.areAllShardsServing())
				require.NotNil(t, c.getNode(1).host.findReplica(0))
				require.NotEqual(t, recoveryplan.LossTotal, c.recoverAnyLoss().Loss)
				c.requireReturn()
			})
		}
	}
}

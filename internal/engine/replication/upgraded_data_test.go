package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/recoveryplan"
)

// stopForUpgrade leaves all nodes stopped, with the disks of an earlier release.
func (c *testCluster) stopForUpgrade() {
	c.crashAllNodes()
	for _, node := range c.nodes {
		convertToEarlierRelease(c.t, node.disk)
	}
}

// newClusterAfterAnOverride moves the shard to undoneVoters, and continues it from earlier disks, as an --unsafe flag did before
// directory format 6. Only the disks of returningNodes know of the move. All nodes are stopped for the upgrade.
func newClusterAfterAnOverride(t *testing.T, undoneVoters []model.NodeID, returningNodes ...model.NodeID) *testCluster {
	t.Helper()
	c := newClusterWithAddedNodes(t)
	disks := c.cloneDisks()
	c.runFor(30 * time.Second)
	c.moveAllShards(7, 3, 4)
	c.moveAllShards(undoneVoters...)
	c.runFor(time.Second)
	c.crashAllNodes()
	c.shards[0] = &shardOracle{digests: map[uint64]uint64{}}
	c.restoreDisks(disks, c.listOtherNodes(returningNodes...)...)
	c.waitUntil(5*time.Second, c.areAllShardsServing)
	c.runFor(2 * time.Second)
	c.stopForUpgrade()
	return c
}

func (c *testCluster) listOtherNodes(ids ...model.NodeID) []model.NodeID {
	others := c.config.ListNodeIDs()
	for _, id := range ids {
		others = removeNode(others, id)
	}
	return others
}

func (c *testCluster) startAndConnect(ids ...model.NodeID) {
	c.restartAfter(keepDisk, ids...)
	for _, id := range ids {
		for _, other := range c.listOtherNodes(id) {
			c.resetLink(c.getNode(id), c.getNode(other))
		}
	}
}

func listUndoneMoves() map[string]struct{ voters, returning []model.NodeID } {
	type nodes = []model.NodeID
	return map[string]struct{ voters, returning nodes }{
		"former member":                  {nodes{4, 5, 6}, nodes{7}},
		"voter":                          {nodes{4, 5, 6}, nodes{4}},
		"voter beside a recovered one":   {nodes{4, 5, 3}, nodes{4}},
		"voter beside two recovered":     {nodes{4, 2, 3}, nodes{4}},
		"two voters":                     {nodes{4, 5, 6}, nodes{4, 5}},
		"two voters and a recovered one": {nodes{4, 5, 3}, nodes{4, 5}},
		"all voters":                     {nodes{4, 5, 6}, nodes{4, 5, 6}},
	}
}

// The oracle fails if an undone replica applies an entry, or if the shard continues without a commit that followed the override.
func TestVoterThatAnEarlierReleaseHasUndoneDoesNotLead(t *testing.T) {
	for name, move := range listUndoneMoves() {
		for _, isRecoveredVoterDown := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/down=", isRecoveredVoterDown), func(t *testing.T) {
				c := newClusterAfterAnOverride(t, move.voters, move.returning...)
				c.startAndConnect(c.listOtherNodes(move.returning...)...)
				c.requireConvergence()
				if isRecoveredVoterDown {
					c.crashNodes(1)
				}
				c.startAndConnect(move.returning...)
				c.runFor(10 * time.Second)
				require.LessOrEqual(t, c.findServingMachine(0).node.id, model.NodeID(3))
				c.startAndConnect(1)
				if plan := c.planRecovery(); len(plan.Shards) > 0 {
					require.Equal(t, move.returning, c.recoverShards(recoveryplan.LossCopies).ReplacedNodes)
				}
				c.requireReturn()
			})
		}
	}
}

// In the first start, neither group can prove that it is the current one.
func TestUndoneMembershipDeletesNoReplicaInTheFirstStart(t *testing.T) {
	for name, move := range listUndoneMoves() {
		t.Run(name, func(t *testing.T) {
			c := newClusterAfterAnOverride(t, move.voters, move.returning...)
			recovered := c.shards[0]
			c.shards[0] = &shardOracle{digests: map[uint64]uint64{}}
			c.startAndConnect(c.config.ListNodeIDs()...)
			expected := c.getNode(1).getFirstStatus().LastIndex
			c.runFor(5 * time.Second)
			isServing := c.areAllShardsServing()
			for _, node := range c.nodes[:3] {
				require.InDelta(t, expected, node.getFirstStatus().LastIndex, 2)
			}
			require.True(t, c.planRecovery().CanLoseCommits())

			if isServing { // see TestVotersOfAnUndoneMembershipServeNothingBeforeTheFirstContact
				require.Greater(t, len(move.returning), 1)
				c.crashNodes(4, 5, 6)
			} else {
				c.crashNodes(move.returning...)
			}
			c.shards[0] = recovered
			require.LessOrEqual(t, c.recoverAnyLoss().Source, model.NodeID(3))
			c.requireAllCommits(recovered)
			c.requireReturn()
		})
	}
}

func TestUpgradeKeepsTheReplicasOfAHealthyShard(t *testing.T) {
	c := newClusterWithAddedNodes(t)
	c.moveAllShards(4, 5, 3)
	c.crashNodes(5)
	c.runFor(time.Second)
	c.stopForUpgrade()
	c.startAndConnect(c.config.ListNodeIDs()...)
	c.requireConvergence()
	require.Zero(t, c.sumStats().SnapshotsInstalled)
	c.moveAllShards(1, 2, 3)
	c.requireReturn()
}

func TestFormerMemberThatMissedItsRemovalKeepsItsDataAfterAnUpgrade(t *testing.T) {
	c := newClusterWithAddedNodes(t)
	c.crashNodes(1)
	c.waitUntil(5*time.Second, c.areAllShardsServing)
	c.moveAllShards(4, 5, 6)
	c.stopForUpgrade()
	c.startAndConnect(1, 2, 3)
	c.runFor(3 * time.Second)
	require.True(t, c.getNode(1).getFirstStatus().IsSealed)
	c.startAndConnect(4, 5, 6, 7)
	c.requireSealedReplica(1)
	require.Equal(t, []model.NodeID{1}, c.recoverShards(recoveryplan.LossCopies).ReplacedNodes)
	c.requireReturn()
}

// A restart of the voters without node 3 raises the term, as --unsafe-lost-nodes did. The others have stored a branch there.
func TestBranchesOfAnEarlierReleaseOpenWhole(t *testing.T) {
	for name, test := range map[string]struct {
		isUsed       bool
		prepareNode3 func(*testNode)
	}{
		"skipped voter returns": {true, keepDisk}, "skipped voter is emptied": {true, wipeMachine}, "unused branch": {false, keepDisk},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 3, 1)
			c.runFor(time.Minute)
			c.crashNodes(3)
			c.moveLeader(2)
			c.moveLeader(1)
			termEnds := c.getNode(1).host.slots[0].state.termEnds
			added := storedBranch{id: 77, term: c.getNode(1).getFirstStatus().Term + 5}
			if base := termEnds[len(termEnds)-1]; test.isUsed {
				added.term, added.base = base.Term+1, storedPosition(base)
			}
			c.crashAllNodes()
			convertToEarlierRelease(t, c.getNode(1).disk, added)
			convertToEarlierRelease(t, c.getNode(2).disk, added)
			convertToEarlierRelease(t, c.getNode(3).disk)
			test.prepareNode3(c.getNode(3))
			c.requireReturn()
			require.Equal(t, test.isUsed, c.getNode(3).getFirstStatus().Generation != 0)
		})
	}
}

func TestVoterThatMissedAMoveReportsToAnEmptiedOne(t *testing.T) {
	for name, applyFault := range map[string]func(*testCluster, []testDisk){
		"former voters answer":          func(*testCluster, []testDisk) {},
		"former voters are down":        func(c *testCluster, _ []testDisk) { c.crashNodes(1, 2) },
		"former voters are rolled back": func(c *testCluster, disks []testDisk) { c.restoreDisks(disks, 1, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithAddedNodes(t)
			disks := c.cloneDisks()
			c.moveAllShards(4, 5, 3)
			c.requireConvergence()
			c.crashNodes(3, 4, 5)
			c.runFor(time.Second) // drops the frames in flight
			c.restartAfter(wipeMachine, 5)
			c.restoreDisks(disks, 3)
			c.restartAfter(keepDisk, 4)
			applyFault(c, disks)
			c.waitUntil(5*time.Second, c.areAllShardsServing)
		})
	}
}

package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/recoveryplan"
	"github.com/edgechase/edgechase/internal/storage/memstore"
)

func wipeMachine(n *testNode) { n.disk = newTestDisk() }

func wipeStorage(n *testNode) { n.disk.log, n.disk.rows = memstore.NewDisk(), memstore.NewDisk() }

func deleteLog(n *testNode) { n.disk.log = memstore.NewDisk() }

func keepDisk(*testNode) {}

func (c *testCluster) requireStoppedForDataLoss() {
	c.t.Helper()
	leadershipCount := c.countLeaderships()
	c.runFor(10 * time.Second)
	require.Nil(c.t, c.findServingMachine(0))
	require.Equal(c.t, leadershipCount, c.countLeaderships())
	require.NotZero(c.t, c.sumStats().DataLostReplicas, c.formatStatuses())
}

func (c *testCluster) resetOracle() { *c.shards[0] = shardOracle{digests: map[uint64]uint64{}} }

func (c *testCluster) cloneDisks() (disks []testDisk) {
	for _, node := range c.nodes {
		disks = append(disks, node.disk.clone())
	}
	return disks
}

func TestShardStopsAfterDataLossUntilThatIsAccepted(t *testing.T) {
	cases := map[string]struct {
		nodeCount   int
		injectFault func(*testNode)
		affected    []model.NodeID
	}{
		"sole replica wiped":               {1, wipeStorage, []model.NodeID{1}},
		"sole log deleted":                 {1, deleteLog, []model.NodeID{1}},
		"sole log damaged":                 {1, damageLog, []model.NodeID{1}},
		"sole checkpoint damaged":          {1, damageCheckpoint, []model.NodeID{1}},
		"both followers wiped":             {3, wipeMachine, []model.NodeID{2, 3}},
		"leader and follower wiped":        {3, wipeMachine, []model.NodeID{1, 2}},
		"all storage wiped":                {3, wipeStorage, []model.NodeID{1, 2, 3}},
		"all logs deleted":                 {3, deleteLog, []model.NodeID{1, 2, 3}},
		"all rows deleted":                 {3, deleteRows, []model.NodeID{1, 2, 3}},
		"all members wiped, of 4 nodes":    {4, wipeMachine, []model.NodeID{1, 2, 3}},
		"all members wiped, of many nodes": {30, wipeMachine, []model.NodeID{1, 11, 21}},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			c := newCheckpointedCluster(t, test.nodeCount, 1)
			c.restartAfter(test.injectFault, test.affected...)
			c.requireStoppedForDataLoss()
			c.restartAfter(keepDisk, test.affected...)
			c.requireStoppedForDataLoss()
			require.NotEqual(t, recoveryplan.LossNone, c.recoverAnyLoss().Loss)
			c.requireReturn()
		})
	}
}

func TestStoppedShardResumesWhenADiskIsRestored(t *testing.T) {
	c := newCheckpointedCluster(t, 3, 1)
	original := c.getNode(1).disk
	c.restartAfter(wipeMachine, 1, 2)
	c.requireStoppedForDataLoss()
	c.getNode(1).restartWithDisk(original)
	c.requireConvergence()
}

func TestRecoveryKeepsTheCopyBesideTwoWipedReplicas(t *testing.T) {
	c := newCheckpointedCluster(t, 3, 1)
	c.requireConvergence()
	original := c.shards[0]
	c.restartAfter(wipeMachine, 1, 2)
	c.recoverShards(recoveryplan.LossPossible)
	c.requireAllCommits(original)
	c.requireReturn()
}

func TestRecoveryAfterARollbackSupersedesTheWatermarks(t *testing.T) {
	c := newSettledCluster(t, 1, 4, 1)
	disks := c.cloneDisks()
	for range 3 { // raises the term of the watermark
		c.restartAfter(keepDisk, 1, 2, 3)
		c.requireConvergence()
		c.runFor(2 * time.Second)
	}
	c.restoreDisks(disks, 1, 2, 3)
	c.requireStoppedForDataLoss()
	c.recoverShards(recoveryplan.LossCertain)
	c.requireReturn()
}

func TestWipedReplicaIsNoCopyUntilItHasCaughtUp(t *testing.T) {
	for _, restarted := range [][]model.NodeID{nil, {2}} {
		c := newCheckpointedCluster(t, 3, 1)
		c.cutLinks[link{1, 3}] = true
		c.runFor(time.Second)
		c.restartAfter(wipeMachine, 2)
		c.getNode(2).disk.rows.SetStalled(true) // no snapshot can be installed
		c.runFor(300 * time.Millisecond)
		c.restartAfter(wipeMachine, 1)
		c.restartAfter(keepDisk, restarted...)
		clear(c.cutLinks)
		c.requireStoppedForDataLoss()
	}
}

func TestNewGroupWaitsForAnUnreachableObserver(t *testing.T) {
	c := newCheckpointedCluster(t, 4, 1)
	c.isolateNode(4)
	c.restartAfter(wipeMachine, 1, 2, 3)
	c.runFor(5 * time.Second)
	require.Equal(t, []model.NodeID{4}, c.getNode(1).getFirstStatus().AwaitedNodes)
	clear(c.cutLinks)
	c.requireStoppedForDataLoss()
}

// newMovedCluster returns a cluster whose shard has moved from the initial nodes 1 to 3 to the added nodes 4 to 6.
func newMovedCluster(t *testing.T) *testCluster {
	t.Helper()
	c := newSettledCluster(t, 1, 3, 1)
	for range 3 {
		c.addNode()
	}
	c.moveAllShards(4, 5, 6)
	c.requireConvergence()
	return c
}

func TestUnlistedNodeStopsRemovedNodesWithTheInitialNodeList(t *testing.T) {
	c := newMovedCluster(t)
	original := *c.config
	original.Nodes, c.config.Nodes = c.config.Nodes[:3], c.config.Nodes[3:]
	c.getNode(5).crash()
	c.getNode(6).crash()
	c.config = &original
	c.waitUntil(2*time.Second, func() bool { return c.getNode(4).host.env.tickCount%gossipRepeatTicks == gossipRepeatTicks-3 })
	c.restartAfter(wipeMachine, 1, 2, 3)
	c.requireStoppedForDataLoss()
}

func TestFormerMemberRevealsTheLossOfAMovedShard(t *testing.T) {
	c := newMovedCluster(t)
	c.restartAfter(wipeMachine, 4, 5, 6)
	for _, former := range c.nodes[:3] {
		for _, wiped := range c.nodes[3:] {
			c.resetLink(former, wiped)
		}
	}
	c.requireStoppedForDataLoss()
	c.recoverShards(recoveryplan.LossTotal)
	c.requireReturn()
}

func TestOutdatedRemovalDoesNotHideAWipedVoter(t *testing.T) {
	c := newMovedCluster(t)
	outdated := c.getNode(4).host.slots[0].state.newestMembership
	c.moveAllShards(4, 5, 1)
	c.requireConvergence()
	c.restartAfter(wipeMachine, 1, 5)
	c.getNode(1).host.slots[0].learnMembership(&outdated)
	c.requireStoppedForDataLoss()
}

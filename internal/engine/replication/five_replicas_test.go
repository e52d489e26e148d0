package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// newFiveReplicaCluster has leader 1 for shard 0.
func newFiveReplicaCluster(t *testing.T, seed uint64, nodeCount, shardCount int) *testCluster {
	c := newTestCluster(t, seed, 0, shardCount)
	c.config.InitialNodeCount, c.config.Replicas, c.config.InitialReplicaCount = nodeCount, 5, 5
	for range nodeCount {
		c.addNode()
	}
	c.waitUntil(5*time.Second, c.isSettled)
	c.runFor(c.drawDuration(time.Second))
	return c
}

func TestFiveReplicasServeWithoutAnyTwo(t *testing.T) {
	for first := range model.NodeID(5) {
		for second := range first {
			c := newFiveReplicaCluster(t, uint64(first*5+second), 5, 5)
			c.nodes[first].crash()
			c.nodes[second].crash()
			c.waitUntil(time.Second, c.areAllShardsServing)
			c.runFor(time.Second)
			require.ErrorContains(t, CheckStop(c.findServingMachine(0).node.host.GetReplicaStatuses()), "stops 5 shards")
			c.restartAfter(wipeMachine, first+1, second+1)
			c.requireConvergence()
		}
	}
}

func TestRestartBesideOneDeadReplicaOfFiveRejoinsAtOnce(t *testing.T) {
	for seed := range uint64(15) {
		c := newFiveReplicaCluster(t, seed, 5, 5)
		oldDisks, node := c.cloneDisks(), c.nodes[(seed+1)%5]
		c.runFor(time.Second)
		c.nodes[seed%5].crash()
		node.restartWithDisk([]testDisk{node.disk, oldDisks[node.id-1], newTestDisk()}[seed/5])
		c.waitUntil(1500*time.Millisecond, c.hasRecovered)
		c.runFor(time.Second)
		require.NoError(t, CheckStop(node.host.GetReplicaStatuses()))
		c.nodes[(seed+2)%5].crash()
		c.waitUntil(time.Second, c.areAllShardsServing)
	}
}

func TestRestartBesideTwoDeadReplicasOfFiveNeedsOneDemotion(t *testing.T) {
	c := newFiveReplicaCluster(t, 1, 5, 1)
	c.getNode(4).crash()
	c.getNode(5).crash()
	c.runFor(3 * demotionTimeout)
	require.Len(t, c.getLeaderStatus().Voters, 4)
	require.EqualError(t, CheckStop(c.getNode(2).host.GetReplicaStatuses()), "stopping this node stops 1 shards (first: shard 0)")
	for id := range model.NodeID(3) {
		c.restartAfter(wipeMachine, id+1)
		c.waitUntil(3*time.Second, c.hasRecovered)
	}

	c = newFiveReplicaCluster(t, 1, 5, 1)
	c.getNode(4).crash()
	c.getNode(5).crash()
	c.restartAfter(keepDisk, 2)
	c.getNode(2).requireWaitsUntilHeal()
}

// Leader 1 holds an acknowledgment that node 2 then loses. Node 2 rejoins without node 1, which reaches only node 3 afterwards.
func TestSkippedLeaderCountsNoLostAcknowledgment(t *testing.T) {
	runRestartBesideCutOffLeader(t, func(c *testCluster) {
		c.isolateNode(3)
		c.connectNodes(1, 3)
	})
}

// Node 3 forgets its relay, and learns of it again from node 2.
func TestRestartedWitnessStillRelays(t *testing.T) {
	runRestartBesideCutOffLeader(t, func(c *testCluster) {
		c.connectNodes(1, 3)
		c.restartAfter(keepDisk, 3)
	})
}

// The query with which node 2 answers the restart of node 3 is lost, so only its report names the skipped leader.
func TestRestartedWitnessTakesOverRelaysFromAReport(t *testing.T) {
	runRestartBesideCutOffLeader(t, func(c *testCluster) {
		c.runFor(10 * time.Millisecond)
		c.cutLinks[link{2, 3}] = true
		c.restartAfter(keepDisk, 3)
		c.runFor(5 * time.Millisecond)
		delete(c.cutLinks, link{2, 3})
		c.connectNodes(1, 3)
	})
}

func runRestartBesideCutOffLeader(t *testing.T, connectNode3 func(*testCluster)) {
	c := newFiveReplicaCluster(t, 1, 5, 1)
	c.isLoadStopped = true
	c.runFor(time.Second)
	leader, restarted, oracle := c.getNode(1), c.getNode(2), c.shards[0]
	oldDisk, commitIndex := restarted.disk.clone(), oracle.lastIndex
	c.isolateNode(1)
	c.connectNodes(1, 2)
	leader.runInput(leader.proposeOnLeaders)
	c.runFor(10 * time.Millisecond)
	c.isolateNode(1)
	restarted.restartWithDisk(oldDisk)
	c.waitUntil(350*time.Millisecond, func() bool { return restarted.getFirstReplica().phase == replicaRunning })
	connectNode3(c)
	c.resetLink(leader, c.getNode(3))
	c.waitUntil(200*time.Millisecond, func() bool { return c.getNode(3).getFirstStatus().LastIndex > commitIndex })
	c.runFor(20 * time.Millisecond)
	require.Equal(t, commitIndex, oracle.lastIndex)
	c.isLoadStopped = false
	c.runFor(3 * time.Second)
	clear(c.cutLinks)
	c.requireConvergence()
}

// Node 2 commits nothing as the leader: it can send no snapshot, and node 3 is dead.
func TestLeaderWithoutRowsHandsOverBeforeItHasCommitted(t *testing.T) {
	c := newFiveReplicaCluster(t, 1, 5, 1)
	c.runFor(time.Minute)
	c.laneDelays[wire.LaneBulk] = time.Hour
	c.restartAfter(damageCheckpoint, 2)
	c.restartAfter(wipeMachine, 4, 5)
	c.runFor(time.Second)
	intact := c.getNode(1)
	c.getNode(3).crash()
	c.isLoadStopped = true
	c.runFor(time.Second)
	intact.runInput(func() { intact.getFirstReplica().driver.leadership.transfer.start(2) })
	c.waitUntil(time.Second, func() bool { return c.getNode(2).getFirstStatus().Role == RoleLeader })
	c.waitUntil(2*time.Second, func() bool { return intact.getFirstStatus().Role == RoleLeader })
}

func TestShardsChangeFromThreeToFiveReplicasAndBack(t *testing.T) {
	c := newSettledCluster(t, 1, 6, 3)
	for _, desired := range [][]model.NodeID{{1, 2, 3, 4, 5}, {2, 3, 4, 5, 6}, {1, 5, 6}} {
		c.moveAllShards(desired...)
		c.requireConvergence()
		require.ElementsMatch(t, desired, c.getLeaderStatus().Voters)
	}
}

// Two nodes have old or empty disks at a time. Every shard keeps five desired replicas.
func TestRandomFaultsWithFiveReplicas(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		f := &faultInjector{testCluster: newFiveReplicaCluster(t, seed, 6, 3), backups: map[model.NodeID]testDisk{}, memberships: make([]membership, 3)}
		f.replicaCounts = []int{5}
		if seed%3 > 0 {
			f.lossRate, f.duplicationRate, f.networkJitter = f.random.Float64()*0.1, f.random.Float64()*0.1, f.drawDuration(60*time.Millisecond)
		}
		var damagedNodes []*testNode
		damageSecondDisk := func(node *testNode) {
			if damagedNodes = slices.DeleteFunc(damagedNodes, f.isRepaired); len(damagedNodes) == 2 {
				node = damagedNodes[node.id%2]
			} else if !slices.Contains(damagedNodes, node) {
				damagedNodes = append(damagedNodes, node)
			}
			f.damagedNode = nil
			f.damageDisk(node)
		}
		f.diskFaults = []func(*testNode){damageSecondDisk, damageSecondDisk, func(node *testNode) {
			f.isolateNode(f.drawNode().id)
			damageSecondDisk(node)
		}}
		if seed%2 == 0 {
			f.config.Timers.Demotion = time.Second
		}
		f.runFaults(60)
		f.requireConvergence()
	})
}

func TestRandomChangesOfTheReplicaCount(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		f := newFaultInjector(t, seed)
		f.replicaCounts = []int{3, 5}
		f.addLongOutages()
		f.runFaults(60)
		f.requireConvergence()
	})
}

// Only memory records that the four voters have been five.
func TestRestartBesideTwoDeadReplicasOfFiveRejoinsAfterAPowerLoss(t *testing.T) {
	c := newFiveReplicaCluster(t, 1, 5, 1)
	c.getNode(5).crash()
	c.runFor(2 * time.Minute) // Checkpoints cover the demotion.
	c.restartAfter(keepDisk, 1, 2, 3, 4)
	c.waitUntil(3*time.Second, c.hasRecovered)
	c.runFor(time.Second)
	c.getNode(4).crash()
	c.restartAfter(wipeMachine, 3)
	c.waitUntil(3*time.Second, c.hasRecovered)
}

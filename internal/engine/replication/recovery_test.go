package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func (n *testNode) getFirstStatus() ReplicaStatus { return n.host.GetReplicaStatuses()[0] }

func TestDamagedFollowerDoesNotElectAStaleReplica(t *testing.T) {
	damages := map[string]func(current, backup testDisk) testDisk{
		"empty disk": func(testDisk, testDisk) testDisk { return newTestDisk() },
		"old disk":   func(_, backup testDisk) testDisk { return backup },
		"old log": func(current, backup testDisk) testDisk {
			return testDisk{backup.log, current.rows, current.retained, current.registry}
		},
		"old rows": func(current, backup testDisk) testDisk {
			return testDisk{current.log, backup.rows, current.retained, current.registry}
		},
	}
	for name, damageDisk := range damages {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 3, 1)
			damaged := c.getNode(2)
			backup := damaged.disk.clone()
			c.isolateNode(3)
			c.runFor(10 * time.Second)
			c.getNode(1).crash()
			damaged.restartWithDisk(damageDisk(damaged.disk, backup))
			clear(c.cutLinks)
			c.runFor(5 * time.Second)
			c.requireOnlyFirstTerms()
			require.Equal(t, []model.NodeID{1}, damaged.getFirstStatus().AwaitedNodes)
			c.getNode(1).start()
			c.requireConvergence()
		})
	}
}

func TestReplicaBehindItsTargetRefusesAStaleCandidate(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.cutLinks[link{1, 3}] = true
	c.runFor(2 * time.Second)
	damaged := c.getNode(2)
	damaged.restartWithDisk(newTestDisk())
	damaged.disk.rows.SetStalled(true) // no snapshot can be installed
	c.waitUntil(time.Second, func() bool { return len(damaged.getFirstStatus().AwaitedNodes) == 0 })
	c.getNode(1).crash()
	c.runFor(4 * time.Second)
	c.requireOnlyFirstTerms()
	damaged.disk.rows.SetStalled(false)
	clear(c.cutLinks)
	c.getNode(1).start()
	c.requireConvergence()
}

func TestAcknowledgmentIsRevokedByRollbackBeforeLeaderSync(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	leader, follower := c.getNode(1), c.getNode(2)
	backup := follower.disk.clone()
	c.cutLinks[link{1, 3}] = true
	leader.disk.log.SetStalled(true)
	c.runFor(time.Second)
	commitIndex := leader.getFirstStatus().CommitIndex
	require.Greater(t, follower.getFirstStatus().LastIndex, commitIndex)

	follower.restartWithDisk(backup)
	follower.disk.log.SetStalled(true)
	c.runFor(50 * time.Millisecond)
	leader.disk.log.SetStalled(false)
	c.runFor(time.Second)
	require.Equal(t, commitIndex, leader.getFirstStatus().CommitIndex, "entries were committed with one durable copy")
	(&faultInjector{testCluster: c}).healAll()
	c.requireConvergence()
	c.requireOnlyFirstTerms()
}

func TestEmptyVoterDoesNotExtendTheLeaseOfADeposedLeader(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	deposed := c.getNode(1)
	c.isolateNode(1)
	deposed.isPaused = true
	c.waitUntil(2*time.Second, c.areAllShardsServing)
	leader := c.findServingMachine(0).node.id
	voter := c.getNode(removeNode([]model.NodeID{2, 3}, leader)[0])

	c.cutLinks = map[link]bool{{1, leader}: true, {leader, 1}: true}
	voter.restartWithDisk(newTestDisk())
	deposed.resume()
	c.waitUntil(time.Second, func() bool { return len(voter.getFirstStatus().AwaitedNodes) == 0 })
	c.isolateNode(leader)
	c.waitUntil(300*time.Millisecond, func() bool { return deposed.host.GetStats().Leaders == 0 })
}

func TestRecoveryFindsACommitBetweenTwoReports(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.requireConvergence()
	leader, damaged := c.getNode(1), c.getNode(2)
	backup := damaged.disk.clone()
	c.cutLinks[link{1, 3}] = true
	leader.disk.log.SetStalled(true)
	c.runFor(300 * time.Millisecond)

	c.cutLinks[link{2, 1}] = true
	damaged.restartWithDisk(backup)
	c.runFor(10 * time.Millisecond) // node 3 reports
	c.isolateNode(2)
	delete(c.cutLinks, link{1, 3})
	c.runFor(300 * time.Millisecond) // node 3 and the previous incarnation of node 2 form a quorum
	require.Greater(t, c.shards[0].lastIndex, damaged.getFirstStatus().LastIndex)

	leader.disk.log.Crash(nil)
	clear(c.cutLinks)
	c.isolateNode(3)
	leader.restartWithDisk(leader.disk)
	c.runFor(time.Second)
	require.True(t, damaged.getFirstStatus().IsRecovering)
	clear(c.cutLinks)
	c.requireConvergence()
}

func TestPowerLossOfAllNodes(t *testing.T) {
	for nodeCount := 1; nodeCount <= 4; nodeCount++ {
		c := newSettledCluster(t, 1, nodeCount, 4)
		for range 20 {
			c.runFor(c.drawDuration(3 * time.Second))
			for _, node := range c.nodes {
				node.diskDelay = c.drawDuration(50 * time.Millisecond)
				node.restartWithDisk(node.disk)
			}
			c.waitUntil(2*time.Second, c.areAllShardsServing)
		}
		(&faultInjector{testCluster: c}).healAll() // leaders do not return to a disk that is much slower than their own
		c.requireConvergence()
	}
}

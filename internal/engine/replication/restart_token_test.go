package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func (n *testNode) getFirstReplica() *replica { return n.host.slots[0].replica }

func (n *testNode) issueTokens() {
	n.runInput(n.host.IssueRestartTokens)
	n.cluster.waitUntil(1100*time.Millisecond, func() bool { return !n.host.IsIssuingRestartTokens() })
}

func (n *testNode) stopCleanly() {
	n.issueTokens()
	n.crash()
}

// stopWithHolder stops n while it reaches only holder, and returns a copy of its disk.
func (n *testNode) stopWithHolder(holder model.NodeID) testDisk {
	c := n.cluster
	c.isolateNode(n.id)
	c.connectNodes(n.id, holder)
	n.stopCleanly()
	clear(c.cutLinks)
	return n.disk.clone()
}

func (c *testCluster) connectNodes(first, second model.NodeID) {
	delete(c.cutLinks, link{first, second})
	delete(c.cutLinks, link{second, first})
}

// requireWaitsUntilHeal requires that the replica on n does not join, and that nothing is lost once all nodes run.
func (n *testNode) requireWaitsUntilHeal() {
	c := n.cluster
	c.t.Helper()
	c.runFor(3 * time.Second)
	require.Equal(c.t, replicaQuerying, n.getFirstReplica().phase)
	(&faultInjector{testCluster: c}).healAll()
	c.requireConvergence()
}

func TestCleanRestartsServeBesideADeadVoter(t *testing.T) {
	for seed := range uint64(10) {
		c := newSettledCluster(t, seed, 3, 3)
		c.networkDelay = c.drawDuration(20 * time.Millisecond)
		c.getNode(1).crash() // the first stop precedes the election of its successor
		for _, id := range []model.NodeID{2, 3, 3, 2} {
			node := c.getNode(id)
			node.diskDelay = c.drawDuration(60 * time.Millisecond)
			node.stopCleanly()
			c.runFor(c.drawDuration(2 * time.Second))
			node.start()
			c.waitUntil(3*time.Second, func() bool { return c.areAllShardsServing() && c.sumStats().RecoveringReplicas == 0 })
			require.EqualValues(t, 3, node.host.GetStats().RestartTokensUsed)
		}
		c.getNode(2).diskDelay, c.getNode(3).diskDelay = time.Millisecond, time.Millisecond
		c.getNode(1).start()
		c.requireConvergence()
	}
}

func TestLostTokenIsSentAgainToTheSameHolder(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.networkDelay = 20 * time.Millisecond
	node := c.getNode(2)
	issuer := &node.getFirstReplica().issuer
	c.cutLinks[link{2, 1}] = true
	node.runInput(node.host.IssueRestartTokens)
	c.cutLinks[link{2, 3}] = true
	c.waitUntil(time.Second, func() bool { return issuer.holder != nil })
	c.connectNodes(2, 1)
	c.resetLink(node, c.getNode(1))
	c.runFor(200 * time.Millisecond)
	require.False(t, issuer.isConfirmed)
	c.connectNodes(2, 3)
	c.waitUntil(time.Second, func() bool { return issuer.isConfirmed })
	require.Nil(t, c.getNode(1).getFirstReplica().peers.get(2).heldToken.token)
}

func TestTokenIsRefusedForAnotherLog(t *testing.T) {
	for name, damageDisk := range map[string]func(c *testCluster, current, backup testDisk) testDisk{
		"empty disk": func(*testCluster, testDisk, testDisk) testDisk { return newTestDisk() },
		"old disk":   func(_ *testCluster, _, backup testDisk) testDisk { return backup },
		"old log": func(_ *testCluster, current, backup testDisk) testDisk {
			return testDisk{backup.log, current.rows, current.retained, current.registry}
		},
		"damaged log": func(c *testCluster, current, _ testDisk) testDisk {
			current.log.DamageLog(0, c.random)
			return current
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 3, 1)
			node := c.getNode(2)
			backup := node.disk.clone()
			c.cutLinks[link{1, 3}] = true
			c.runFor(time.Second)
			c.getNode(1).crash()
			node.stopCleanly()
			node.restartWithDisk(damageDisk(c, node.disk, backup))
			node.requireWaitsUntilHeal()
			require.EqualValues(t, 1, node.host.GetStats().RestartTokenMismatches)
		})
	}
}

func TestTokenRestoresTheTermOfAnOlderDiskWithTheSameLog(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	node := c.getNode(2)
	c.getNode(1).crash()
	node.stopCleanly()
	token := c.getNode(3).getFirstReplica().peers.get(2).heldToken.token
	token.Term += 5 // as if the disk predated votes that only node 1 has seen
	node.start()
	c.waitUntil(time.Second, func() bool { return node.getFirstReplica().phase == replicaRunning })
	require.GreaterOrEqual(t, node.getFirstStatus().Term, token.Term)
}

func TestTokenIsValidForOneStart(t *testing.T) {
	for name, hasLateOffer := range map[string]bool{"consumed": false, "late duplicate of the offer": true} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 3, 1)
			node, holder := c.getNode(2), c.getNode(3).getFirstReplica()
			backup, issuer := node.stopWithHolder(3), holder.peers.get(2)
			offer := &tokenOffer{Cookie: issuer.incomingCookie, Token: *issuer.heldToken.token}
			c.cutLinks[link{1, 3}] = true
			node.start()
			c.runFor(time.Second) // nodes 1 and 2 commit
			if hasLateOffer {
				holder.handleTokenOffer(issuer, offer)
			}
			c.getNode(1).crash()
			node.restartWithDisk(backup)
			node.requireWaitsUntilHeal()
		})
	}
}

func TestTokenEndsWithItsHolder(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	node, holder := c.getNode(2), c.getNode(3)
	c.getNode(1).crash()
	node.stopCleanly()
	holder.stopCleanly()
	holder.start()
	node.start()
	node.requireWaitsUntilHeal()
}

func TestRecoveringReplicaNeitherIssuesNorHoldsAToken(t *testing.T) {
	for _, stoppedID := range []model.NodeID{2, 3} {
		c := newSettledCluster(t, 1, 3, 1)
		c.runFor(5 * time.Second)
		recovering, stopped := c.getNode(2), c.getNode(stoppedID)
		recovering.restartWithDisk(newTestDisk())
		recovering.disk.rows.SetStalled(true) // no snapshot can be installed
		c.waitUntil(time.Second, func() bool { return recovering.getFirstReplica().phase == replicaRunning })
		c.getNode(1).crash()
		stopped.issueTokens()
		require.Zero(t, stopped.host.GetStats().RestartTokensIssued)
	}
}

func TestFiveVotersIssueNoToken(t *testing.T) {
	c := newSettledCluster(t, 1, 5, 1)
	c.moveAllShards(1, 2, 3, 4, 5)
	c.requireConvergence()
	c.getNode(2).issueTokens()
	require.Zero(t, c.sumStats().RestartTokensIssued)
}

func TestTokenEndsWithItsMembership(t *testing.T) {
	c := newSettledCluster(t, 1, 4, 1)
	node := c.getNode(2)
	node.stopWithHolder(3)
	require.NoError(t, c.getNode(1).host.ChangeReplicas(0, []model.NodeID{1, 2, 3, 4}))
	c.waitUntil(3*time.Second, func() bool { return len(c.getNode(3).getFirstStatus().Voters) == 4 })
	c.getNode(1).crash()
	node.start()
	node.requireWaitsUntilHeal()
}

func TestHolderThatMayHaveBeenRemovedReturnsNoToken(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	node, holder := c.getNode(2), c.getNode(3).getFirstReplica()
	backup := node.stopWithHolder(3)
	c.getNode(1).proposeDemotion(3)
	c.waitUntil(time.Second, func() bool { return len(holder.log.pendingMemberships) > 0 })
	c.isolateNode(3) // It never learns of the commit.
	c.connectNodes(2, 3)
	c.cutLinks[link{1, 2}] = true
	node.start()
	c.runFor(100 * time.Millisecond)
	require.NotNil(t, holder.peers.get(2).heldToken.token)
	require.Equal(t, replicaQuerying, node.getFirstReplica().phase)
	delete(c.cutLinks, link{1, 2})
	c.waitUntil(3*time.Second, func() bool { return c.getNode(1).host.GetStats().MembershipChanges > 0 })

	c.isolateNode(2)
	c.connectNodes(2, 3)
	node.restartWithDisk(backup)
	node.requireWaitsUntilHeal()
}

// The next incarnation could skip the holder.
func TestGroupOfFourIssuesNoToken(t *testing.T) {
	c := newSettledCluster(t, 1, 4, 1)
	c.moveAllShards(1, 2, 3, 4)
	c.requireConvergence()
	c.getNode(2).issueTokens()
	require.Zero(t, c.sumStats().RestartTokensIssued)
}

// Among four voters, an incarnation of node 2 can have joined without a query to the holder.
func TestHolderThatMayHaveBeenSkippedReturnsNoToken(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.addNode()
	c.isolateNode(4)
	require.NoError(t, c.getNode(1).host.ChangeReplicas(0, []model.NodeID{1, 2, 3, 4}))
	c.runFor(time.Second)
	node, holder := c.getNode(2), c.getNode(3).getFirstReplica()
	node.stopWithHolder(3)
	c.networkDelay = 20 * time.Millisecond
	clear(c.cutLinks)
	c.waitUntil(5*time.Second, func() bool { return len(holder.log.pendingMemberships) > 0 })
	c.isolateNode(3) // It never learns of the commit of the promotion.
	c.isolateNode(2)
	c.connectNodes(2, 3)
	node.start()
	c.runFor(time.Second)
	require.NotNil(t, holder.peers.get(2).heldToken.token)
	require.Equal(t, replicaQuerying, node.getFirstReplica().phase)
	clear(c.cutLinks)
	c.requireConvergence()
}

package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
)

const demotionTimeout = 15 * time.Second

func (c *testCluster) getLeaderStatus() ReplicaStatus {
	return c.findServingMachine(0).node.getFirstStatus()
}

func (c *testCluster) hasRecovered() bool {
	return c.areAllShardsServing() && c.sumStats().RecoveringReplicas == 0
}

// proposeDemotion bypasses the conditions of planDemotion.
func (n *testNode) proposeDemotion(voter model.NodeID) {
	n.runInput(func() {
		r := n.getFirstReplica()
		changes, next := &r.driver.leadership.reconfiguration, r.log.membership
		next.Voters, next.Learners = removeNode(next.Voters, voter), addNode(next.Learners, voter)
		changes.barrierIndex = changes.proposals.submitMembership(&next)
	})
}

func TestCrashBesideADeadReplicaLeavesTheShardServing(t *testing.T) {
	for seed := range uint64(9) {
		c := newSettledCluster(t, seed, 3, 3)
		oldDisks, dead := c.cloneDisks(), c.nodes[seed%3]
		dead.crash()
		c.runFor(demotionTimeout)
		for _, node := range slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n == dead }) {
			node.restartWithDisk([]testDisk{node.disk, oldDisks[node.id-1], newTestDisk()}[seed/3])
			c.waitUntil(3*time.Second, c.hasRecovered)
		}
		c.restartAfter(keepDisk, removeNode([]model.NodeID{1, 2, 3}, dead.id)...)
		c.waitUntil(3*time.Second, c.hasRecovered)
		dead.start()
		c.waitUntil(time.Second, func() bool { return c.sumStats().CriticalReplicas == 0 })
		c.requireConvergence()
	}
}

func TestPauseOrShortPartitionDemotesNobody(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 3)
	c.isolateNode(1)
	c.runFor(9 * time.Second)
	clear(c.cutLinks)
	c.requireConvergence()
	for _, pause := range []struct {
		nodes    []*testNode
		duration time.Duration
	}{{c.nodes[:1], 9 * time.Second}, {c.nodes, time.Minute}} {
		for _, node := range pause.nodes {
			node.isPaused = true
		}
		c.runFor(pause.duration)
		(&faultInjector{testCluster: c}).healAll()
		c.requireConvergence()
	}
	require.Zero(t, c.sumStats().MembershipChanges)
}

func TestVoterWithARestartTokenIsNotDemoted(t *testing.T) {
	for _, holder := range []model.NodeID{1, 2} { // the leader, and a follower
		c := newSettledCluster(t, 1, 3, 1)
		c.getNode(3).stopWithHolder(holder)
		c.runFor(2 * demotionTimeout)
		c.getNode(3 - holder).crash()
		c.getNode(3).start()
		c.waitUntil(3*time.Second, c.hasRecovered)
	}
}

func TestDemotedVoterIsPromotedBeforeItHasCaughtUp(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.isolateNode(3)
	c.runFor(demotionTimeout)
	require.Equal(t, []model.NodeID{3}, c.getLeaderStatus().Learners)
	c.getNode(3).diskDelay = 150 * time.Millisecond
	clear(c.cutLinks)
	c.waitUntil(time.Second, func() bool { return len(c.getLeaderStatus().Voters) == 3 })
	c.getNode(1).crash()
	c.waitUntil(5*time.Second, c.areAllShardsServing)
}

// The other two might have promoted it, and committed entries without the survivor.
func TestShardWaitsForAVoterThatDiesBesideADemotedOne(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.isolateNode(3)
	c.runFor(demotionTimeout)
	c.getNode(1).crash()
	clear(c.cutLinks)
	c.runFor(5 * time.Second)
	require.False(t, c.areAllShardsServing())
	c.getNode(1).start()
	c.requireConvergence()
}

// Node 3 acknowledges its own demotion while node 2 is cut off, and the disk of the leader is then rolled back.
func TestDemotionNeedsBothRemainingVoters(t *testing.T) {
	for seed := range uint64(10) {
		c := newSettledCluster(t, seed, 3, 1)
		leader, cutNode := c.getNode(1), 2+model.NodeID(seed%2)
		oldDisk := leader.disk.clone()
		c.runFor(100 * time.Millisecond)
		c.isolateNode(cutNode)
		c.runFor(100 * time.Millisecond)
		leader.proposeDemotion(3)
		c.runFor(150 * time.Millisecond)
		require.Equal(t, cutNode == 3, leader.host.GetStats().MembershipChanges > 0)
		leader.restartWithDisk(oldDisk)
		clear(c.cutLinks)
		c.requireConvergence()
	}
}

// Node 1 may have committed the demotion. Node 2 would then restart without asking node 3, which alone would know its term.
func TestElectionUnderAPendingDemotionNeedsBothRemainingVoters(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.cutLinks[link{2, 1}] = true
	c.getNode(1).proposeDemotion(3)
	c.runFor(50 * time.Millisecond)
	c.isolateNode(1)
	c.runFor(5 * time.Second)
	require.Equal(t, 1, c.countLeaderships())
	clear(c.cutLinks)
	c.requireConvergence()
}

func TestDemotedVoterKeepsItsReplicaUntilItIsReplaced(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.addNode()
	c.isolateNode(3)
	c.isolateNode(4)
	c.runFor(demotionTimeout)
	require.NoError(t, c.findServingMachine(0).node.host.ChangeReplicas(0, []model.NodeID{1, 2, 4}))
	c.runFor(time.Second)
	c.connectNodes(3, 1)
	c.connectNodes(3, 2)
	c.runFor(2 * time.Second)
	require.ElementsMatch(t, []model.NodeID{1, 2, 3}, c.getLeaderStatus().Voters)
	clear(c.cutLinks)
	c.requireConvergence()
}

func TestRandomFaultsWithDemotions(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		f := newFaultInjector(t, seed)
		f.addLongOutages()
		f.runFaults(60)
		f.requireConvergence()
		require.False(t, f.hasDefects(), f.formatStatuses())
	})
}

// addLongOutages ends each outage at about the time of its demotion, which the next faults then meet.
func (f *faultInjector) addLongOutages() {
	f.config.Timers.Demotion = time.Second
	waitForDemotion := func() { f.runFor(time.Second + f.drawDuration(800*time.Millisecond)) }
	f.diskFaults = append(f.diskFaults, f.stopNode,
		func(node *testNode) {
			f.healAll()
			f.crashNode(node)
			waitForDemotion()
		},
		func(node *testNode) {
			f.healAll()
			f.isolateNode(node.id)
			waitForDemotion()
			f.updateMemberships()
			f.damageDisk(f.drawNode())
		},
	)
}

// Node 2 is the only voter with a log. It hears of the commit of its promotion from learner 3, and still names node 1 as its leader.
func TestPromotedLearnerCampaignsAfterItsLeaderLosesItsDisk(t *testing.T) {
	c := newSettledCluster(t, 1, 1, 1)
	c.addNode()
	c.addNode()
	c.networkDelay, c.getNode(3).diskDelay = 20*time.Millisecond, time.Second
	require.NoError(t, c.getNode(1).host.ChangeReplicas(0, []model.NodeID{1, 2, 3}))
	hasPromotion := func(id model.NodeID) bool {
		r := c.getNode(id).host.findReplica(0)
		return r != nil && len(r.log.state.newestMembership.Voters) == 2
	}
	c.waitUntil(5*time.Second, func() bool {
		pending := c.getNode(1).getFirstReplica().log.pendingMemberships
		c.getNode(1).diskDelay = 50 * time.Millisecond
		return len(pending) > 0 && len(pending[0].Voters) == 2
	})
	c.cutLinks[link{1, 2}] = true
	c.waitUntil(time.Second, func() bool { return hasPromotion(3) })
	require.False(t, hasPromotion(2))
	c.getNode(3).diskDelay = time.Millisecond
	c.restartAfter(wipeMachine, 1)
	clear(c.cutLinks)
	c.waitUntil(5*time.Second, c.areAllShardsServing)
	c.requireConvergence()
}

// Node 3 may hold a vote that node 1 has forgotten, because node 1 no longer queries it after a restart.
func TestFormerVoterGetsNoVote(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.isolateNode(3)
	c.runFor(demotionTimeout)
	voter := c.getNode(2).getFirstReplica()
	last := voter.log.memory.getLastPosition()
	request := raftpb.Message{Type: raftpb.MsgVote, From: 3, Term: last.Term + 1, LogTerm: last.Term, Index: last.Index}
	require.False(t, voter.election.admitMessage(&request))
	request.From = 1
	require.True(t, voter.election.admitMessage(&request))
}

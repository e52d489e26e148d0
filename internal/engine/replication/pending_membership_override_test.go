package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// crashWithPendingVoters moves the shard to desired, and stops all nodes once the survivors durably hold an uncommitted membership with pendingVoters.
func (c *testCluster) crashWithPendingVoters(desired, pendingVoters []model.NodeID, survivors ...model.NodeID) {
	c.t.Helper()
	c.networkDelay = 20 * time.Millisecond
	require.NoError(c.t, c.findServingMachine(0).node.host.ChangeReplicas(0, desired))
	lacksEntry := func(id model.NodeID) bool {
		return !slices.ContainsFunc(c.getNode(id).getFirstReplica().log.pendingMemberships, func(pending membership) bool {
			return slices.Equal(slices.Sorted(slices.Values(pending.Voters)), pendingVoters)
		})
	}
	for deadline := c.now + 10*time.Second; slices.ContainsFunc(survivors, lacksEntry); c.runFor(time.Millisecond) {
		require.Less(c.t, c.now, deadline)
	}
	c.runFor(5 * time.Millisecond)
	for _, node := range c.nodes {
		node.crash()
	}
	c.runFor(time.Second) // drops the frames in flight
	c.networkDelay = time.Millisecond
}

// In these tests, the oracle fails if a commit is lost.

func TestForcedQuorumCoversThePendingPromotionOfALostLearner(t *testing.T) {
	for _, survivors := range [][]model.NodeID{{1, 2}, {2, 3}} { // with and without the leader
		c := newSettledCluster(t, 1, 4, 1)
		c.crashWithPendingVoters([]model.NodeID{1, 2, 3, 4}, []model.NodeID{1, 2, 3, 4}, survivors...)
		c.restartAfter(makeForcedQuorum(6-survivors[0]-survivors[1], 4), survivors...)
		c.runFor(5 * time.Second)
		c.requireConvergence()
		require.ElementsMatch(t, survivors, c.getNode(2).getFirstStatus().Voters)
	}
}

func TestPendingPromotionOfAListedLearnerThatAnswersForcesNoQuorum(t *testing.T) {
	c := newSettledCluster(t, 1, 4, 1)
	c.crashWithPendingVoters([]model.NodeID{1, 2, 3, 4}, []model.NodeID{1, 2, 3, 4}, 1, 2)
	c.restartAfter(makeSkip(3), 4)
	c.restartAfter(makeForcedQuorum(3, 4), 1, 2)
	c.runFor(5 * time.Second)
	require.True(t, c.areAllShardsServing())
	require.Len(t, c.getNode(1).getFirstStatus().Voters, 4)
}

func TestForcedQuorumOutlastsThePendingRemovalOfItsVoter(t *testing.T) {
	for name, survivors := range map[string][]model.NodeID{"committed quorum": {2, 3}, "no quorum": {2}} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 3, 1)
			c.crashWithPendingVoters([]model.NodeID{1, 3}, []model.NodeID{1, 3}, survivors...)
			c.restartAfter(makeForcedQuorum([]model.NodeID{1, 3}[:3-len(survivors)]...), survivors...)
			c.runFor(5 * time.Second)
			c.requireConvergence()
			require.ElementsMatch(t, survivors, c.getNode(2).getFirstStatus().Voters)
		})
	}
}

func TestForcedQuorumCoversAPendingPromotionBesideAnEmptiedNode(t *testing.T) {
	for name, emptiedID := range map[string]model.NodeID{"voter": 3, "learner": 4} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 4, 1)
			c.crashWithPendingVoters([]model.NodeID{1, 2, 3, 4}, []model.NodeID{1, 2, 3, 4}, 1, 2)
			c.restartAfter(wipeMachine, emptiedID)
			c.restartAfter(makeForcedQuorum(3, 4), 1, 2)
			c.runFor(5 * time.Second)
			require.True(t, c.areAllShardsServing(), c.formatStatuses())
			require.ElementsMatch(t, []model.NodeID{1, 2}, c.getNode(2).getFirstStatus().Voters)
		})
	}
}

// An emptied node that can join could elect the other survivor while the best one forces a quorum.
func TestPendingPromotionForcesNoQuorumIfTheEmptiedNodesCanJoin(t *testing.T) {
	for name, emptiedIDs := range map[string][]model.NodeID{"both answer": {3, 4}, "one skips the other": {3}} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 4, 1)
			c.crashWithPendingVoters([]model.NodeID{1, 2, 3, 4}, []model.NodeID{1, 2, 3, 4}, 1, 2)
			c.restartAfter(wipeMachine, emptiedIDs...)
			if len(emptiedIDs) == 1 {
				c.restartAfter(makeSkip(4), 3)
			}
			c.runFor(time.Second)
			c.restartAfter(makeForcedQuorum(3, 4), 1, 2)
			c.runFor(5 * time.Second)
			require.True(t, c.areAllShardsServing(), c.formatStatuses())
			require.Len(t, c.getNode(1).getFirstStatus().Voters, 4)
		})
	}
}

// Node 2 reports the best log before its restart with the flags. Its earlier disk stands for the loss of entries that it had not written.
func TestForcedQuorumCoversAPendingPromotionAcrossARollingRestart(t *testing.T) {
	for name, losesEntries := range map[string]bool{"intact log": false, "shortened log": true} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 4, 1)
			earlierDisk := c.getNode(2).disk.clone()
			c.crashWithPendingVoters([]model.NodeID{1, 2, 3, 4}, []model.NodeID{1, 2, 3, 4}, 2, 3)
			c.restartAfter(keepDisk, 2)
			c.restartAfter(makeForcedQuorum(1, 4), 3)
			c.runFor(3 * time.Second)
			c.restartAfter(func(n *testNode) {
				if makeForcedQuorum(1, 4)(n); losesEntries {
					n.disk = earlierDisk
				}
			}, 2)
			c.runFor(10 * time.Second)
			isServing, statuses := c.areAllShardsServing(), c.formatStatuses()
			if !losesEntries {
				require.True(t, isServing, statuses)
				return
			}

			c.restartAfter(makeForcedQuorum(1, 4), 2, 3)
			c.runFor(5 * time.Second)
			c.requireConvergence()
			knownissue.ExpectFailure(t, "A rolling forced quorum beside a pending membership needs the flags again", func(t require.TestingT) {
				require.True(t, isServing, statuses)
			})
		})
	}
}

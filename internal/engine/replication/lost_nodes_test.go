package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/recoveryplan"
)

// In these tests, the oracle fails if a plan without a loss loses a commit.

func TestRecoverySkipsALostWitnessWithoutALossOrACopy(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 3)
	c.crashNodes(1)
	c.restartAfter(keepDisk, 2)
	c.recoverShards(recoveryplan.LossNone)
	c.runFor(time.Second)
	require.ElementsMatch(t, []model.NodeID{2, 3}, c.getNode(2).getFirstStatus().Voters)
	c.getNode(1).start()
	c.requireConvergence()
	require.Zero(t, c.sumStats().SnapshotsInstalled)
	c.requireReturn()
}

func TestRecoveryContinuesFromTheOnlySurvivor(t *testing.T) {
	for name, prepareDisk := range map[string]func(*testNode){"original disks": keepDisk, "empty disks": wipeMachine} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 3, 3)
			c.requireConvergence()
			c.crashNodes(1, 3)
			c.recoverShards(recoveryplan.LossPossible)
			c.runFor(time.Second)
			c.restartAfter(prepareDisk, 1, 3)
			c.requireReturn()
		})
	}
}

func TestRecoveryLeavesShardsWithAQuorumAlone(t *testing.T) {
	c := newSettledCluster(t, 1, 6, 12)
	c.crashNodes(1, 3)
	plan := c.planRecovery()
	terms := map[model.ShardID]uint64{}
	for shard := range model.ShardID(12) {
		if leader := c.findServingMachine(shard); leader != nil {
			terms[shard] = leader.leadership.term
		}
		require.Equal(t, terms[shard] == 0, slices.Contains(plan.ListShards(), shard))
	}
	require.NotEmpty(t, terms)
	run := c.sealReplicas(plan)
	for shard := range terms {
		require.NotNil(t, c.findServingMachine(shard))
	}
	require.NoError(t, c.finishRun(run))
	c.requireReturn()
	for shard := range terms {
		require.Zero(t, c.findServingMachine(shard).group.GetGeneration())
	}
}

func TestNoRecoveryIsPlannedWhileAllVotersAnswer(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 3)
	c.isolateNode(1)
	c.runFor(3 * time.Second)
	clear(c.cutLinks)
	c.restartAfter(keepDisk, 1, 2, 3)
	plan, err := c.buildPlan()
	require.NoError(t, err)
	require.Empty(t, plan.Shards)
	c.requireConvergence()
}

// With four voters, the issuer and the holder of a token are no quorum.
func TestRestartTokenIsNoQuorumForARecovery(t *testing.T) {
	c := newSettledCluster(t, 1, 5, 1)
	c.moveAllShards(1, 2, 3, 4)
	c.requireConvergence()
	c.crashNodes(3, 4, 5)
	c.runFor(time.Second)
	c.getNode(1).stopWithHolder(2)
	c.restartAfter(keepDisk, 1)
	c.runFor(3 * time.Second)
	require.False(t, c.areAllShardsServing())
	require.True(t, c.planRecovery().CanLoseCommits(), "the other half may have been recovered")
	c.getNode(5).start()
	c.recoverShards(recoveryplan.LossNone) // Each quorum of three has had a survivor.
	c.requireReturn()
}

func TestRecoveryOfFiveVoters(t *testing.T) {
	for lostCount, expectedLoss := range map[int]recoveryplan.Loss{2: recoveryplan.LossNone, 3: recoveryplan.LossPossible, 4: recoveryplan.LossPossible} {
		c := newSettledCluster(t, 1, 5, 1)
		c.moveAllShards(1, 2, 3, 4, 5)
		c.requireConvergence()
		c.crashNodes([]model.NodeID{1, 2, 3, 4}[:lostCount]...)
		c.restartAfter(keepDisk, 5)
		require.Len(t, c.recoverShards(expectedLoss).Desired, 5)
		c.requireReturn()
	}
}

func TestFormerMemberIsNoSourceBesideAMember(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.addNode()
	disks := c.cloneDisks()
	c.moveAllShards(2, 3, 4)
	c.requireConvergence()
	c.crashNodes(2, 3)
	c.isolateNode(1)
	c.restoreDisks(disks, 1)
	require.EqualValues(t, 4, c.recoverShards(recoveryplan.LossPossible).Source)
	clear(c.cutLinks)
	c.requireReturn()
}

func TestOldDisksLoseCommitsOnlyWithoutTheNodeThatHasThem(t *testing.T) {
	for name, isLost := range map[string]bool{"member answers": false, "member is lost": true} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 5, 1)
			c.moveAllShards(1, 2, 3)
			disks := c.cloneDisks()
			c.moveAllShards(1, 2, 4)
			c.requireConvergence()
			c.runFor(2 * time.Second)
			if isLost {
				c.crashNodes(4)
			}
			c.restartAfter(wipeMachine, 1)
			c.restoreDisks(disks, 3)
			c.crashNodes(2)
			c.runFor(4 * time.Second)
			require.False(t, c.areAllShardsServing())
			plan := c.planRecovery()
			require.True(t, plan.CanLoseCommits())
			require.Equal(t, isLost, plan.Shards[0].Loss >= recoveryplan.LossCertain)
			require.Equal(t, isLost, plan.Shards[0].Source != 4)
			c.recoverShards(plan.Shards[0].Loss)
			c.requireReturn()
		})
	}
}

func TestRecoveryReplacesAMembershipBeyondTheLog(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.requireConvergence()
	c.crashNodes(2, 3)
	survivor := c.getNode(1)
	unreceived := survivor.host.slots[0].state.newestMembership
	unreceived.Position = position{Term: 9, Index: 1_000_000}
	survivor.host.slots[0].learnMembership(&unreceived)
	c.recoverShards(recoveryplan.LossCertain)
	c.restartAfter(keepDisk, 1)
	require.Len(t, survivor.host.slots[0].state.newestMembership.Voters, 1)
	c.recoverShards(recoveryplan.LossNone) // A restarted sole voter waits for all nodes.
	c.requireReturn()
}

// newClusterWithALearnerAhead returns a cluster in which only learner 4 runs, and holds commits that voter 3 lacks.
func newClusterWithALearnerAhead(t *testing.T) (c *testCluster, earlierDisks []testDisk) {
	t.Helper()
	c = newSettledCluster(t, 1, 4, 1)
	earlierDisks = c.cloneDisks()
	c.crashNodes(3)
	c.runFor(2 * time.Second)
	c.addLearnerWithCopy()
	c.crashNodes(2) // so that the promotion cannot commit
	c.runFor(300 * time.Millisecond)
	c.crashNodes(1)
	require.NotEmpty(t, c.getNode(4).getFirstStatus().Learners)
	return c, earlierDisks
}

func (c *testCluster) addLearnerWithCopy() {
	leader := c.findServingMachine(0).node
	committedIndex := leader.getFirstStatus().CommitIndex
	require.NoError(c.t, leader.host.ChangeReplicas(0, []model.NodeID{1, 2, 4}))
	hasCopy := func(status ReplicaStatus) bool { return status.AppliedIndex >= committedIndex }
	for deadline := c.now + 10*time.Second; c.getNode(4).countReplicas(hasCopy) == 0; c.runFor(100 * time.Microsecond) {
		require.Less(c.t, c.now, deadline)
	}
}

// requireAllCommits checks that the recovered shard has applied what earlier has.
func (c *testCluster) requireAllCommits(earlier *shardOracle) {
	c.t.Helper()
	require.Equal(c.t, earlier.digests[earlier.lastIndex], c.shards[0].digests[earlier.lastIndex])
}

func TestRecoveryKeepsTheCommitsOfALearner(t *testing.T) {
	for name, startVoters := range map[string]func(*testCluster){
		"no voter":      func(*testCluster) {},
		"lagging voter": func(c *testCluster) { c.getNode(3).start() },
		"empty voters": func(c *testCluster) {
			c.restartAfter(wipeMachine, 1, 2)
			c.getNode(3).start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := newClusterWithALearnerAhead(t)
			original := c.shards[0]
			startVoters(c)
			require.EqualValues(t, 4, c.recoverShards(recoveryplan.LossPossible).Source)
			c.requireAllCommits(original)
			c.requireReturn()
		})
	}
}

// The emptied nodes 1 and 2 are a quorum of reports, but only node 3 has the commits that learner 4 lacks.
func TestStaleLearnerIsNoSourceBesideAVoter(t *testing.T) {
	c := newSettledCluster(t, 1, 4, 1)
	c.addLearnerWithCopy()
	c.isolateNode(4)
	c.restartAfter(keepDisk, 1) // discards the acknowledgment that would promote node 4
	c.runFor(3 * time.Second)
	require.Less(t, c.getNode(4).getFirstStatus().LastIndex, c.getNode(3).getFirstStatus().CommitIndex)
	c.isLoadStopped = true
	c.runFor(time.Second)
	original := c.shards[0]
	c.restartAfter(wipeMachine, 1, 2)
	clear(c.cutLinks)
	c.isLoadStopped = false
	require.EqualValues(t, 3, c.recoverShards(recoveryplan.LossPossible).Source)
	c.requireAllCommits(original)
	c.requireReturn()
}

// crashWithPendingVoters moves the shard to desired, and stops all nodes once the survivors durably hold an uncommitted membership with those voters.
func (c *testCluster) crashWithPendingVoters(desired []model.NodeID, survivors ...model.NodeID) {
	c.t.Helper()
	c.networkDelay = 20 * time.Millisecond
	require.NoError(c.t, c.findServingMachine(0).node.host.ChangeReplicas(0, desired))
	lacksEntry := func(id model.NodeID) bool {
		return !slices.ContainsFunc(c.getNode(id).getFirstReplica().log.pendingMemberships, func(pending membership) bool {
			return slices.Equal(slices.Sorted(slices.Values(pending.Voters)), desired)
		})
	}
	for deadline := c.now + 10*time.Second; slices.ContainsFunc(survivors, lacksEntry); c.runFor(time.Millisecond) {
		require.Less(c.t, c.now, deadline)
	}
	c.runFor(5 * time.Millisecond)
	c.crashNodes(c.config.ListNodeIDs()...)
	c.runFor(time.Second) // drops the frames in flight
	c.networkDelay = time.Millisecond
}

func TestRecoveryCoversAPendingMembership(t *testing.T) {
	type nodes = []model.NodeID
	for name, test := range map[string]struct {
		desired, survivors, emptied nodes
		expectedLoss                recoveryplan.Loss
	}{
		"promotion, with the leader":        {desired: nodes{1, 2, 3, 4}, survivors: nodes{1, 2}},
		"promotion, without the leader":     {desired: nodes{1, 2, 3, 4}, survivors: nodes{2, 3}},
		"promotion of a surviving learner":  {desired: nodes{1, 2, 3, 4}, survivors: nodes{1, 2, 4}},
		"promotion beside an empty voter":   {desired: nodes{1, 2, 3, 4}, survivors: nodes{1, 2}, emptied: nodes{3}},
		"promotion of an empty learner":     {desired: nodes{1, 2, 3, 4}, survivors: nodes{1, 2}, emptied: nodes{4}},
		"removal of a survivor":             {desired: nodes{1, 3}, survivors: nodes{2, 3}},
		"removal of the only survivor":      {desired: nodes{1, 3}, survivors: nodes{2}, expectedLoss: recoveryplan.LossPossible},
		"promotion with the only survivors": {desired: nodes{1, 2, 3, 4}, survivors: nodes{2, 4}, expectedLoss: recoveryplan.LossPossible},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 4, 1)
			c.addNode() // Most nodes then survive.
			c.crashWithPendingVoters(test.desired, removeNode(test.survivors, 4)...)
			c.restartAfter(wipeMachine, test.emptied...)
			c.restartAfter(keepDisk, append(test.survivors, 5)...)
			c.recoverShards(test.expectedLoss)
			c.requireReturn()
		})
	}
}

// The earlier disk of the best replica stands for the loss of entries that it had reported, but not written.
func TestRunRepeatsItsChoiceAfterARestartOfTheBestReplica(t *testing.T) {
	for _, hasPendingMembership := range []bool{false, true} {
		for _, losesEntries := range []bool{false, true} {
			t.Run(fmt.Sprintf("pending=%t/shortened=%t", hasPendingMembership, losesEntries), func(t *testing.T) {
				c := newSettledCluster(t, 1, 4, 1)
				disks := c.cloneDisks()
				if hasPendingMembership {
					c.crashWithPendingVoters([]model.NodeID{1, 2, 3, 4}, 2, 3)
				} else {
					c.runFor(time.Second)
					c.crashNodes(1, 2, 3, 4)
				}
				c.restartAfter(keepDisk, 2, 3)
				plan := c.planRecovery()
				best := plan.Shards[0].Source
				if c.restartAfter(keepDisk, best); losesEntries {
					c.restoreDisks(disks, best)
				}
				run := recoveryplan.NewRun(plan)
				require.NoError(t, c.finishRun(run))
				require.Equal(t, losesEntries, run.GetFinalPlan().Shards[0].Source != best)
				c.waitUntil(3*time.Second, c.areAllShardsServing)
				c.requireReturn()
			})
		}
	}
}

// Nodes 1 and 7 have missed different memberships.
func TestCopiesOfTwoFormerMembershipsDoNotBothContinue(t *testing.T) {
	c := newClusterWithAddedNodes(t)
	c.crashNodes(1)
	c.waitUntil(5*time.Second, c.areAllShardsServing)
	c.moveAllShards(2, 3, 4)
	c.moveAllShards(7, 3, 4)
	c.runFor(time.Second)
	c.crashNodes(7)
	c.moveAllShards(4, 5, 6)
	c.crashNodes(2, 3, 4, 5, 6)
	c.restartAfter(keepDisk, 1, 7)
	require.EqualValues(t, 7, c.recoverShards(recoveryplan.LossPossible).Source)
	require.EqualValues(t, 1, c.sumStats().Leaders)
	c.requireReturn()
}

// newClusterWithAddedNodes returns a cluster of nodes 1 to 7, whose shard is on nodes 1 to 3.
func newClusterWithAddedNodes(t *testing.T) *testCluster {
	t.Helper()
	c := newSettledCluster(t, 1, 3, 1)
	for range 4 {
		c.addNode()
	}
	c.runFor(time.Second)
	return c
}

func TestRecoveryContinuesALeaderWithoutRowsOrQuorum(t *testing.T) {
	c := newCheckpointedCluster(t, 3, 1)
	c.disableRetainedLogs()
	c.crashNodes(3)
	c.runFor(2 * time.Minute) // truncates the other logs beyond that of node 3
	c.restartAfter(deleteRows, 1)
	c.restartAfter(wipeMachine, 2)
	c.restartAfter(keepDisk, 3)
	c.runFor(5 * time.Second)
	require.EqualValues(t, 3, c.recoverShards(recoveryplan.LossCertain).Source)
	c.requireReturn()
}

func TestRecoveryTakesTheLogOfOneReplicaAndTheRowsOfAnother(t *testing.T) {
	c := newCheckpointedCluster(t, 3, 1)
	c.crashNodes(2)
	c.runFor(time.Second)
	c.crashNodes(3)
	c.restartAfter(deleteRows, 1)
	c.getNode(2).start()
	require.EqualValues(t, 1, c.recoverShards(recoveryplan.LossNone).Source)
	c.requireReturn()
}

// The former leader's log ends with committed entries beyond its stored commit index, and then with entries that were replaced.
func TestRecoveryFromLaggingRowsAppliesExactlyTheCommittedEntries(t *testing.T) {
	c := newCheckpointedCluster(t, 3, 1)
	c.disableRetainedLogs()
	c.isolateNode(1)
	c.runFor(400 * time.Millisecond)
	isolated := c.getNode(1).getFirstStatus()
	c.crashNodes(1)
	clear(c.cutLinks)
	c.runFor(2 * time.Minute)
	original := c.shards[0].digests
	c.restartAfter(deleteRows, 2, 3)
	c.getNode(1).start()
	require.Less(t, c.getNode(1).getFirstStatus().CommitIndex, isolated.CommitIndex)
	require.Less(t, isolated.CommitIndex+2, isolated.LastIndex)
	c.runFor(5 * time.Second)
	lastIndex := c.recoverShards(recoveryplan.LossCertain).Generation.Base.GetLast().Index
	require.GreaterOrEqual(t, lastIndex, isolated.CommitIndex)
	require.Less(t, lastIndex, isolated.LastIndex)
	require.Equal(t, original[lastIndex], c.shards[0].digests[lastIndex])
	c.requireReturn()
}

func TestRecoveryContinuesFromALaggingCopyOrEmpty(t *testing.T) {
	for expectedLoss, injectFault := range map[recoveryplan.Loss]func(*testNode){recoveryplan.LossCertain: keepDisk, recoveryplan.LossTotal: wipeMachine} {
		c := newCheckpointedCluster(t, 3, 1)
		c.isLoadStopped = true
		c.runFor(time.Second)
		expected := c.getNode(3).machines[0].state
		c.disableRetainedLogs()
		c.crashNodes(3)
		c.isLoadStopped = false
		c.runFor(2 * time.Minute) // truncates the other logs beyond that of node 3
		c.restartAfter(deleteRows, 1, 2)
		c.restartAfter(injectFault, 3)
		c.runFor(5 * time.Second)
		c.requireStoppedForDataLoss()
		c.recoverShards(expectedLoss)
		require.Equal(t, expectedLoss == recoveryplan.LossCertain, expected.digest == c.shards[0].digests[expected.index])
		c.requireReturn()
	}
}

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

// newClusterThatAwaitsNode3 returns a stopped shard whose plan loses nothing.
func newClusterThatAwaitsNode3(t *testing.T) *testCluster {
	t.Helper()
	c := newSettledCluster(t, 1, 3, 1)
	c.getNode(3).isPaused = true
	c.restartAfter(keepDisk, 1)
	return c
}

func TestSealedReplicasCommitNothingWithALostNodeThatResumes(t *testing.T) {
	c := newClusterThatAwaitsNode3(t)
	run := c.sealReplicas(c.planRecovery())
	c.getNode(3).resume()
	c.restartAfter(keepDisk, 1, 2)
	c.runFor(3 * time.Second)
	require.False(t, c.areAllShardsServing())
	require.NoError(t, c.finishRun(run))
	c.requireReturn()
}

func TestCommitsBetweenThePlanAndTheSealsAreKept(t *testing.T) {
	c := newClusterThatAwaitsNode3(t)
	plan := c.planRecovery()
	c.getNode(3).resume()
	c.waitUntil(3*time.Second, c.areAllShardsServing)
	c.runFor(time.Second)
	require.NoError(t, c.finishRun(recoveryplan.NewRun(plan)))
	c.requireReturn()
}

func TestLaterRunOvertakesAnInterruptedOne(t *testing.T) {
	c := newClusterThatAwaitsNode3(t)
	first := c.sealReplicas(c.planRecovery())
	second := c.sealReplicas(c.planRecovery())
	require.ErrorIs(t, c.finishRun(first), recoveryplan.ErrOvertaken)
	require.NoError(t, c.finishRun(second))
	c.getNode(3).resume()
	c.requireReturn()
}

// The two survivors of the second run are a quorum with intact disks, but the first run's source has committed alone.
func TestRunAfterTheLossOfAnEarlierSourceAnnouncesALoss(t *testing.T) {
	c := newClusterThatAwaitsNode3(t)
	run := c.sealReplicas(c.planRecovery())
	source := run.GetFinalPlan().Shards[0].Source
	c.isolateNode(source)
	require.NoError(t, c.finishRun(run))
	c.waitUntil(3*time.Second, c.areAllShardsServing)
	c.crashNodes(source)
	c.getNode(3).resume()
	c.recoverShards(recoveryplan.LossPossible)
	clear(c.cutLinks)
	c.requireReturn()
}

// Each of two voters has all commits. Only the third node can tell the second run of the first.
func TestSecondRunFromTheOtherOfTwoVotersAnnouncesALoss(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.moveAllShards(1, 2)
	c.crashNodes(2)
	require.True(t, c.planRecovery(3).CanLoseCommits())
	c.isolateNode(1)
	c.recoverShards(recoveryplan.LossNone)
	c.crashNodes(1)
	c.getNode(2).start()
	c.recoverShards(recoveryplan.LossPossible)
	clear(c.cutLinks)
	c.requireReturn()
}

func TestRunStopsIfADiskIsEmptiedAfterThePlan(t *testing.T) {
	c := newClusterThatAwaitsNode3(t)
	plan := c.planRecovery()
	c.restartAfter(wipeMachine, 2)
	require.ErrorIs(t, c.finishRun(recoveryplan.NewRun(plan)), recoveryplan.ErrChanged)
	c.recoverAnyLoss()
	c.getNode(3).resume()
	c.requireReturn()
}

// Runs overlap, and are abandoned at any step. Each lists any nodes as lost, although they may run. The oracle fails
// if a plan without a loss loses a commit, or if a replica of one generation applies an entry of another.
func TestRandomRecoveries(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := newSettledCluster(t, seed, 5, 2)
			c.moveAllShards([]model.NodeID{1, 2, 3, 4, 5}[:3+seed%3]...)
			c.networkJitter, c.lossRate, c.duplicationRate = 20*time.Millisecond, 0.05, 0.05
			var runs []*recoveryplan.Run
			for range 60 {
				runs = c.runRandomRecoveryStep(runs, seed%2 == 0)
				c.runFor(c.drawDuration(time.Second) >> c.random.IntN(8))
			}
			c.networkJitter, c.lossRate, c.duplicationRate = 0, 0, 0
			clear(c.cutLinks)
			for _, node := range c.nodes {
				if node.host == nil {
					node.start()
				}
			}
			c.runFor(3 * time.Second)
			if plan := c.planRecovery(); len(plan.Shards) > 0 {
				require.NoError(t, c.finishRun(recoveryplan.NewRun(plan)))
			}
			c.requireReturn()
		})
	}
}

func (c *testCluster) runRandomRecoveryStep(runs []*recoveryplan.Run, acceptsLoss bool) []*recoveryplan.Run {
	node := c.nodes[c.random.IntN(len(c.nodes))]
	switch draw := c.random.IntN(16); {
	case draw < 2:
		node.crash()
	case draw < 4:
		node.restartWithDisk(node.disk)
	case draw == 4:
		c.isolateNode(node.id)
	case draw == 5:
		clear(c.cutLinks)
	case draw == 6 && c.findServingMachine(0) != nil:
		desired := c.config.ListNodeIDs()
		c.random.Shuffle(len(desired), func(left, right int) { desired[left], desired[right] = desired[right], desired[left] })
		require.NoError(c.t, c.findServingMachine(0).node.host.ChangeReplicas(0, desired[:3+c.random.IntN(3)]))
	case draw < 9:
		// If no survivor knows the cluster's history, the plan begins another, which the lost nodes then refuse.
		if plan, err := c.buildPlan(node.id); err == nil && (acceptsLoss || !plan.CanLoseCommits()) &&
			!slices.ContainsFunc(plan.Shards, func(shard recoveryplan.ShardPlan) bool { return shard.History.Cluster == plan.Generation }) {
			runs = append(runs[max(len(runs)-1, 0):], recoveryplan.NewRun(plan))
		}
	default:
		runs = slices.DeleteFunc(runs, func(run *recoveryplan.Run) bool {
			hadRequest, err := c.sendRequests(run)
			return err != nil || !hadRequest
		})
	}
	return runs
}

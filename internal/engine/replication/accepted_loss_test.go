package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func TestAcceptedRollbackAwaitsAnUnlistedNode(t *testing.T) {
	c := newSettledCluster(t, 1, 4, 1)
	disks := map[model.NodeID]testDisk{}
	for _, node := range c.nodes {
		disks[node.id] = node.disk.clone()
	}
	c.moveAllShards(1, 2, 4)
	c.requireConvergence()
	c.getNode(4).crash()
	c.restartAfter(func(n *testNode) { n.disk, n.override.AcceptDataLoss = disks[n.id], true }, 1, 2, 3)
	c.runFor(4 * time.Second)
	require.False(t, c.areAllShardsServing())
	c.restartAfter(func(n *testNode) { n.override.AcceptDataLoss = true }, 4)
	c.requireConvergence()
}

func TestEmptyRestartBesideAFormerMemberBeginsAnotherHistory(t *testing.T) {
	c := newSettledCluster(t, 1, 4, 1)
	c.moveAllShards(1, 2, 4)
	c.requireConvergence()
	c.getNode(4).crash()
	*c.shards[0] = shardOracle{digests: map[uint64]uint64{}}
	c.restartAfter(func(n *testNode) {
		if n.id != 3 {
			n.disk = newTestDisk()
		}
		n.override.AcceptDataLoss, n.override.LostNodes = true, []model.NodeID{4}
	}, 1, 2, 3)
	c.waitUntil(10*time.Second, c.areAllShardsServing)
	c.expectFailure("A shard that restarts empty beside a former member keeps its history ID", func() {
		c.getNode(4).start()
		c.runFor(3 * time.Second)
		require.NotZero(c.t, c.sumStats().ConflictingReplicas)
	})
}

func TestVoterThatReturnsAfterAnAcceptedLossDropsItsLog(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	disks := []testDisk{c.getNode(1).disk.clone(), c.getNode(2).disk.clone()}
	c.runFor(20 * time.Second)
	c.getNode(3).crash()
	c.isLoadStopped, *c.shards[0] = true, shardOracle{digests: map[uint64]uint64{}}
	c.restartAfter(func(n *testNode) {
		n.disk, n.override.AcceptDataLoss, n.override.LostNodes = disks[n.id-1], true, []model.NodeID{3}
	}, 1, 2)
	c.waitUntil(10*time.Second, c.areAllShardsServing)
	c.expectFailure("A voter that returns after an accepted loss acknowledges entries that it lacks", func() {
		c.restartAfter(func(n *testNode) { n.override.AcceptDataLoss = true }, 3)
		c.runFor(5 * time.Second)
		if c.sumStats().ConflictingReplicas == 0 {
			require.LessOrEqual(c.t, c.getNode(3).getFirstStatus().CommitIndex, c.getNode(1).getFirstStatus().LastIndex)
		}
	})
}

func TestForcedQuorumKeepsTheCommitsOfALearner(t *testing.T) {
	c := newSettledCluster(t, 1, 4, 1)
	c.getNode(3).crash()
	c.runFor(5 * time.Second)
	committedIndex := c.getNode(1).getFirstStatus().CommitIndex
	require.NoError(t, c.getNode(1).host.ChangeReplicas(0, []model.NodeID{1, 2, 4}))
	hasCopy := func(status ReplicaStatus) bool { return status.AppliedIndex >= committedIndex }
	for deadline := c.now + 10*time.Second; c.getNode(4).countReplicas(hasCopy) == 0; c.runFor(100 * time.Microsecond) {
		require.Less(t, c.now, deadline)
	}
	c.getNode(2).crash() // so that the promotion cannot commit
	c.runFor(300 * time.Millisecond)
	c.getNode(1).crash()
	require.NotEmpty(t, c.getNode(4).getFirstStatus().Learners)
	c.expectFailure("A forced quorum ignores a learner's newer copy", func() {
		c.restartAfter(makeForcedQuorum(1, 2), 3, 4)
		c.runFor(5 * time.Second) // The oracle fails if an entry of the learner is replaced.
	})
}

func TestAcceptedLossContinuesALeaderWithoutRowsOrQuorum(t *testing.T) {
	c := newCheckpointedCluster(t, 3, 1)
	c.getNode(3).crash()
	c.runFor(2 * time.Minute) // truncates the other logs beyond that of node 3
	c.restartAfter(deleteRows, 1)
	c.restartAfter(wipeMachine, 2)
	c.restartAfter(keepDisk, 3)
	c.runFor(5 * time.Second)
	c.expectFailure("An accepted loss does nothing for a leader without rows whose followers lag", func() {
		*c.shards[0] = shardOracle{digests: map[uint64]uint64{}}
		c.restartAfter(func(n *testNode) { n.override.AcceptDataLoss = true }, 1, 2, 3)
		c.waitUntil(20*time.Second, c.areAllShardsServing)
	})
}

// recordingTest passes the failures of the cluster's oracle to an expected failure.
type recordingTest struct {
	testing.TB
	recorder require.TestingT
}

func (r recordingTest) Errorf(format string, arguments ...any) {
	r.recorder.Errorf(format, arguments...)
}

func (r recordingTest) FailNow() { r.recorder.FailNow() }

func (r recordingTest) Fatalf(format string, arguments ...any) {
	r.Errorf(format, arguments...)
	r.FailNow()
}

func (c *testCluster) expectFailure(title string, check func()) {
	t := c.t
	knownissue.ExpectFailure(t, title, func(recorder require.TestingT) {
		c.t = recordingTest{t, recorder}
		defer func() { c.t = t }()
		check()
	})
}

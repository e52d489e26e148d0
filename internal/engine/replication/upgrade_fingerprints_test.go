package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/recoveryplan"
	"github.com/edgechase/edgechase/internal/engine/replication/generation"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// runLegacyHistory runs a new history for duration and restartCount further terms. laggingNodes are isolated for that duration.
// It returns the disks with the ID and the state version of an earlier release.
func runLegacyHistory(t *testing.T, duration time.Duration, restartCount int, laggingNodes ...model.NodeID) (history testHistory) {
	t.Helper()
	c := newTestCluster(t, uint64(duration), 3, 1)
	for _, node := range c.nodes {
		node.host.slots[0].adoptHistory(getLegacyHistory(), &generation.Generation{})
	}
	c.requireConvergence()
	for range restartCount {
		c.restartAfter(keepDisk, 1, 2, 3)
		c.requireConvergence()
	}
	for _, id := range laggingNodes {
		c.isolateNode(id)
	}
	c.runFor(duration)
	c.isLoadStopped = true
	c.runFor(time.Second)
	for _, node := range c.nodes {
		state := &node.host.slots[0].state
		state.log.Append(0, encodeStateVersion(state, firstFingerprintVersion-1), nil)
		state.log.Sync(func() {})
	}
	c.runFor(10 * time.Millisecond)
	for _, node := range c.nodes {
		node.crash()
		convertCheckpoint(t, node.disk, nil)
		history.disks = append(history.disks, node.disk)
	}
	history.oracles = c.shards
	return history
}

func startUpgradedCluster(t *testing.T, history testHistory, firstDisk testDisk) *testCluster {
	t.Helper()
	c := newTestCluster(t, 1, 3, 1)
	c.shards = history.oracles
	c.shards[0].leaderships = nil // their times are those of another testCluster
	disks := []testDisk{firstDisk, history.disks[1], history.disks[2]}
	c.restartAfter(func(n *testNode) { n.disk = disks[n.id-1].clone() }, 1, 2, 3)
	return c
}

func TestHistoriesWithoutAnIDConflict(t *testing.T) {
	original, second := runLegacyHistory(t, 8*time.Second, 0), runLegacyHistory(t, 20*time.Second, 1)
	c := startUpgradedCluster(t, second, second.disks[0])
	c.requireConvergence()
	c.restartAfter(keepDisk, 1, 2, 3)
	c.requireConvergence()
	c.getNode(1).restartWithDisk(original.disks[0])
	expected := c.getNode(1).getFirstStatus()
	c.runFor(5 * time.Second)
	actual := c.getNode(1).getFirstStatus()
	require.NotEmpty(t, actual.ConflictingNodes)
	require.Equal(t, expected.LastIndex, actual.LastIndex)

	for _, disk := range []testDisk{newTestDisk(), second.disks[0]} {
		c.getNode(1).restartWithDisk(disk)
		c.requireConvergence()
		c.restartAfter(keepDisk, 1)
		c.requireConvergence()
	}
}

func TestMixOfHistoriesAtTheUpgradeIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		originalDuration, secondDuration time.Duration
		restartCount                     int
	}{
		"second is longer, with a higher term":  {8 * time.Second, 20 * time.Second, 1},
		"second is longer, with the same term":  {8 * time.Second, 20 * time.Second, 0},
		"second is shorter, with a higher term": {30 * time.Second, time.Second, 1},
		"second is shorter, with the same term": {30 * time.Second, time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			original, second := runLegacyHistory(t, test.originalDuration, 0), runLegacyHistory(t, test.secondDuration, test.restartCount)
			c := startUpgradedCluster(t, second, original.disks[0])
			c.getNode(1).machines[0].oracle = original.oracles[0]
			expected := c.getNode(1).getFirstStatus().LastIndex
			c.runFor(10 * time.Second)
			require.False(t, c.areAllShardsServing())
			require.Equal(t, expected, c.getNode(1).getFirstStatus().LastIndex)
			require.True(t, c.planRecovery().CanLoseCommits())

			c.crashNodes(2, 3)
			c.shards[0] = original.oracles[0]
			c.recoverShards(recoveryplan.LossPossible)
			c.requireAllCommits(original.oracles[0])
			c.requireReturn()
		})
	}
}

// The peers have truncated the last entry of node 1, so the disks equal those of TestMixOfHistoriesAtTheUpgradeIsRefused.
func TestUpgradeWithoutAHistoryIDServesBesideALaggingReplica(t *testing.T) {
	history := runLegacyHistory(t, 20*time.Second, 0, 1)
	c := startUpgradedCluster(t, history, history.disks[0])
	c.runFor(10 * time.Second)
	isServing := c.areAllShardsServing()
	if !isServing {
		c.recoverAnyLoss()
	}
	c.requireConvergence()
	c.requireAllCommits(history.oracles[0])
	knownissue.ExpectFailure(t, "An upgrade from the first two releases stops the shards of a lagging replica", func(t require.TestingT) {
		require.True(t, isServing, "the shard needed a recovery")
	})
}

package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/replication/generation"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// runLegacyHistory runs a new history for duration and restartCount further terms.
// It returns the disks with the ID and the state version of an earlier release.
func runLegacyHistory(t *testing.T, duration time.Duration, restartCount int) (history testHistory) {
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

func TestShorterHistoryWithoutAnIDOverwritesNoCommit(t *testing.T) {
	original, second := runLegacyHistory(t, 30*time.Second, 0), runLegacyHistory(t, time.Second, 1)
	startUpgradedCluster(t, second, original.disks[0]).requireStoppedForDataLoss()
}

func TestMixOfHistoriesAtTheUpgradeIsRefused(t *testing.T) {
	original, second := runLegacyHistory(t, 8*time.Second, 0), runLegacyHistory(t, 20*time.Second, 1)
	c := startUpgradedCluster(t, second, original.disks[0])
	local, remote := c.getNode(1).host.slots[0], c.getNode(2).host.slots[0]
	isConflict := local.reconcileClaim(new(remote.getHistoryClaim()), &remote.state.newestMembership) != relationSame
	knownissue.ExpectFailure(t, "Two histories from before format 3 can overwrite each other", func(t require.TestingT) {
		require.True(t, isConflict)
	})
}

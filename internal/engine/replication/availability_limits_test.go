package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// The restarted replica cannot tell whether its disk is an old copy that lacks commits which only the dead one has.
func TestCrashBeforeADemotionLeavesTheShardServing(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.getNode(3).crash()
	c.runFor(time.Second)
	c.restartAfter(keepDisk, 2)
	c.runFor(30 * time.Second)
	wasServing := c.areAllShardsServing()
	c.getNode(3).start()
	c.requireConvergence()
	knownissue.ExpectFailure(t, "A crash within 10 s of the death of another replica stops the shard", func(t require.TestingT) {
		require.True(t, wasServing)
	})
}

func TestReplicaWithoutRowsBesideADeadOneKeepsItsLogWithinTheLimit(t *testing.T) {
	c, follower := startDelayedRepair(t)
	c.runFor(2 * time.Second)
	leader := c.findServingMachine(0).node
	c.getNode(1 + 2 + 3 - leader.id - follower.id).crash()
	c.runFor(15 * time.Second)
	require.True(t, c.areAllShardsServing())
	const maxEntries = 120
	require.LessOrEqual(t, len(follower.readStoredEntries()), maxEntries)
}

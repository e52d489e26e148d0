package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func TestRecoveredReplicasReportNoConflictAfterARestart(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	disks := c.cloneDisks()
	c.runFor(20 * time.Second)
	c.getNode(3).crash()
	c.rollBackBesideLostNodes(disks, 3)
	c.waitUntil(10*time.Second, c.areAllShardsServing)
	c.restartAfter(keepDisk, 3)
	c.runFor(5 * time.Second)
	require.NotEmpty(t, c.getNode(3).getFirstStatus().ConflictingNodes)

	c.restartAfter(func(n *testNode) { n.override = Override{} }, 1, 2)
	c.runFor(5 * time.Second)
	knownissue.ExpectFailure(t, "recovered replicas show the history conflict of an undone one", func(t require.TestingT) {
		require.Empty(t, c.getNode(1).getFirstStatus().ConflictingNodes)
	})
}

package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// The emptied nodes 1 and 2 are a quorum of reports, but only node 3 has the commits that learner 4 lacks.
func TestStaleLearnerAwaitsAnUnlistedVoterBeforeForcingAQuorum(t *testing.T) {
	c := newSettledCluster(t, 1, 4, 1)
	committedIndex := c.getNode(1).getFirstStatus().CommitIndex
	require.NoError(t, c.getNode(1).host.ChangeReplicas(0, []model.NodeID{1, 2, 4}))
	hasCopy := func(status ReplicaStatus) bool { return status.AppliedIndex >= committedIndex }
	for deadline := c.now + 10*time.Second; c.getNode(4).countReplicas(hasCopy) == 0; c.runFor(100 * time.Microsecond) {
		require.Less(t, c.now, deadline)
	}
	c.isolateNode(4)
	c.restartAfter(keepDisk, 1) // discards the acknowledgment that would promote node 4
	c.runFor(5 * time.Second)
	require.Contains(t, c.getNode(3).getFirstStatus().Learners, model.NodeID(4))
	require.Less(t, c.getNode(4).getFirstStatus().LastIndex, c.getNode(3).getFirstStatus().CommitIndex)

	c.getNode(3).crash()
	clear(c.cutLinks)
	c.restartAfter(wipeMachine, 1, 2)
	c.restartAfter(makeForcedQuorum(1, 2), 4)
	c.runFor(5 * time.Second)
	require.Nil(t, c.findServingMachine(0))
	c.restartAfter(makeForcedQuorum(1, 2), 3)
	c.requireConvergence()
}

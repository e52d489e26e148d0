package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestReplicasAreCriticalWhileAnotherVoterAnswersButCannotAcknowledge(t *testing.T) {
	c := newTestCluster(t, 1, 3, 1)
	checkStop := func(id model.NodeID) error { return CheckStop(c.getNode(id).host.GetReplicaStatuses()) }
	c.waitUntil(10*time.Second, c.isSettled)
	c.runFor(time.Second)
	require.NoError(t, checkStop(2))

	normalDelay := c.getNode(3).diskDelay
	c.getNode(3).diskDelay = 4 * time.Second
	c.runFor(1500 * time.Millisecond)
	for _, id := range []model.NodeID{1, 2} { // the leader and a follower
		require.ErrorContains(t, checkStop(id), "nodes [3]")
	}
	require.NoError(t, checkStop(3))

	c.getNode(3).diskDelay = normalDelay
	c.runFor(10 * time.Second)
	require.NoError(t, checkStop(2))
}

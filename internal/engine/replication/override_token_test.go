package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// With four voters, the issuer and the holder of a token are no quorum. The oracle fails if both groups commit.
func TestRestartTokenForcesNoQuorumAgainstListedNodesThatAnswer(t *testing.T) {
	c := newSettledCluster(t, 1, 4, 1)
	c.moveAllShards(3, 1, 2, 4)
	c.requireConvergence()
	c.isLoadStopped = true
	c.runFor(time.Second)
	node := c.getNode(1)
	node.stopWithHolder(2)
	c.isolateNode(1)
	c.connectNodes(1, 2)
	c.restartAfter(makeForcedQuorum(3, 4), 1)
	c.isLoadStopped = false
	c.runFor(200 * time.Millisecond)
	require.Equal(t, replicaQuerying, node.getFirstReplica().phase)
	clear(c.cutLinks)
	c.requireConvergence()
	require.Len(t, node.getFirstStatus().Voters, 4)
}

func TestOverrideWithARestartTokenAwaitsAnUnlistedNode(t *testing.T) {
	for name, setOverride := range map[string]func(*testNode){
		"forced quorum": makeForcedQuorum(3, 4),
		"accepted loss": func(n *testNode) { makeSkip(3, 4)(n); n.override.AcceptDataLoss = true },
	} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 5, 1)
			c.moveAllShards(1, 2, 3, 4)
			c.requireConvergence()
			for _, node := range c.nodes[2:] {
				node.crash()
			}
			c.runFor(time.Second)
			node := c.getNode(1)
			node.stopWithHolder(2)
			c.restartAfter(setOverride, 1)
			c.runFor(3 * time.Second)
			require.Equal(t, replicaQuerying, node.getFirstReplica().phase)
			c.getNode(5).start()
			c.waitUntil(3*time.Second, func() bool { return node.getFirstReplica().phase == replicaRunning })
		})
	}
}

package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeadershipIsConfirmedByAQuorumAndNotByTheLease(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	leader, confirmedCount := c.findServingMachine(0), 0
	requestConfirmation := func() {
		leader.node.runInput(func() { require.False(t, leader.group.ConfirmLeadership(func() { confirmedCount++ })) })
	}
	for range 3 {
		requestConfirmation()
		c.runFor(c.networkDelay / 2)
	}
	require.Zero(t, confirmedCount)
	c.runFor(5 * c.networkDelay)
	require.Equal(t, 3, confirmedCount)

	c.isolateNode(leader.node.id)
	requestConfirmation()
	c.runFor(100 * time.Millisecond)
	require.True(t, leader.isServing())
	c.runFor(2 * time.Second)
	clear(c.cutLinks)
	c.requireConvergence()
	require.Equal(t, 3, confirmedCount)
}

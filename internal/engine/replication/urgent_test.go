package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/storage"
)

// expediteCounter is a storage.Log that counts the calls of ExpediteSync.
type expediteCounter struct {
	storage.Log
	callCount *int
}

func (c expediteCounter) ExpediteSync() { *c.callCount++ }

func TestOnlyAnExpeditedProposalExpeditesTheSyncOfEachReplica(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	callCounts := make([]int, len(c.nodes))
	for index, node := range c.nodes {
		node.host.env.syncs.log = expediteCounter{node.host.env.syncs.log, &callCounts[index]}
	}
	leader := c.findServingMachine(0)
	leader.node.runInput(func() {
		leader.proposeEntry()
		leader.group.ExpediteProposals()
	})
	c.runFor(time.Second)
	require.Equal(t, []int{1, 1, 1}, callCounts)
	c.requireConvergence()
}

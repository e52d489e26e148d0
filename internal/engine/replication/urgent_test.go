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

// largeEntryCounter is a StateMachine that counts and discards entries of at least MinBurstEntryBytes.
type largeEntryCounter struct {
	StateMachine
	entryCount *int
}

func (c largeEntryCounter) Apply(index uint64, data []byte) {
	if len(data) >= MinBurstEntryBytes {
		*c.entryCount++
	} else {
		c.StateMachine.Apply(index, data)
	}
}

func TestOnlyABurstCommitsMegabytesInOneRoundTrip(t *testing.T) {
	const entryCount, roundTrip = (2 << 20) / MinBurstEntryBytes, 100 * time.Millisecond
	c := newSettledCluster(t, 1, 3, 1)
	c.networkDelay, c.networkJitter = roundTrip/2, 0
	appliedCounts := make([]int, len(c.nodes))
	for index, node := range c.nodes {
		applier := &node.host.findReplica(0).applier
		applier.machine = largeEntryCounter{applier.machine, &appliedCounts[index]}
	}
	leader := c.findServingMachine(0)
	commitEntries := func(count int, isExpedited bool) (appliedCount int) {
		clear(appliedCounts)
		leader.node.runInput(func() {
			for range count {
				leader.group.Propose(make([]byte, MinBurstEntryBytes))
			}
			if isExpedited {
				leader.group.ExpediteProposals()
			}
		})
		c.runFor(2 * roundTrip)
		return appliedCounts[leader.node.id-1]
	}
	require.Equal(t, 1, commitEntries(1, true))
	require.Equal(t, entryCount, commitEntries(entryCount, false))
	c.runFor(2 * time.Second)
	require.Less(t, commitEntries(entryCount, false), entryCount/2)
}

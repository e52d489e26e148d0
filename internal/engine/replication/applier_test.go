package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestFollowerAppliesInBoundedBatches(t *testing.T) {
	c := newSettledCluster(t, 1, 3, 1)
	c.isLoadStopped = true
	leader, follower := c.findServingMachine(0), &c.getNode(2).host.findReplica(0).log
	const entryCount = 500
	appliedIndexes := map[uint64]bool{}
	for range entryCount {
		leader.node.runInput(leader.proposeEntry)
		c.runFor(time.Millisecond)
		appliedIndexes[follower.applied.Index] = true
		require.Less(t, follower.getCommitIndex()-follower.applied.Index, uint64(followerBatchEntries))
	}
	require.Less(t, len(appliedIndexes), entryCount/10)
	c.runFor(2 * c.config.Timers.Heartbeat)
	require.Equal(t, follower.memory.getLastIndex(), follower.applied.Index)
}

func TestMemoryLogReturnsTheTermsOfReplacedEntries(t *testing.T) {
	log := memoryLog{base: getInitialPosition()}
	for _, entries := range [][]raftpb.Entry{
		{{Term: 2, Index: 2}}, {{Term: 2, Index: 3}, {Term: 2, Index: 4}}, {{Term: 2, Index: 5}, {Term: 3, Index: 6}},
		{{Term: 3, Index: 7}}, {{Term: 4, Index: 4}, {Term: 5, Index: 5}}, {{Term: 5, Index: 6}}, {{Term: 2, Index: 4}},
	} {
		log.appendEntries(entries)
		for _, entry := range log.entries {
			require.True(t, log.hasPosition(getEntryPosition(&entry)), "index %d after %v", entry.Index, entries)
		}
	}
}

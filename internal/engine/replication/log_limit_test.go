package replication

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

// overfullLog asks for the release of all entries, and counts those that are appended.
type overfullLog struct {
	storage.Log
	appendedCount int
}

func (*overfullLog) GetReclaimIndex(model.ShardID) uint64 { return math.MaxUint64 }

func (l *overfullLog) Append(shard model.ShardID, state []byte, entries []raftpb.Entry) {
	l.appendedCount += len(entries)
	l.Log.Append(shard, state, entries)
}

func (n *testNode) exceedLogLimit() *overfullLog {
	state := n.host.findReplica(0).log.state
	log := &overfullLog{Log: state.log}
	state.log = log
	return log
}

func (n *testNode) readStoredEntries() []raftpb.Entry {
	n.runInput(func() { n.host.env.syncs.requestSync() })
	n.cluster.runFor(2 * n.diskDelay)
	_, entries := n.host.options.Log.Recover(0)
	return entries
}

// startDelayedRepair restarts a follower without rows. Its repair takes minutes.
func startDelayedRepair(t *testing.T) (c *testCluster, follower *testNode) {
	c = newCheckpointedCluster(t, 3, 1)
	follower = c.getNode(c.findServingMachine(0).node.id%3 + 1)
	c.laneDelays[wire.LaneBulk] = time.Minute
	c.restartAfter(deleteRows, follower.id)
	return c, follower
}

func TestReplicaWithoutRowsKeepsItsLogWithinTheLimit(t *testing.T) {
	const maxExcessEntries = 60
	c, follower := startDelayedRepair(t)
	c.runFor(15 * time.Second)
	state := follower.host.findReplica(0).log.state
	require.LessOrEqual(t, state.getReclaimIndex(), state.truncated.Index+maxExcessEntries)
	c.restartAfter(func(*testNode) {}, follower.id)
	c.laneDelays[wire.LaneBulk] = 0
	c.requireRepair()
}

func TestReplicaWithoutRowsKeepsTheEntriesThatAMemberLacks(t *testing.T) {
	c, follower := startDelayedRepair(t)
	c.runFor(2 * time.Second)
	lagging := c.getNode(follower.id%3 + 1)
	lastIndex := lagging.getFirstStatus().LastIndex
	c.isolateNode(lagging.id)
	c.runFor(15 * time.Second)
	require.Greater(t, follower.getFirstStatus().LastIndex, lastIndex+100)
	c.restartAfter(keepDisk, follower.id) // Entries that are only in its memory do not count.
	require.LessOrEqual(t, follower.host.findReplica(0).log.retained.GetBaseIndex(), lastIndex)
}

func TestShardWithoutAnyRowsKeepsAndRelocatesAllEntries(t *testing.T) {
	c := newCheckpointedCluster(t, 3, 1)
	c.restartAfter(deleteRows, 1, 2, 3)
	for _, node := range c.nodes {
		// The share of memory is below the size of the recovered entries.
		node.context.LoopCount = memorybudget.RaftEntries.GetBytes() / 1024
	}
	c.runFor(5 * time.Second)
	for _, node := range c.nodes {
		entries, log := node.readStoredEntries(), node.exceedLogLimit()
		require.Greater(t, sumEntryBytes(entries), 1024)
		c.runFor(5 * time.Second)
		require.Equal(t, entries, node.readStoredEntries())
		require.GreaterOrEqual(t, log.appendedCount, len(entries))
	}
}

func TestStoppedReplicaReleasesALogThatEndsBeforeItsCheckpoint(t *testing.T) {
	c := newCheckpointedCluster(t, 3, 1)
	c.config.Timers.Demotion = 0 // The restarted replica then waits for node 3.
	c.isLoadStopped = true
	c.runFor(time.Minute)
	c.isolateNode(3)
	c.isLoadStopped = false
	c.runFor(time.Second)
	c.isLoadStopped = true
	c.runFor(time.Minute) // The checkpoint covers the entries, which stay for node 3.
	c.getNode(3).crash()
	c.restartAfter(func(n *testNode) { require.True(t, n.disk.log.DamageLog(0, rand.New(rand.NewPCG(1, 1)))) }, 2)
	node := c.getNode(2)
	replica := node.host.findReplica(0)
	require.True(t, replica.log.hasUnusableEntries)
	node.exceedLogLimit()
	c.runFor(5 * time.Second)
	require.Equal(t, replicaQuerying, replica.phase)
	require.Empty(t, node.readStoredEntries())
	c.restartAfter(func(*testNode) {}, 2)
	require.True(t, node.host.findReplica(0).log.state.isLogDamaged())
	c.isLoadStopped = false
	c.requireRepair()
}

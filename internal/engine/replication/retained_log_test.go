package replication

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// writeEntries proposes entryBytes on the serving leader every 10 ms, and returns the share of them that had credit.
func (c *testCluster) writeEntries(entryBytes int, duration time.Duration) float64 {
	const interval = 10 * time.Millisecond
	count := 0
	for range duration / interval {
		if leader := c.findServingMachine(0); leader != nil {
			leader.node.runInput(func() {
				if leader.leadership != nil && !leader.group.FindCreditLimit(entryBytes).IsReached() {
					leader.group.ReserveCredit(entryBytes)
					leader.proposePaddedEntry(entryBytes)
					count++
				}
			})
		}
		c.runFor(interval)
	}
	return float64(count) / float64(duration/interval)
}

// newClusterWithSlowCopies has one shard of 4 MiB, whose copy takes over 4 s.
func newClusterWithSlowCopies(t *testing.T) *testCluster {
	c := newCheckpointedCluster(t, 3, 1)
	c.networkJitter, c.bulkByteDelay = 0, time.Second/(1<<20)
	for index := range 128 {
		c.findServingMachine(0).rows.Write(fmt.Append(nil, "large", index), model.Value{Exists: true, Data: make([]byte, 32<<10)})
	}
	return c
}

// newClusterWithRetainedLog returns a cluster whose node 3 is down, and lacks entries that have left the others' Raft logs.
func newClusterWithRetainedLog(t *testing.T) *testCluster {
	c := newCheckpointedCluster(t, 3, 1)
	require.Zero(t, c.sumStats().RetainedEntriesAppended)
	lastIndex := c.getNode(3).getFirstStatus().LastIndex
	c.getNode(3).crash()
	c.runFor(30 * time.Second)
	for _, node := range c.nodes[:2] {
		require.Greater(t, node.readStoredEntries()[0].Index, lastIndex+100)
	}
	return c
}

func (c *testCluster) requireCatchUp(expectedSnapshotCount int) {
	c.t.Helper()
	c.requireConvergence()
	stats := c.sumStats()
	require.EqualValues(c.t, expectedSnapshotCount, stats.SnapshotsInstalled)
	require.Zero(c.t, stats.RetainedLogBytes)
}

func TestMemberCatchesUpFromTheRetainedLog(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"same leader": func(*testCluster) {},
		"other leader": func(c *testCluster) {
			c.getNode(1).host.SetDraining(true)
			c.runFor(20 * time.Second)
			require.EqualValues(t, 2, c.findServingMachine(0).node.id)
			c.events.Schedule(c.now+3*time.Second, func() { c.getNode(1).host.SetDraining(false) })
		},
		"power loss of all nodes": func(c *testCluster) { c.restartAfter(keepDisk, 1, 2) },
		"lossy network": func(c *testCluster) {
			c.lossRate, c.duplicationRate, c.networkJitter = 0.02, 0.05, 5*time.Millisecond
			c.events.Schedule(c.now+10*time.Second, func() { c.lossRate = 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithRetainedLog(t)
			injectFault(c)
			c.getNode(3).start()
			c.requireCatchUp(0)
			require.Positive(t, c.sumStats().RetainedEntriesRead)
		})
	}
}

func TestLaggingCopyRepairsTheOthersFromTheirRetainedLogs(t *testing.T) {
	c := newClusterWithRetainedLog(t)
	c.restartAfter(deleteRows, 1, 2)
	c.getNode(3).start()
	c.requireRepair()
}

func TestFormerLeaderWithUncommittedEntriesCatchesUpFromTheRetainedLog(t *testing.T) {
	c := newCheckpointedCluster(t, 3, 1)
	c.isolateNode(1)
	c.runFor(30 * time.Second)
	status := c.getNode(1).getFirstStatus()
	require.Greater(t, status.LastIndex, status.CommitIndex+2)
	clear(c.cutLinks)
	c.requireCatchUp(0)
	require.Positive(t, c.sumStats().RetainedEntriesRead)
}

func TestMemberGetsACopyIfTheRetainedLogFails(t *testing.T) {
	for name, injectFault := range map[string]func(*testNode){
		"damage":    func(n *testNode) { require.True(t, n.disk.retained.DamageRetainedLog(0, rand.New(rand.NewPCG(1, 1)))) },
		"full disk": func(n *testNode) { n.disk.retained.IsNearlyFull = true },
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithRetainedLog(t)
			injectFault(c.getNode(1))
			c.runFor(10 * time.Second)
			require.LessOrEqual(t, len(c.getNode(1).readStoredEntries()), 120)
			c.getNode(3).start()
			c.requireCatchUp(1)
		})
	}
}

func TestRetainedLogEndsOnceACopyIsCheaper(t *testing.T) {
	const entryBytes = 32 << 10
	c := newClusterWithRetainedLog(t)
	leader, maxBytes := c.getNode(1), uint64(0)
	for range 15 {
		c.writeEntries(entryBytes, time.Second)
		maxBytes = max(maxBytes, leader.host.GetStats().RetainedLogBytes)
	}
	require.InDelta(t, minRetainedBytes, maxBytes, minRetainedBytes/2)
	stats := c.sumStats()
	require.Zero(t, stats.RetainedLogBytes)
	c.writeEntries(entryBytes, 3*time.Second)
	require.Equal(t, stats.RetainedEntriesAppended, c.sumStats().RetainedEntriesAppended)
	c.getNode(3).start()
	c.requireCatchUp(1)
}

func TestOneSnapshotSufficesAndSlowsNoWrites(t *testing.T) {
	for name, injectFault := range map[string]func(*testNode){
		"empty disk":   func(n *testNode) { n.disk = newTestDisk() },
		"damaged rows": damageRows,
		"no rows":      deleteRows,
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithSlowCopies(t)
			leader, follower := c.findServingMachine(0), c.getNode(2)
			c.restartAfter(injectFault, follower.id)
			follower.disk.rows.Scrub()
			require.Greater(t, c.writeEntries(256<<10, 7*time.Second), 0.97) // 25 MiB/s
			require.EqualValues(t, 1, c.sumStats().SnapshotsInstalled)
			require.InDelta(t, leader.state.index, follower.machines[0].state.index, 2*followerBatchEntries)
			c.requireCatchUp(1)
		})
	}
}

// The bulk lane stops for 3 s in the copy.
func TestSnapshotThatPausesEndsUnderContinuingWrites(t *testing.T) {
	c := newClusterWithSlowCopies(t)
	leader, follower := c.findServingMachine(0), c.getNode(2)
	c.restartAfter(wipeMachine, follower.id)
	c.writeEntries(256<<10, time.Second)
	c.laneDelays[wire.LaneBulk] = 3 * time.Second
	c.writeEntries(256<<10, 100*time.Millisecond)
	c.laneDelays[wire.LaneBulk] = 0
	c.writeEntries(256<<10, 8*time.Second)
	require.EqualValues(t, 1, c.sumStats().SnapshotsInstalled)
	require.InDelta(t, leader.state.index, follower.machines[0].state.index, 2*followerBatchEntries)
}

func TestSnapshotSurvivesLeaderChanges(t *testing.T) {
	for name, injectFault := range map[string]func(*testNode){"empty disk": wipeMachine, "no rows": deleteRows} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithSlowCopies(t)
			c.restartAfter(injectFault, 3)
			c.writeEntries(32<<10, time.Second)
			for _, drained := range []model.NodeID{1, 2, 1} {
				c.getNode(drained).host.SetDraining(true)
				c.writeEntries(32<<10, time.Second)
				require.Equal(t, 3-drained, c.findServingMachine(0).node.id)
				c.getNode(drained).host.SetDraining(false)
			}
			c.writeEntries(32<<10, 3*time.Second)
			c.requireCatchUp(1)
			require.Zero(t, c.getNode(2).host.GetStats().SnapshotBytesSent)
			require.Less(t, c.getNode(1).host.GetStats().SnapshotBytesSent, uint64(5<<20))
		})
	}
}

func TestNextLeaderReplacesTheSnapshotOfAFailedSender(t *testing.T) {
	c := newClusterWithSlowCopies(t)
	c.restartAfter(wipeMachine, 3)
	c.runFor(2 * time.Second)
	require.Positive(t, c.getNode(1).host.GetStats().SnapshotBytesSent)
	c.getNode(1).crash()
	c.waitUntil(8*time.Second, c.areAllShardsServing)
}

func TestFormerLeaderEndsItsSnapshotToARemovedMember(t *testing.T) {
	c := newClusterWithSlowCopies(t)
	c.addNode()
	require.NoError(t, c.getNode(1).host.ChangeReplicas(0, []model.NodeID{1, 2, 3, 4}))
	c.runFor(time.Second)
	c.getNode(1).host.SetDraining(true)
	c.waitUntil(time.Second, func() bool { return c.areShardsServingWithout(c.getNode(1)) })
	require.Equal(t, 1, c.getNode(1).host.snapshots.CountOutgoing())
	c.getNode(4).crash()
	require.NoError(t, c.findServingMachine(0).node.host.ChangeReplicas(0, []model.NodeID{1, 2, 3}))
	c.waitUntil(time.Second, func() bool { return c.getNode(1).host.snapshots.CountOutgoing() == 0 })
}

func TestRepairSurvivesAFaultDuringItsReplay(t *testing.T) {
	for name, injectFault := range map[string]func(*testNode){
		"crash": func(n *testNode) { n.restartWithDisk(n.disk) },
		"damage": func(n *testNode) {
			for seed := range uint64(20) {
				n.disk.retained.DamageRetainedLog(0, rand.New(rand.NewPCG(seed, 1)))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithSlowCopies(t)
			c.restartAfter(deleteRows, 2)
			follower := c.getNode(2)
			replica := follower.host.findReplica(0)
			for replica.applier.replay == nil || !replica.checkpointer.hasCheckpointed {
				require.Less(t, c.now, 10*time.Minute)
				c.writeEntries(minStoredEntryBytes, 10*time.Millisecond)
			}
			require.False(t, follower.host.CanReadRows(0))
			injectFault(follower)
			c.requireRepair()
			require.EqualValues(t, 2, c.getNode(1).host.GetStats().SnapshotsSent)
		})
	}
}

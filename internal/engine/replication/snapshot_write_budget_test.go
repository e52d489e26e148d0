package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestOneSnapshotSufficesUnderContinuingWrites(t *testing.T) {
	for name, injectFault := range map[string]func(*testNode){
		"empty disk":   func(n *testNode) { n.disk = newTestDisk() },
		"damaged rows": damageRows,
	} {
		t.Run(name, func(t *testing.T) {
			const entryBytes = 256 << 10
			c := newCheckpointedCluster(t, 3, 1)
			c.networkJitter, c.bulkByteDelay = 0, time.Second/(1<<20)
			leader := c.findServingMachine(0)
			for index := range 128 {
				leader.rows.Write(fmt.Append(nil, "large", index), model.Value{Exists: true, Data: make([]byte, 32<<10)})
			}
			follower := c.getNode(leader.node.id%3 + 1)
			c.restartAfter(injectFault, follower.id)
			follower.disk.rows.Scrub()
			for range 700 { // 25 MiB/s, beside a copy that takes over 4 s
				leader.node.runInput(func() {
					if !leader.group.FindCreditLimit(entryBytes).IsReached() {
						leader.group.ReserveCredit(entryBytes)
						leader.proposePaddedEntry(entryBytes)
					}
				})
				c.runFor(10 * time.Millisecond)
			}
			require.EqualValues(t, 1, c.sumStats().SnapshotsInstalled)
			require.InDelta(t, leader.state.index, follower.machines[0].state.index, 2*followerBatchEntries)
		})
	}
}

func TestWritesContinueAfterTheEstimatedEndOfASnapshot(t *testing.T) {
	const pieceBytes, entryBytes = 1 << 20, 400
	var log replicaLog
	budget, lateCount := newSnapshotWriteBudget(&log, 0), 0
	for index := range 2000 {
		budget.recordProgress(pieceBytes, 100*pieceBytes)
		for !budget.isExhausted() {
			budget.reserveCredit(entryBytes)
			log.memory.sizeBytes += entryBytes
			lateCount += index / 1000
		}
	}
	require.Greater(t, lateCount, 100)
	require.Less(t, budget.getWrittenBytes(), maxReplicaLogBytes)
}

// The bulk lane stops for 3 s in each copy.
func TestSnapshotsThatPauseEndUnderContinuingWrites(t *testing.T) {
	const entryBytes, pauseStepCount = 256 << 10, 300
	c := newCheckpointedCluster(t, 3, 1)
	c.networkJitter = 0
	leader := c.findServingMachine(0)
	follower := c.getNode(leader.node.id%3 + 1)
	c.restartAfter(wipeMachine, follower.id)
	sender := &leader.node.host.findReplica(0).driver.leadership.snapshots
	var paused *outgoingSnapshot
	for step, resumeStep := 0, 0; step < 3*pauseStepCount; step++ {
		for range 100 { // finds each transfer before it ends
			if transfer := sender.findTransfer(follower.id); transfer != nil && transfer != paused && transfer.export != nil {
				paused, resumeStep = transfer, step+pauseStepCount
			}
			if c.laneDelays[wire.LaneBulk] = 0; step < resumeStep {
				c.laneDelays[wire.LaneBulk] = time.Hour
			}
			c.runFor(100 * time.Microsecond)
		}
		leader.node.runInput(func() {
			if !leader.group.FindCreditLimit(entryBytes).IsReached() {
				leader.group.ReserveCredit(entryBytes)
				leader.proposePaddedEntry(entryBytes)
			}
		})
	}
	require.Nil(t, sender.findTransfer(follower.id))
	require.EqualValues(t, 2, c.sumStats().SnapshotsInstalled)
	require.InDelta(t, leader.state.index, follower.machines[0].state.index, 2*followerBatchEntries)
}

func TestWastedSnapshotToAnAvoidedNodeIsRepeatedOnlyAfterTheWritesSlow(t *testing.T) {
	const entryBytes = 512 << 10
	c := newCheckpointedCluster(t, 3, 1)
	c.networkJitter, c.bulkByteDelay = 0, time.Second/(1<<20)
	leader := c.findServingMachine(0)
	for index := range 64 {
		leader.rows.Write(fmt.Append(nil, "large", index), model.Value{Exists: true, Data: make([]byte, 32<<10)})
	}
	follower := c.getNode(leader.node.id%3 + 1)
	c.restartAfter(wipeMachine, follower.id)
	follower.host.SetHealth(health.Status{Level: health.Avoided})
	for range 800 { // 50 MiB/s, beside a copy that takes over 2 s
		leader.node.runInput(func() { leader.proposePaddedEntry(entryBytes) })
		c.runFor(10 * time.Millisecond)
	}
	require.EqualValues(t, 1, c.sumStats().SnapshotsInstalled)
	c.waitUntil(10*time.Second, func() bool { return follower.machines[0].state.index+2*followerBatchEntries > leader.state.index })
	require.EqualValues(t, 2, c.sumStats().SnapshotsInstalled)
}

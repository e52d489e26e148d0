package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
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
	budget, lateCount := newSnapshotWriteBudget(&log), 0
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

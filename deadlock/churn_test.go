package deadlock_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/deadlock/deadlocktest"
)

// churn is a probed chain whose members hand their rows to replacements, which leaves jumps and cached locations stale.
type churn struct {
	size, changeCount int
	// insertedCount more members follow each replacement, so that the real path is longer than its jump.
	insertedCount int
}

// closeRing closes the changed chain, and requires that it loses exactly one member within timeout.
// It returns the number of messages since the closing wait.
func (c churn) closeRing(t *testing.T, seed uint64, timeout time.Duration) (messageCount int) {
	cluster := newCluster(seed, keepDefaults)
	txns := cluster.BeginHolders(c.size+c.changeCount*c.insertedCount, 0)
	// Each replacement is first in the queue of its row, ahead of the preceding member.
	rows := rand.New(rand.NewPCG(seed, 1)).Perm(c.size - 2)[:c.changeCount]
	replacements := make([]*deadlocktest.Txn, len(rows))
	for index, row := range rows {
		replacements[index] = cluster.Begin(1)
		cluster.LockRow(replacements[index], row+1)
	}
	cluster.RunFor(time.Second)
	buildChainInRandomOrder(cluster, txns[:c.size], seed, 100*time.Microsecond)
	cluster.RunFor(time.Second)
	insertedRow := c.size
	for index, row := range rows {
		cluster.End(txns[row+1])
		cluster.RunFor(4 * deadlocktest.HopDelay)
		last := replacements[index]
		require.False(t, last.IsWaiting)
		for range c.insertedCount {
			cluster.LockRow(last, insertedRow)
			last = txns[insertedRow]
			insertedRow++
		}
		cluster.LockRow(last, row+2)
	}
	cluster.MessageCount = 0
	cluster.LockRow(txns[c.size-1], 0)
	cluster.RunFor(timeout)
	cluster.RequireVictims(t, txns[0])
	require.Len(t, cluster.Certificates[0].Edges, len(txns))
	return cluster.MessageCount
}

func TestRingBreaksAfterItsMembersChange(t *testing.T) {
	for seed := range 200 {
		churn{size: 120, changeCount: 20, insertedCount: seed % 3}.closeRing(t, uint64(seed), 2*time.Second)
	}
}

func TestStaleJumpsAreRebuiltInParallel(t *testing.T) {
	const size = 1000
	for seed := range uint64(4) {
		churn{size: size, changeCount: 100}.closeRing(t, seed, size*deadlocktest.HopDelay)
	}
}

func TestJumpsShorterThanTheirPathsCauseFewLaunches(t *testing.T) {
	const size = 1000
	for seed := range uint64(2) {
		require.Less(t, churn{size: size, changeCount: 100, insertedCount: 1}.closeRing(t, seed, time.Second), 50*size)
	}
}

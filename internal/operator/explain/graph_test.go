package explain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard"
)

// makePage returns a page with one lock, whose entries all date from since.
func makePage(key string, since model.Timestamp, holders []uint64, waiters ...uint64) shard.LockPage {
	makeEntries := func(sequences []uint64) (entries []shard.LockEntry) {
		for _, sequence := range sequences {
			entries = append(entries, shard.LockEntry{Txn: model.TxnID{Sequence: sequence}, Since: since})
		}
		return entries
	}
	lock := shard.ContendedLock{Key: key, HolderCount: len(holders), Holders: makeEntries(holders), Waiters: makeEntries(waiters)}
	return shard.LockPage{ReadAt: since, Locks: []shard.ContendedLock{lock}}
}

func TestChainBranchesAtSharedLock(t *testing.T) {
	// Transaction 1 upgrades a. Both other holders wait for b, and one of them also appears with an earlier wait.
	graph := buildWaitGraph([]shard.LockPage{
		makePage("a", 2, []uint64{1, 2, 3, 4}, 1), makePage("b", 2, []uint64{5}, 2, 3), makePage("b", 2, []uint64{5}, 3),
		makePage("stale", 1, []uint64{6}, 3),
	})
	txns := txnSet{}
	chain := graph.followWaits(model.TxnID{Sequence: 1}, txns)
	require.Len(t, chain.Waits, 2)
	require.Equal(t, 3, chain.Waits[0].HolderCount)
	require.Equal(t, txns.addTxns([]model.TxnID{{Sequence: 4}, {Sequence: 5}}), chain.RootBlockers)

	contention := graph.summarizeContention(10, txns)
	require.Equal(t, "Waiting transactions: 3. Contended rows: 2. Root blockers: 2.", contention.FormatSummary())
	expected := RootBlocker{Txn: chain.RootBlockers[1], BlockedCount: 3, Depth: 2, DeepestWaiter: chain.Txn.ID}
	require.Equal(t, []RootBlocker{expected}, contention.DeepestChains)
}

func TestChainEndsAtCycle(t *testing.T) {
	graph := buildWaitGraph([]shard.LockPage{makePage("a", 1, []uint64{1}, 2, 3), makePage("b", 1, []uint64{2}, 1)})
	chain := graph.followWaits(model.TxnID{Sequence: 3}, txnSet{})
	require.Len(t, chain.Waits, 2)
	require.Equal(t, chain.Txn.ID, chain.Waits[0].Waiter)
	require.Empty(t, chain.RootBlockers)
}

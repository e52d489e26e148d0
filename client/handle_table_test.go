package client

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLateReplyToAFreedHandleFindsNoTransaction(t *testing.T) {
	t.Parallel()
	table, txn := makeHandleTable(1), new(AsyncTxn)
	freed := table.allocateHandle(txn)
	table.freeHandle(freed)
	for range 1 << 21 {
		handle := table.allocateHandle(txn)
		if handle <= freed || table.findTxn(freed) != nil {
			t.Fatalf("handle %#x receives the replies to freed handle %#x", handle, freed)
		}
		table.freeHandle(handle)
	}
}

func TestHandleTableKeepsOpenTransactionsWhileItGrows(t *testing.T) {
	t.Parallel()
	table, open := makeHandleTable(maxPipelineCount), map[uint64]*AsyncTxn{}
	table.lastHandle += 1<<sequenceBits - 100 // The sequence wraps.
	for index := range 1000 {
		txn := new(AsyncTxn)
		handle := table.allocateHandle(txn)
		require.EqualValues(t, maxPipelineCount, handle>>sequenceBits)
		if index%7 == 0 {
			open[handle] = txn
		} else {
			table.freeHandle(handle)
		}
	}
	for handle, txn := range open {
		require.Same(t, txn, table.findTxn(handle))
	}
	require.Len(t, slices.Collect(table.visitTxns), len(open))

	visited := map[*AsyncTxn]bool{}
	for txn := range table.visitTxns {
		if len(visited) == 0 {
			for range 1000 {
				table.allocateHandle(txn)
			}
		}
		visited[txn] = true
	}
	require.Len(t, visited, len(open))
}

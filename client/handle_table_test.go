package client

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLateReplyToAFreedHandleFindsNoTransaction(t *testing.T) {
	t.Parallel()
	table, txn := makeHandleTable(), new(attempt)
	freed := table.allocateHandle(txn)
	table.freeHandle(freed)
	for range 1 << 21 {
		handle := table.allocateHandle(txn)
		if handle <= freed || table.findSlot(freed) != nil {
			t.Fatalf("handle %#x receives the replies to freed handle %#x", handle, freed)
		}
		table.freeHandle(handle)
	}
}

func TestHandleTableKeepsOpenTransactionsWhileItGrows(t *testing.T) {
	t.Parallel()
	table, open := makeHandleTable(), map[uint64]*attempt{}
	for index := range 1000 {
		txn := new(attempt)
		handle := table.allocateHandle(txn)
		if index%7 == 0 {
			open[handle] = txn
		} else {
			table.freeHandle(handle)
		}
	}
	for handle, txn := range open {
		require.Same(t, txn, table.findSlot(handle).attempt)
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(open)), slices.Collect(table.listHandles))
}

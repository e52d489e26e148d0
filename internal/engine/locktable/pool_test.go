package locktable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestOnlyATransactionThatWasAloneIsReused(t *testing.T) {
	key := []byte("row")
	for name, use := range map[string]func(table *Table[string], txn *testTxn){
		"alone":          func(table *Table[string], txn *testTxn) { table.FindGrant(txn, key) },
		"shared":         func(_ *Table[string], txn *testTxn) { txn.Share() },
		"holders":        func(table *Table[string], _ *testTxn) { table.GetHolders("row") },
		"early release":  func(table *Table[string], _ *testTxn) { table.GetUnqueuedHolders(key) },
		"failed request": func(table *Table[string], _ *testTxn) { table.TryAcquire(new(testTxn), key, model.Exclusive, 1) },
		"wait": func(table *Table[string], _ *testTxn) {
			table.Enqueue(new(testTxn), key, model.Exclusive, 1, ClassHolder)
		},
		"blocker": func(table *Table[string], _ *testTxn) {
			table.FindBlocker(new(testTxn), "row", model.Exclusive, func(*testTxn) bool { return true })
		},
	} {
		table := New[string]()
		table.Pool = new(Pool[string])
		txn := table.Pool.NewTxn(model.TxnID{Sequence: 1})
		otherKey := table.TryAcquire(txn, []byte("other"), model.Exclusive, 1).GetKey()
		table.TryAcquire(txn, key, model.Exclusive, 2)
		use(table, txn)
		table.Release(txn)
		table.Pool.RetireTxn(txn)
		require.Equal(t, "other", otherKey, name)

		table.Pool.Recycle(func(txn *testTxn) { txn.State = "recycled" })
		require.Equal(t, name == "alone", txn.State == "recycled", name)
		require.Equal(t, name == "alone", otherKey != "other", name)
	}
}

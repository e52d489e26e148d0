package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
)

// The application runs no callback at first, and then commits nothing until every transaction has its row.
func TestStalledApplicationKeepsItsBacklogAndThenPassesABarrier(t *testing.T) {
	const txnCount = 500
	f := startFixture(t, 1)
	store, callbacks := f.connectTo(t, f.getAddress(1)), make(chan func(), 10*txnCount)
	pipeline, err := store.NewPipeline(func(callback func()) { callbacks <- callback })
	require.NoError(t, err)
	resultCount := 0
	var txns []*client.AsyncTxn
	for index := range txnCount {
		txn := pipeline.NewTxn(func(_ []client.Row, err error) {
			require.NoError(t, err)
			resultCount++
		})
		txn.Begin(client.TxnOptions{Class: "import"})
		txn.Lock([]string{fmt.Sprint("row/", index)}, client.Exclusive, client.LockOption{})
		txns = append(txns, txn)
	}
	f.waitForStats(t, func(stats *engine.Stats) bool {
		classes := stats.Admission.DelayedClasses
		return len(classes) == 1 && classes[0].Name == "import" && classes[0].InClients > 0 &&
			classes[0].InClients+stats.OpenTransactions == txnCount && stats.OpenTransactions%coordinator.InitialCreditCount == 0
	})

	for resultCount < txnCount {
		(<-callbacks)()
	}
	for _, txn := range txns {
		txn.Commit(nil)
	}
	for resultCount < 2*txnCount {
		(<-callbacks)()
	}
	f.waitForStats(t, func(stats *engine.Stats) bool { return len(stats.Admission.DelayedClasses) == 0 })
}

package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/client"
)

// One release grants more values than a peer link or a session may queue.
func TestQueuedReadersOfLargeRowAbortNothing(t *testing.T) {
	const readerCount = 300
	f := startFixture(t, 1)
	unrelatedTxn := beginWriter(t, connectClient(t, f.loadOptions(t)), "unrelated", "other")
	writer := f.store.Begin(client.TxnOptions{})
	require.NoError(t, writer.Put(t.Context(), "large", make([]byte, client.MaxValueBytes)))
	var readers errgroup.Group
	for range readerCount {
		readers.Go(func() error {
			return f.store.RunTransaction(t.Context(), client.TxnOptions{MaxAttempts: 1}, func(txn *client.Txn) error {
				row, err := txn.Get(t.Context(), "large")
				if err == nil && len(row.Value) != client.MaxValueBytes {
					return fmt.Errorf("value has %d bytes; expected %d", len(row.Value), client.MaxValueBytes)
				}
				return err
			})
		})
	}
	f.waitForWaiters(t, readerCount)
	require.NoError(t, writer.Commit(t.Context()))
	require.NoError(t, readers.Wait())
	require.NoError(t, unrelatedTxn.Commit(t.Context()))
}

package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

func TestSurplusNodeIsUsedAgainWhileATransactionIsOpenThere(t *testing.T) {
	store, _, active, spare := connectToOneOfTwo(t)
	active.pause.Lock()
	waitUntilUsed(t, store, spare)
	longTxn := store.Begin(client.TxnOptions{})
	require.NoError(t, longTxn.Delete(t.Context(), "key"))
	active.pause.Unlock()
	time.Sleep(severalHealthChecks) // The connection to spare exceeds MaxNodes now.
	active.server.Stop()
	waitUntilUsed(t, store, spare)
	require.NoError(t, longTxn.Commit(t.Context()))
}

package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestTransactionThatBeganOnARemovedNodeCanBeShownAndCanceled(t *testing.T) {
	f := startFixture(t, 4)
	store := f.connectTo(4)
	holder := f.beginWriter(store, "discarded")
	require.NoError(t, store.SetAddresses(f.Config.ListClientAddresses()))
	f.operate("drain", "--node", "4")
	require.NoError(t, f.StopNodes(4))
	f.operate("remove-node", "--node", "4")
	requireTxnCommand := func(name string, expectedStatus int, expectedText string) {
		result := clustertest.RunCommand(t, "txn", name, holder.ID(), "--config", f.operatorConfigPath)
		require.Equal(t, expectedStatus, result.ExitStatus, result.Stderr)
		require.Contains(t, result.Stdout+result.Stderr, expectedText)
	}
	requireTxnCommand("show", 0, "Holds locks on shards")
	requireTxnCommand("cancel", 0, "ended as CANCELED")
	require.ErrorIs(t, holder.Commit(t.Context()), client.ErrCanceled)
	requireTxnCommand("show", 1, "is not open")
	requireTxnCommand("cancel", 1, "is not open")
}

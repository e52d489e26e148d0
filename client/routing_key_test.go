package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

func TestRoutingKeySelectsTheNode(t *testing.T) {
	t.Parallel()
	nodes := makeFakeCluster(2, 2)
	store := connectToFakes(t, client.Options{}, nodes...)
	options := client.TxnOptions{RoutingKey: "{1}hot"}
	for deadline := time.Now().Add(testTimeout); nodes[0].beginCount.Load() == 0 || nodes[1].beginCount.Load() == 0; {
		require.True(t, time.Now().Before(deadline), "a leader was never used")
		deleteRows(t, store, 20)
	}
	expectedCount := nodes[1].beginCount.Load() + 2
	require.NoError(t, store.RunTransaction(t.Context(), options, func(txn *client.Txn) error { return txn.Delete(t.Context(), "{0}first") }))

	callbacks := make(chan func(), 16)
	pipeline, err := store.NewPipeline(func(callback func()) { callbacks <- callback })
	require.NoError(t, err)
	txn := pipeline.NewTxn(func(_ []client.Row, err error) { require.NoError(t, err) })
	txn.Begin(options)
	txn.Lock([]string{"{0}first"}, client.Exclusive, client.LockOption{})
	(<-callbacks)()
	require.Equal(t, expectedCount, nodes[1].beginCount.Load())
}

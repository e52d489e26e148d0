package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

func TestFirstCallsBeyondTheQuotaStayInTheClient(t *testing.T) {
	t.Parallel()
	node, options := new(fakeNode), client.TxnOptions{Class: "flood"}
	node.quota.Store(&pb.BeginQuota{Class: options.Class})
	store := connectToFakes(t, client.Options{}, node)
	queued, canceled := newAsyncDriver(t, store), newAsyncDriver(t, store)
	queued.Begin(options)
	queued.Lock([]string{"key"}, client.Shared, client.LockOption{})
	canceled.Begin(options)
	canceled.Lock([]string{"key"}, client.Shared, client.LockOption{})
	canceled.Cancel()
	require.ErrorIs(t, canceled.waitForResult(), client.ErrCanceled)
	require.ErrorIs(t, store.Begin(options).Delete(t.Context(), "key", client.WithNoWait()), client.ErrOverloaded)
	require.NoError(t, putRow(t.Context(), store, client.TxnOptions{Class: "bystander"}))
	require.EqualValues(t, 1, node.beginCount.Load())

	node.quota.Store(&pb.BeginQuota{Class: options.Class, Unlimited: true}) // The answer to a health check carries it.
	require.NoError(t, queued.waitForResult())
	require.EqualValues(t, 2, node.beginCount.Load())
}

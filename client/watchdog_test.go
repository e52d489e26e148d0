package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

const testLimit = 20 * time.Millisecond

// The first calls are sent to the paused node, and the later ones find no usable node.
// Without its own limit, each would last for NodeTimeout.
func TestLimitsEndCallsWhileTheNodeIsPaused(t *testing.T) {
	t.Parallel()
	node := new(fakeNode)
	store := connectToFakes(t, client.Options{NodeTimeout: time.Hour}, node)
	limited, canceled := newAsyncDriver(t, store), newAsyncDriver(t, store)
	node.pause.Lock()
	defer node.pause.Unlock()
	for _, option := range []client.LockOption{client.WithLockTimeout(testLimit), client.WithNoWait(), client.WithNoWait()} {
		limited.Begin(client.TxnOptions{})
		limited.Lock([]string{"key"}, client.Shared, option)
		canceled.Begin(client.TxnOptions{})
		canceled.Lock([]string{"key"}, client.Shared, client.LockOption{})
		canceled.Cancel()

		attemptCount := 0
		require.ErrorIs(t, store.RunTransaction(t.Context(), client.TxnOptions{}, func(txn *client.Txn) error {
			attemptCount++
			return txn.Delete(t.Context(), "key", option)
		}), client.ErrUnavailable)
		require.Equal(t, 1, attemptCount)

		ctx, cancel := context.WithTimeout(t.Context(), testLimit)
		require.ErrorIs(t, putRow(ctx, store, client.TxnOptions{}), context.DeadlineExceeded)
		cancel()
		ctx, cancel = context.WithTimeout(t.Context(), testLimit)
		require.ErrorIs(t, store.RunTransaction(ctx, client.TxnOptions{}, func(txn *client.Txn) error {
			return txn.Delete(t.Context(), "key")
		}), context.DeadlineExceeded)
		cancel()
		require.ErrorIs(t, limited.waitForResult(), client.ErrUnavailable)
		require.ErrorIs(t, canceled.waitForResult(), client.ErrCanceled)
	}
}

package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
)

func TestCanceledWorkIsNotRetriedAfterAnUnansweredResume(t *testing.T) {
	requireCanceledRetry(t, keysByNode[0])
}

func TestCanceledWorkIsNotRetriedOnAnotherShard(t *testing.T) {
	requireCanceledRetry(t, keysByNode[2])
}

// requireCanceledRetry hides the cancel of an attempt that has locked keysByNode[0]. The retries write only retryKey.
// The shard that has recorded the cancel has no quorum until the first attempt has ended.
func requireCanceledRetry(t *testing.T, retryKey string) {
	f := startFaultFixture(t)
	store, attemptCount := f.connectTo(t, f.getAddress(1)), 0
	err := store.RunTransaction(t.Context(), client.TxnOptions{RetryLockLimits: true}, func(txn *client.Txn) error {
		if attemptCount++; attemptCount > 1 {
			return txn.Put(t.Context(), retryKey, []byte("canceled"))
		}
		if err := txn.Put(t.Context(), keysByNode[0], []byte("canceled")); err != nil {
			return err
		}
		var id model.TxnID
		require.NoError(t, id.UnmarshalText([]byte(txn.ID())))
		result, err := f.admin.CancelTxn(t.Context(), 1, id)
		require.NoError(t, err)
		require.Equal(t, model.OutcomeCanceled, result.Outcome)
		require.NoError(t, f.PauseNodes(2))
		require.NoError(t, f.KillNodes(1))
		require.NoError(t, store.SetAddresses([]string{f.getAddress(3)}))
		_, err = txn.Get(t.Context(), keysByNode[2], client.WithLockTimeout(time.Second))
		require.True(t, client.IsRetryable(err), err)
		require.NoError(t, f.ResumeNodes(2))
		return err
	})
	require.ErrorIs(t, err, client.ErrCanceled)
	require.Equal(t, []string{"<missing>"}, f.readValues(t, retryKey))
}

func TestCanceledWorkIsNotRetriedAfterTheCallersOwnCancel(t *testing.T) {
	f := startFaultFixture(t)
	link := startProxy(t, f.getAddress(1))
	store := f.connectTo(t, link.address)
	txn := beginWriter(t, store, "canceled", keysByNode[0])
	var id model.TxnID
	require.NoError(t, id.UnmarshalText([]byte(txn.ID())))
	result, err := f.admin.CancelTxn(t.Context(), 1, id)
	require.NoError(t, err)
	require.Equal(t, model.OutcomeCanceled, result.Outcome)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	link.beforeForward.Store(new(func() { cancel() })) // ctx ends before the node can reply.
	_, err = txn.Get(ctx, keysByNode[1])
	require.ErrorIs(t, err, context.Canceled)
	err = store.RunTransaction(t.Context(), client.TxnOptions{Age: txn.Age()}, func(retry *client.Txn) error {
		return retry.Put(t.Context(), keysByNode[2], []byte("canceled"))
	})
	require.ErrorIs(t, err, client.ErrCanceled)
	require.Equal(t, []string{"<missing>"}, f.readValues(t, keysByNode[2]))
}

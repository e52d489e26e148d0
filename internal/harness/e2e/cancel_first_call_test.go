package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
)

func TestCanceledFirstCallDoesNotBeginAgain(t *testing.T) {
	f := startFaultFixture(t)
	proxy := startProxy(t, f.getAddress(1))
	store := f.connectTo(t, proxy.address)
	holder := beginWriter(t, f.connectTo(t, f.getAddress(2)), "0", "counter")
	proxy.dropsResponses.Store(true)
	waitForErrors := []func() error{startCall(t, func() error {
		_, err := store.Begin(client.TxnOptions{}).GetForUpdate(t.Context(), "counter")
		return err
	})}
	for _, isAsync := range []bool{false, true} {
		waitForResult := startSteps(t, store, isAsync, client.Add("counter", 1))
		waitForErrors = append(waitForErrors, func() error {
			_, err := waitForResult()
			return err
		})
	}
	f.waitForWaiters(t, len(waitForErrors))
	waiters, err := f.admin.ListTxns(t.Context(), 1, coordinator.TxnQuery{Limit: len(waitForErrors)})
	require.NoError(t, err)
	require.Len(t, waiters, len(waitForErrors))
	for _, waiter := range waiters {
		result, err := f.admin.CancelTxn(t.Context(), 1, waiter.ID)
		require.NoError(t, err)
		require.Equal(t, model.OutcomeCanceled, result.Outcome)
	}
	require.NoError(t, holder.Commit(t.Context()))

	require.NoError(t, store.SetAddresses([]string{f.getAddress(2)}))
	for _, waitForError := range waitForErrors {
		require.ErrorIs(t, waitForError(), client.ErrCanceled)
	}
	require.Equal(t, []string{"0"}, f.readValues(t, "counter"))
}

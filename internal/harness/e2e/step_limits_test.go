package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

func TestStepsMeetOnlyTheDocumentedLimits(t *testing.T) {
	t.Parallel()
	f, ctx, large := startFixture(t, 2), t.Context(), make([]byte, client.MaxValueBytes)
	makeSteps := func(stepCount int, prefix string, makeStep func(key string) client.Step) (keys []string, steps []client.Step) {
		for index := range stepCount {
			keys = append(keys, fmt.Sprint(prefix, index))
			steps = append(steps, makeStep(keys[index]))
		}
		return keys, steps
	}
	putLarge := func(key string) client.Step { return client.Put(key, large) }
	t.Run("overwritten rows are not read", func(t *testing.T) {
		keys, puts := makeSteps(6, "{1}document", putLarge)
		for _, put := range puts {
			_, err := f.store.RunSteps(ctx, client.TxnOptions{}, put)
			require.NoError(t, err)
		}
		_, deletes := makeSteps(5, "{1}document", client.Delete)
		rows, err := f.store.RunSteps(ctx, client.TxnOptions{}, append(deletes, client.Read(keys[5]), client.Read(keys[0]))...)
		require.NoError(t, err)
		require.Len(t, rows[5].Value, len(large))
		require.False(t, rows[6].Exists)
	})
	t.Run("held rows count once", func(t *testing.T) {
		keys, adds := makeSteps(client.MaxTxnLocks/2+1, "account", func(key string) client.Step { return client.Add(key, 1) })
		txn := f.store.Begin(client.TxnOptions{})
		_, err := txn.GetManyForUpdate(ctx, keys)
		require.NoError(t, err)
		_, err = txn.CommitSteps(ctx, adds)
		require.NoError(t, err)
	})
	t.Run("excess leaves the transaction open", func(t *testing.T) {
		txn := beginWriter(t, f.store, "paid", "settlement")
		_, puts := makeSteps(4, "new", putLarge)
		_, reads := makeSteps(client.MaxTxnLocks, "new", client.Read)
		for _, steps := range [][]client.Step{puts, reads} {
			_, err := txn.CommitSteps(ctx, steps)
			require.ErrorAs(t, err, new(*client.LimitError))
		}
		_, err := txn.CommitSteps(ctx, append(puts, client.Delete("new0")))
		require.NoError(t, err)
	})
}

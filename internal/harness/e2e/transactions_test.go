package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

func testCommitAndRollback(t *testing.T, f *fixture) {
	ctx, keys := t.Context(), []string{"{9}commit", "{2}commit", "commit\x00\xff"}
	txn := beginWriter(t, f.store, "first", keys...)
	require.Len(t, txn.ID(), 24)
	require.NoError(t, txn.Commit(ctx))
	txn.Rollback(ctx)
	require.ErrorIs(t, txn.Commit(ctx), client.ErrTxnDone)

	beginWriter(t, f.store, "second", keys...).Rollback(ctx)
	require.Equal(t, []string{"first", "first", "first"}, f.readValues(t, keys...))

	txn = beginWriter(t, f.store, "", keys[0])
	require.NoError(t, txn.Delete(ctx, keys[1]))
	rows, err := txn.GetManyForUpdate(ctx, keys)
	require.NoError(t, err)
	require.Equal(t, []client.Row{{Value: []byte{}, Exists: true}, {}, {Value: []byte("first"), Exists: true}}, rows)
	require.NoError(t, txn.Commit(ctx))
	require.Equal(t, []string{"", missingValue, "first"}, f.readValues(t, keys...))
}

func testWaitLimits(t *testing.T, f *fixture) {
	holder := beginWriter(t, f.store, "holder", "limits/held")
	for expected, option := range map[error]client.LockOption{
		client.ErrLockTimeout:      client.WithLockTimeout(20 * time.Millisecond),
		client.ErrLockNotAvailable: client.WithNoWait(),
	} {
		txn := beginWriter(t, f.store, "waiter", "limits/other")
		_, err := txn.GetManyForUpdate(t.Context(), []string{"limits/other", "limits/held", "limits/free"}, option)
		require.ErrorIs(t, err, expected)
		var conflict *client.LockConflictError
		require.ErrorAs(t, err, &conflict)
		require.Equal(t, []string{"limits/held", holder.ID(), "holder"}, []string{conflict.Key, conflict.HolderTxnID, conflict.HolderLabel})
		require.ErrorIs(t, txn.Commit(t.Context()), expected)
		require.Equal(t, []string{missingValue}, f.readValues(t, "limits/other"))
	}
	require.NoError(t, holder.Commit(t.Context()))
}

func testNoWaitAfterOwnEnd(t *testing.T, f *fixture) {
	keys := []string{"{1}no-wait", "{2}no-wait"}
	for round := range 100 {
		// The first key is the one that the previous transaction releases last.
		keys[0], keys[1] = keys[1], keys[0]
		txn := f.store.Begin(client.TxnOptions{})
		for _, key := range keys {
			require.NoError(t, txn.Put(t.Context(), key, nil, client.WithNoWait()), "round %d", round)
		}
		if round%3 == 0 {
			txn.Rollback(t.Context())
		} else {
			require.NoError(t, txn.Commit(t.Context()))
		}
	}
}

func testCancel(t *testing.T, f *fixture) {
	holder := beginWriter(t, f.store, "holder", "cancel/held")
	waiter := beginWriter(t, f.store, "waiter", "cancel/other")
	ctx, cancel := context.WithCancel(t.Context())
	waitForLock := startCall(t, func() error { return waiter.Delete(ctx, "cancel/held") })
	f.waitForWaiters(t, 1)
	cancel()
	err := waitForLock()
	require.ErrorIs(t, err, client.ErrCanceled)
	require.ErrorIs(t, err, context.Canceled)
	require.False(t, client.IsRetryable(err))
	require.ErrorIs(t, holder.Commit(ctx), client.ErrCanceled)
	require.Equal(t, []string{missingValue, missingValue}, f.readValues(t, "cancel/held", "cancel/other"))
}

func testUpgrade(t *testing.T, f *fixture) {
	reader, upgrader := beginReader(t, f.store, "upgrade"), beginReader(t, f.store, "upgrade")
	waitForUpgrade := startCall(t, func() error { return upgrader.Put(t.Context(), "upgrade", []byte("new")) })
	f.waitForWaiters(t, 1)
	require.NoError(t, reader.Commit(t.Context()))
	require.NoError(t, waitForUpgrade())
	require.NoError(t, upgrader.Commit(t.Context()))
	require.Equal(t, []string{"new"}, f.readValues(t, "upgrade"))
}

func requireLimitError(t *testing.T, err error, expectedText string) {
	t.Helper()
	require.ErrorAs(t, err, new(*client.LimitError))
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	require.ErrorContains(t, err, expectedText)
}

func testSizeLimits(t *testing.T, f *fixture) {
	ctx := t.Context()
	label, value := strings.Repeat("l", client.MaxLabelBytes), strings.Repeat("v", client.MaxValueBytes)
	keys := []string{strings.Repeat("k", client.MaxKeyBytes), "{1}large", "{2}large", "{3}large", "{4}large"}
	requireLimitError(t, f.store.Begin(client.TxnOptions{Label: label + "l"}).Delete(ctx, "key"), "label size")
	requireLimitError(t, f.store.Begin(client.TxnOptions{Label: "\xff"}).Delete(ctx, "key"), "UTF-8")

	txn := f.store.Begin(client.TxnOptions{Label: label})
	for _, key := range keys[:3] {
		require.NoError(t, txn.Put(ctx, key, []byte(value)))
	}
	requireLimitError(t, txn.Delete(ctx, ""), "key is empty")
	requireLimitError(t, txn.Delete(ctx, keys[0]+"k"), "key size in bytes is 1025")
	requireLimitError(t, txn.Put(ctx, keys[0], []byte(value+"v")), "value size")
	requireLimitError(t, txn.Put(ctx, keys[3], []byte(value)), "write size")
	require.NoError(t, txn.Put(ctx, keys[0], []byte(value)), "an overwrite counts once")
	require.NoError(t, txn.Commit(ctx))

	txn = f.store.Begin(client.TxnOptions{})
	for _, key := range keys[3:] {
		require.NoError(t, txn.Put(ctx, key, []byte(value)))
	}
	require.NoError(t, txn.Commit(ctx))
	for _, actual := range f.readValues(t, keys[:4]...) {
		require.True(t, actual == value, "value of %d bytes differs", len(actual))
	}
	_, err := f.store.Begin(client.TxnOptions{}).GetMany(ctx, keys)
	require.ErrorIs(t, err, client.ErrInvalidArgument)
}

func testLockCountLimit(t *testing.T, f *fixture) {
	keys := make([]string, client.MaxTxnLocks)
	for index := range keys {
		keys[index] = fmt.Sprint("many/", index)
	}
	txn := f.store.Begin(client.TxnOptions{})
	_, err := txn.GetManyForUpdate(t.Context(), keys)
	require.NoError(t, err)
	requireLimitError(t, txn.Delete(t.Context(), "many/extra"), "lock count is 10001")
	for _, key := range keys {
		require.NoError(t, txn.Put(t.Context(), key, []byte(key)))
	}
	require.NoError(t, txn.Commit(t.Context()))
	require.Equal(t, keys, f.readValues(t, keys...))
}

func testClosedClientReleasesLocks(t *testing.T, f *fixture) {
	closed := connectClient(t, f.loadOptions(t))
	txn := beginWriter(t, closed, "uncommitted", "{1}closed", "{2}closed")
	closed.Close()
	require.ErrorIs(t, txn.Commit(t.Context()), client.ErrClosed)
	require.Equal(t, []string{missingValue, missingValue}, f.readValues(t, "{1}closed", "{2}closed"))
}

package e2e

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// Each transfer takes three times NodeTimeout, and pings are behind it.
func TestLargeTransfersOnASlowLinkAreNotSilence(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, 1), t.Context()
	link, options := startProxy(t, f.getAddress(1)), f.loadOptions(t)
	options.Addresses, options.NodeTimeout = []string{link.address}, time.Second
	store, keys, value := connectClient(t, options), []string{"a", "b", "c"}, bytes.Repeat([]byte("v"), client.MaxValueBytes)
	link.bytesPerSecond.Store(client.MaxValueBytes)

	writer := store.Begin(client.TxnOptions{})
	for _, key := range keys {
		require.NoError(t, writer.Put(ctx, key, value))
	}
	require.NoError(t, writer.Commit(ctx))

	reader, startBytes := store.Begin(client.TxnOptions{}), link.forwardedBytes.Load()
	waitForRows := startCall(t, func() error {
		_, err := reader.GetMany(ctx, keys)
		return err
	})
	require.Eventually(t, func() bool { return link.forwardedBytes.Load() > startBytes+client.MaxValueBytes/4 }, time.Minute, time.Millisecond)
	limited := store.Begin(client.TxnOptions{})
	require.NoError(t, limited.Put(ctx, "other", nil, client.WithNoWait()))
	require.NoError(t, waitForRows())
	require.NoError(t, limited.Commit(ctx))
	require.NoError(t, reader.Commit(ctx))
}

// The call with a limit starts heartbeats, which must not replace the placements that the node sends during an upload.
func TestUploadBesideHeartbeatsIsNotSilence(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, 1), t.Context()
	link, options := startProxy(t, f.getAddress(1)), f.loadOptions(t)
	options.Addresses, options.NodeTimeout = []string{link.address}, time.Second
	writer := connectClient(t, options).Begin(client.TxnOptions{})
	require.NoError(t, writer.Put(ctx, "key", make([]byte, client.MaxValueBytes), client.WithLockTimeout(testTimeout)))
	link.bytesPerSecond.Store(client.MaxValueBytes / 3)
	require.NoError(t, writer.Commit(ctx))
	require.EqualValues(t, 1, link.connectionCount.Load(), "the client must not reconnect")
}

// Each response takes longer than an attempt's timeout, which is three times NodeTimeout.
func TestSnapshotReadsOfALargeRowFinishOnASlowLink(t *testing.T) {
	t.Parallel()
	f, ctx, value := startFixture(t, 1), t.Context(), bytes.Repeat([]byte("v"), client.MaxValueBytes)
	link, options := startProxy(t, f.getAddress(1)), f.loadOptions(t)
	options.Addresses, options.NodeTimeout = []string{link.address}, time.Second
	store := connectClient(t, options)
	require.NoError(t, store.RunTransaction(ctx, client.TxnOptions{}, func(txn *client.Txn) error { return txn.Put(ctx, "key", value) }))
	snapshot, err := store.BeginSnapshot(ctx, client.SnapshotOptions{})
	require.NoError(t, err)
	defer snapshot.Close()
	link.bytesPerSecond.Store(client.MaxValueBytes / 4)

	row, err := snapshot.Get(ctx, "key")
	require.NoError(t, err)
	require.Equal(t, value, row.Value)
	var values [][]byte
	for row, err := range snapshot.Scan(ctx, "") {
		require.NoError(t, err)
		values = append(values, row.Value)
	}
	require.Equal(t, [][]byte{value}, values)
}

func TestSnapshotReadWaitsBehindALargeRowOnASlowLink(t *testing.T) {
	require.NoError(t, readBehindLargeRow(t, func(_ *client.Client, snapshot *client.Snapshot) error {
		_, err := snapshot.Get(t.Context(), "large")
		return err
	}))
}

func TestSnapshotReadWaitsBehindALargeReplyOfATransaction(t *testing.T) {
	err := readBehindLargeRow(t, func(store *client.Client, _ *client.Snapshot) error {
		txn := store.Begin(client.TxnOptions{})
		defer txn.Rollback(t.Context())
		_, err := txn.Get(t.Context(), "large")
		return err
	})
	require.NoError(t, err)
}

// readBehindLargeRow returns the error of a snapshot read that begins while readLargeRow receives the row "large".
// That transfer takes longer than all attempts of a read, which have six times NodeTimeout.
func readBehindLargeRow(t *testing.T, readLargeRow func(*client.Client, *client.Snapshot) error) error {
	t.Parallel()
	f, ctx := startFixture(t, 1), t.Context()
	link, options := startProxy(t, f.getAddress(1)), f.loadOptions(t)
	options.Addresses, options.NodeTimeout = []string{link.address}, time.Second
	store := connectClient(t, options)
	_, err := store.RunSteps(ctx, client.TxnOptions{}, client.Put("large", make([]byte, client.MaxValueBytes)), client.Put("small", []byte("v")))
	require.NoError(t, err)
	snapshot, err := store.BeginSnapshot(ctx, client.SnapshotOptions{})
	require.NoError(t, err)
	defer snapshot.Close()
	link.bytesPerSecond.Store(client.MaxValueBytes / 9)

	startBytes, largeResults := link.forwardedBytes.Load(), make(chan error, 1)
	go func() { largeResults <- readLargeRow(store, snapshot) }()
	require.Eventually(t, func() bool { return link.forwardedBytes.Load() > startBytes+client.MaxValueBytes/16 }, time.Minute, time.Millisecond)
	row, err := snapshot.Get(ctx, "small")
	require.NoError(t, <-largeResults)
	if err == nil {
		require.Equal(t, []byte("v"), row.Value)
	}
	return err
}

func TestUploadOfACommitIsNotIdleTime(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, 1), t.Context()
	link, options := startProxy(t, f.getAddress(1)), f.loadOptions(t)
	options.Addresses = []string{link.address}
	writer := connectClient(t, options).Begin(client.TxnOptions{IdleTimeout: time.Second})
	require.NoError(t, writer.Put(ctx, "key", make([]byte, client.MaxValueBytes)))
	link.bytesPerSecond.Store(client.MaxValueBytes / 4)
	err := writer.Commit(ctx)
	knownissue.ExpectFailure(t, "The upload of a commit counts as idle time", func(t require.TestingT) { require.NoError(t, err) })
}

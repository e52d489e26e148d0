package e2e

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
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

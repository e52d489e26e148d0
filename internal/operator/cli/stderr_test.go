package cli_test

import (
	"context"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

// openUnreadPipe returns the write end of a full pipe, whose read end is closed if isClosed.
func openUnreadPipe(t *testing.T, isClosed bool) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	raw, err := writer.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		for err == nil {
			_, err = syscall.Write(int(descriptor), make([]byte, 4096))
		}
	}))
	require.ErrorIs(t, err, syscall.EAGAIN)
	if isClosed {
		require.NoError(t, reader.Close())
	}
	return writer
}

func TestNodeServesAndExitsWithUnusableStderr(t *testing.T) {
	for name, isClosed := range map[string]bool{"closed": true, "blocked": false} {
		t.Run(name, func(t *testing.T) {
			cluster, err := localcluster.Open(localcluster.Options{
				Executable: clustertest.BuildBinary(t), Directory: t.TempDir(), NodeCount: 1, ShardCount: 1,
			})
			require.NoError(t, err)
			defer cluster.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			node := cluster.NewCommand("node", "--config", cluster.ConfigPath, "--id", "1", "--data-dir", cluster.GetNodeDirectory(1))
			node.Stderr = openUnreadPipe(t, isClosed)
			require.NoError(t, node.Start())
			require.NoError(t, cluster.WaitUntilReady(t.Context()))
			context.AfterFunc(ctx, func() { _ = node.Process.Kill() })

			store, err := client.Connect(ctx, client.Options{Addresses: cluster.Config.ListClientAddresses(), NodeTimeout: time.Minute})
			require.NoError(t, err)
			defer store.Close()
			require.NoError(t, store.RunTransaction(ctx, client.TxnOptions{}, func(txn *client.Txn) error {
				return txn.Put(ctx, "key", []byte("value"))
			}))
			require.NoError(t, node.Process.Signal(syscall.SIGTERM))
			require.NoError(t, node.Wait())
		})
	}
}

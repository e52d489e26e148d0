package shell

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

func TestRefusedCommitReleasesItsLocks(t *testing.T) {
	cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 1, ShardCount: 1})
	store, err := client.ConnectConfig(t.Context(), cluster.ConfigPath)
	require.NoError(t, err)
	defer store.Close()
	interpreter := New(store, io.Discard)
	for _, line := range []string{"timeout 5s", "begin", "lock account", "pipeline", `put "" x`} {
		require.NoError(t, interpreter.runLine(t.Context(), line))
	}
	require.ErrorIs(t, interpreter.runLine(t.Context(), "commit"), client.ErrInvalidArgument)
	require.NoError(t, interpreter.runLine(t.Context(), "lock account"))
}

package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/replication"
)

func TestRolledBackClusterStopsAtTheWatermarksBesideItsConfiguration(t *testing.T) {
	t.Parallel()
	f, copies := startFixture(t, 4), t.TempDir()
	require.NoError(t, beginWriter(t, f.store, "kept", "{0}row").Commit(t.Context()))
	require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
	directories, err := filepath.Glob(filepath.Join(f.Directory, "node?"))
	require.NoError(t, err)
	for _, directory := range directories {
		require.NoError(t, os.CopyFS(filepath.Join(copies, filepath.Base(directory)), os.DirFS(directory)))
	}
	require.NoError(t, f.StartAllNodes(t.Context()))
	time.Sleep(time.Second) // the replicas raise their watermarks once per tick
	require.NoError(t, f.StopNodes(f.ListNodeIDs()...))
	for _, directory := range directories {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(copies, filepath.Base(directory)))))
	}
	require.ErrorIs(t, f.StartAllNodes(t.Context()), replication.ErrDataLost)
}

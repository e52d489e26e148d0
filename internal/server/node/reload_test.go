package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
)

func TestWatcherReloadsOnlyValidNodeLists(t *testing.T) {
	nodes, err := config.ParseHosts([]string{"127.0.0.1", "127.0.0.1", "127.0.0.1", "127.0.0.1"})
	require.NoError(t, err)
	path, cluster := filepath.Join(t.TempDir(), config.FileName), config.New(nodes[:3], 4)
	require.NoError(t, cluster.Save(path))
	watcher := configWatcher{path: path, logger: slog.New(slog.DiscardHandler), cluster: cluster}
	require.True(t, watcher.hasFileChanged())
	require.False(t, watcher.reloadNodes())
	require.False(t, watcher.hasFileChanged())

	require.NoError(t, os.WriteFile(path, []byte("nodes: ["), 0o600))
	require.False(t, watcher.reloadNodes())
	require.NoError(t, config.New(nodes, 4).Save(path))
	require.False(t, watcher.reloadNodes(), "the file belongs to another cluster")

	extended := *cluster
	extended.Nodes = nodes
	extended.Limits.RowCacheMiB++
	require.NoError(t, extended.Save(path))
	require.True(t, watcher.hasFileChanged())
	require.True(t, watcher.reloadNodes())
	require.Equal(t, nodes, watcher.cluster.Nodes)
	require.Equal(t, cluster.Limits, watcher.cluster.Limits)
}

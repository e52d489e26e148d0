package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
)

func TestDamagedRowStoreIsQuarantinedOnItsOwnVolume(t *testing.T) {
	cluster, volume := config.New(nil, 4), t.TempDir()
	directory, err := openDataDirectory(filepath.Join(t.TempDir(), "node1"), cluster, 1)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.close()) })
	rowsPath := directory.getPath(RowsDirectoryName)
	require.NoError(t, os.Symlink(volume, rowsPath))
	require.NoError(t, os.Mkdir(filepath.Join(volume, lostAndFoundName), 0o700))
	directory.renameFile = func(oldPath, newPath string) error {
		if !strings.HasPrefix(newPath, rowsPath) {
			return syscall.EXDEV
		}
		return os.Rename(oldPath, newPath)
	}

	for count := 1; count <= 2; count++ {
		manifests, _ := filepath.Glob(filepath.Join(volume, "*MANIFEST*"))
		for _, path := range manifests {
			require.NoError(t, os.Remove(path))
		}
		require.NoError(t, os.WriteFile(filepath.Join(volume, "000099.sst"), []byte("table"), 0o600))
		started := &server{directory: directory, options: Options{Cluster: cluster, Node: 1, Logger: slog.New(slog.DiscardHandler)}}
		require.NoError(t, started.openRowStore())
		require.NoError(t, started.rows.Close())
		tables, _ := filepath.Glob(filepath.Join(volume, QuarantineDirectoryName, "*", "000099.sst"))
		require.Len(t, tables, count)
		require.Equal(t, count, directory.countQuarantines())
		require.DirExists(t, filepath.Join(volume, lostAndFoundName))
		require.DirExists(t, filepath.Join(volume, "staging"))
	}
	require.NoError(t, os.RemoveAll(directory.getPath(QuarantineDirectoryName)))
	require.Equal(t, 2, directory.countQuarantines())
}

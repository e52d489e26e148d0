package node

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/config"
)

func TestDataDirectoryIsLockedWhileOpen(t *testing.T) {
	path, cluster := filepath.Join(t.TempDir(), "node1"), config.New(nil, 4)
	directory, err := openDataDirectory(path, cluster, 1)
	require.NoError(t, err)
	_, err = openDataDirectory(path, cluster, 1)
	require.ErrorContains(t, err, "in use by another process")
	pid, err := os.ReadFile(filepath.Join(path, PIDFileName))
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintln(os.Getpid()), string(pid))

	require.NoError(t, directory.close())
	require.NoFileExists(t, filepath.Join(path, PIDFileName))
	directory, err = openDataDirectory(path, cluster, 1)
	require.NoError(t, err)
	require.NoError(t, directory.close())
}

func TestForeignDataDirectoryIsRefused(t *testing.T) {
	path, cluster := t.TempDir(), config.New(nil, 4)
	directory, err := openDataDirectory(path, cluster, 1)
	require.NoError(t, err)
	require.NoError(t, directory.close())

	_, err = openDataDirectory(path, cluster, 2)
	require.ErrorIs(t, err, ErrForeignDirectory)
	resharded := *cluster
	resharded.ShardCount++
	for _, other := range []*config.Cluster{config.New(nil, 4), &resharded} {
		_, err = openDataDirectory(path, other, 1)
		require.ErrorIs(t, err, ErrForeignDirectory)
	}
	require.NoError(t, directory.saveIdentity(identity{
		FormatVersion: directory.version.GetState().Highest + 1, ClusterID: cluster.ClusterID, Node: 1, ShardCount: 4, InitialNodes: cluster.InitialNodeCount,
	}))
	_, err = openDataDirectory(path, cluster, 1)
	require.ErrorIs(t, err, ErrForeignDirectory)
	require.NoError(t, os.Remove(directory.getPath(identityBackupName)))
	for _, content := range []string{"{", `{"format_version":2}`} {
		require.NoError(t, directory.writeFile(IdentityFileName, []byte(content)))
		_, err = openDataDirectory(path, cluster, 1)
		require.ErrorIs(t, err, ErrForeignDirectory)
	}
	require.NoError(t, os.Remove(directory.getPath(IdentityFileName)))
	require.NoError(t, os.Mkdir(directory.getPath(RowsDirectoryName), 0o750))
	_, err = openDataDirectory(path, cluster, 1)
	require.ErrorContains(t, err, "exists without "+IdentityFileName)
}

func TestDataDirectoryStaysLockedWithoutItsFiles(t *testing.T) {
	path, cluster := t.TempDir(), config.New(nil, 4)
	directory, err := openDataDirectory(path, cluster, 1)
	require.NoError(t, err)
	for _, name := range []string{PIDFileName, IdentityFileName, identityBackupName} {
		require.NoError(t, os.Remove(directory.getPath(name)))
	}
	_, err = openDataDirectory(path, cluster, 1)
	require.ErrorContains(t, err, "in use by another process")
	entries, err := os.ReadDir(path)
	require.NoError(t, err)
	require.Empty(t, entries)
	require.NoError(t, directory.close())
}

func TestEitherIdentityFileRestoresTheOther(t *testing.T) {
	path, cluster := t.TempDir(), config.New(nil, 4)
	readAfterRestart := func(name string) string {
		directory, err := openDataDirectory(path, cluster, 1)
		require.NoError(t, err)
		require.NoError(t, directory.close())
		content, err := os.ReadFile(directory.getPath(name))
		require.NoError(t, err)
		return string(content)
	}
	for _, name := range []string{IdentityFileName, identityBackupName} {
		expected := readAfterRestart(name)
		for _, damaged := range []string{expected[1:], strings.Replace(expected, `"node":1`, `"node":3`, 1)} {
			require.NoError(t, os.WriteFile(filepath.Join(path, name), []byte(damaged), 0o600))
			_, err := openDataDirectory(path, cluster, 3)
			require.ErrorIs(t, err, ErrForeignDirectory)
			require.Equal(t, expected, readAfterRestart(name))
		}
		require.NoError(t, os.Remove(filepath.Join(path, name)))
		require.Equal(t, expected, readAfterRestart(name))
	}
}

func TestEarlierFormatsAreUpgraded(t *testing.T) {
	for version := clusterversion.Version(1); version <= 6; version++ {
		directory, cluster := &dataDirectory{path: t.TempDir()}, config.New(nil, 4)
		require.NoError(t, directory.saveIdentity(identity{
			FormatVersion: version, ClusterID: cluster.ClusterID, Node: 1, ShardCount: 4, InitialNodes: cluster.InitialNodeCount,
		}))
		directory, err := openDataDirectory(directory.path, cluster, 1)
		require.NoError(t, err)
		require.NoError(t, directory.close())
		for _, name := range []string{IdentityFileName, identityBackupName} {
			content, err := os.ReadFile(directory.getPath(name))
			require.NoError(t, err)
			require.Contains(t, string(content), `"format_version":8`)
		}
	}
}

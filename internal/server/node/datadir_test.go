package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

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

func TestQuarantineResumesAfterCrash(t *testing.T) {
	directory := &dataDirectory{path: t.TempDir()}
	for _, name := range []string{RaftLogDirectoryName, RowsDirectoryName, EventsDirectoryName} {
		require.NoError(t, os.Mkdir(directory.getPath(name), 0o750))
	}
	target, err := directory.finishQuarantine()
	require.NoError(t, err)
	require.Empty(t, target)

	require.NoError(t, directory.beginQuarantine(errors.New("checksum mismatch")))
	// The crashed process had moved the log but not the rows.
	require.NoError(t, os.Rename(directory.getPath(RaftLogDirectoryName), directory.getPath(pendingQuarantineName+"/"+RaftLogDirectoryName)))
	target, err = directory.finishQuarantine()
	require.NoError(t, err)
	for _, name := range []string{RaftLogDirectoryName, RowsDirectoryName} {
		require.NoDirExists(t, directory.getPath(name))
		require.DirExists(t, filepath.Join(target, name))
	}
	require.DirExists(t, directory.getPath(EventsDirectoryName))
}

package backup

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachCreatedDirectoryIsSyncedInItsParent(t *testing.T) {
	root := t.TempDir()
	var syncedEntries []string
	require.NoError(t, createDirectoryDurably(root+"/backups/monday/", func(path string) error {
		entries, err := os.ReadDir(path)
		for _, entry := range entries {
			syncedEntries = append(syncedEntries, filepath.Join(path, entry.Name()))
		}
		return err
	}))
	require.Equal(t, []string{root + "/backups", root + "/backups/monday"}, syncedEntries)
	require.ErrorIs(t, createDirectoryDurably(root+"/backups/monday", func(string) error { return syscall.EIO }), syscall.EIO)
}

func TestProgressCountsEveryRowOfAFile(t *testing.T) {
	for _, rowCount := range []int64{1, progressBatchRows, progressBatchRows + 7} {
		files := &rowFiles{directory: t.TempDir(), progress: new(Progress)}
		writer, err := createRowFile(files.directory, 0)
		require.NoError(t, err)
		for index := range rowCount {
			require.NoError(t, writer.writeRow(fmt.Append(nil, index), nil))
		}
		require.NoError(t, cmp.Or(writer.finish(), writer.file.Close()))
		files.expected = []Totals{writer.Totals}
		require.NoError(t, files.checkUniqueKeys(t.Context(), 0))
		require.Equal(t, rowCount, files.progress.rowCount.Load())
	}
}

func TestIncompleteBackupWithAPendingManifestIsReplaced(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf(rowFileFormat, 0)), nil, 0o600))
	// The callback sees the directory as a process that is killed during this write leaves it.
	require.Error(t, WriteFileAtomically(filepath.Join(directory, manifestName), func(io.Writer) error {
		require.NoError(t, removeIncompleteBackup(directory))
		return io.ErrUnexpectedEOF
	}))
	for _, name := range []string{manifestName, "." + manifestName, "." + manifestName + ".swp"} {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.ErrorContains(t, removeIncompleteBackup(directory), "is not empty: it has "+name)
		require.NoError(t, os.Remove(path))
	}
}

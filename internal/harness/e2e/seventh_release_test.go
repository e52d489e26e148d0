package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// testdata/format-6.zip is a cluster directory that commit 0fdc673b wrote before its nodes were killed. It has one deadlock,
// rows 0-99 in checkpoints and value files, rows 50-149 and a deletion in the Raft logs, and a backup. Never regenerate it.
const seventhReleaseArchive = "testdata/format-6.zip"

func requireSeventhReleaseRows(t *testing.T, f *fixture) {
	keys, expected := []string{"deleted", "{1}slot", "{2}account"}, []string{missingValue, "a", "a"}
	for index := range 150 {
		prefix := "checkpointed"
		if index >= 50 {
			prefix = "logged"
		}
		repeatCount := []int{1, 20, 400}[index%3]
		keys, expected = append(keys, fmt.Sprint("row", index)), append(expected, strings.Repeat(fmt.Sprint(prefix, index), repeatCount))
	}
	require.Equal(t, expected, f.readValues(t, keys...))
}

func TestFormat6DirectoryOpensWithAllData(t *testing.T) {
	t.Parallel()
	f := startStoredCluster(t, extractArchive(t, seventhReleaseArchive))
	requireSeventhReleaseRows(t, f)
	f.requireCommand(t, 0, "settlement", "deadlocks", "show", "1-18f9652a28a51d63")
	require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
	require.NoError(t, f.StartAllNodes(t.Context()))
	requireSeventhReleaseRows(t, f)
}

func TestBackupOfTheSeventhReleaseIsRestored(t *testing.T) {
	f := startFixture(t, 7)
	f.requireCommand(t, 0, "restored", "restore", "--input-dir", filepath.Join(extractArchive(t, seventhReleaseArchive), "backup"))
	requireSeventhReleaseRows(t, f)
}

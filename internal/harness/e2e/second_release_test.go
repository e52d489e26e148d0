package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

// secondReleaseArchive is a cluster directory of commit e513714, with 3 nodes and 6 shards. Never regenerate it.
//
// The released binary stored the rows of listLoadedRows, and wrote backup/. Nodes with the archive's generator.patch,
// which changes no format, then left unfinished work and an open snapshot, and got SIGKILL. Shards 0-2 have
// that work in checkpoints, and shards 3-5 have the same only in the Raft logs.
const secondReleaseArchive = "testdata/unfinished-e513714.zip"

func listLoadedRows() (keys, values []string) {
	keys, values = []string{"empty", "row0"}, []string{"", missingValue}
	for index := 1; index < 400; index++ {
		keys, values = append(keys, fmt.Sprint("row", index)), append(values, fmt.Sprint("\x00\xff", index))
	}
	return keys, values
}

// listSecondReleaseRows returns all keys that the archive's transactions wrote, with their committed values.
func listSecondReleaseRows() (keys, values []string) {
	keys, values = listLoadedRows()
	for _, firstShard := range []int{0, 3} {
		addRow := func(offset int, name, value string) {
			keys, values = append(keys, fmt.Sprintf("{%d}%s", firstShard+offset, name)), append(values, value)
		}
		// All these transactions are prepared on the second shard. The first shard has the commits of half of them.
		for _, prefix := range []string{"", "pipelined-", "staged-"} {
			addRow(0, prefix+"decided", "decided")
			addRow(1, prefix+"decided", "decided")
			addRow(1, prefix+"undecided", missingValue)
		}
		addRow(0, "staged-undecided", "first")
		addRow(0, "copy-decided", "copy") // written by the reader of a staged value, like copy-undecided
		for _, name := range []string{"undecided", "pipelined-undecided", "copy-undecided", "contended", "fenced", "refused"} {
			addRow(0, name, missingValue)
		}
		addRow(1, "fenced", missingValue)
		addRow(2, "held", missingValue)
	}
	return keys, values
}

func TestUnfinishedWorkOfFormat2DirectoryIsHonored(t *testing.T) {
	t.Parallel()
	keys, expected := listSecondReleaseRows()
	requireUnfinishedWorkHonored(t, secondReleaseArchive, keys, expected, "0-18f901264eb94db7", "3-18f90126624cd5e5")
}

// requireUnfinishedWorkHonored upgrades the cluster of archive, whose keys must have the expected values.
func requireUnfinishedWorkHonored(t *testing.T, archive string, keys, expected []string, certificateIDs ...string) {
	f := startStoredCluster(t, extractArchive(t, archive))
	require.Equal(t, expected, f.readValues(t, keys...))
	var existingCount int
	for _, value := range expected {
		if value != missingValue {
			existingCount++
		}
	}
	require.Len(t, scanRows(t, f.beginSnapshot(t, client.SnapshotOptions{}), ""), existingCount)
	for _, certificateID := range certificateIDs {
		f.requireCommand(t, 0, "survivor", "deadlocks", "show", certificateID)
		f.requireCommand(t, 0, certificateID, "deadlocks", "check", certificateID)
	}

	require.NoError(t, f.StopNodes(f.ListNodeIDs()...))
	requireCarriedLocks(t, f)
	// Earlier releases cannot apply all commands of format 6, and each reads one of these files first.
	for _, name := range []string{"identity.json", "identity.backup"} {
		identity, err := os.ReadFile(filepath.Join(f.GetNodeDirectory(1), name))
		require.NoError(t, err)
		require.Contains(t, string(identity), `"format_version":8,`)
	}
	report := clustertest.RunCommand(t, "verify", "--data-dir", f.Directory)
	require.Zero(t, report.ExitStatus, "%s%s", report.Stdout, report.Stderr)

	require.NoError(t, f.StartAllNodes(t.Context()))
	f.store = connectClient(t, f.loadOptions(t))
	require.NoError(t, beginWriter(t, f.store, "upgraded", keys...).Commit(t.Context()))
}

func TestBackupOfSecondReleaseRestores(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 5)
	f.requireCommand(t, 0, "restored", "restore", "--input-dir", filepath.Join(extractArchive(t, secondReleaseArchive), "backup"))
	keys, expected := listLoadedRows()
	require.Equal(t, expected, f.readValues(t, keys...))
	f.requireCommand(t, 0, "exported 400 rows with checksum ed47dff7949d02ee", "export", "--output", filepath.Join(t.TempDir(), "rows.jsonl"))
}

package e2e

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// requireCommand runs a command on the cluster, and requires its exit status and a part of its output.
func (f *fixture) requireCommand(t *testing.T, expectedStatus int, expectedText string, arguments ...string) (stdout string) {
	t.Helper()
	result := clustertest.RunCommand(t, append(arguments, "--config", f.ConfigPath)...)
	require.Equal(t, expectedStatus, result.ExitStatus, result.Stderr)
	require.Contains(t, result.Stderr+result.Stdout, expectedText)
	return result.Stdout
}

func TestBackupUnderLoadAndFaultsRestoresIntoAnotherShardCount(t *testing.T) {
	t.Parallel()
	source, target, rows, directory := startFixture(t, 6), startFixture(t, 11), makeSampleRows(), t.TempDir()
	require.NoError(t, source.restoreRows(t, 1, rows, nil))
	stopTransfers := source.startTransfers(t)
	require.NoError(t, source.KillNodes(1))
	summary := source.requireCommand(t, 0, "backed up", "backup", "--output-dir", directory)
	stopTransfers()
	source.requireCommand(t, 2, "is not empty", "backup", "--output-dir", directory)
	source.requireCommand(t, 2, "has rows", "restore", "--input-dir", directory)
	requireZeroSum(t, source.beginSnapshot(t, client.SnapshotOptions{}))

	for _, name := range []string{"manifest.json", "rows-00003.s2"} {
		path := filepath.Join(directory, name)
		intact, err := os.ReadFile(path)
		require.NoError(t, cmp.Or(err, os.Remove(path)))
		flipped := bytes.Clone(intact)
		flipped[len(flipped)-20] ^= 1
		for _, next := range [][]byte{flipped, intact[:len(intact)/2], {}, intact} {
			target.requireCommand(t, 2, name, "restore", "--input-dir", directory)
			require.NoError(t, os.WriteFile(path, next, 0o600))
		}
	}
	require.Empty(t, scanRows(t, target.beginSnapshot(t, client.SnapshotOptions{}), ""))

	var rowCount, checksum uint64
	_, err := fmt.Sscanf(summary, "backed up %d rows with checksum %x", &rowCount, &checksum)
	require.NoError(t, err)
	require.ErrorIs(t, target.restoreRows(t, checksum, rows, io.ErrUnexpectedEOF), io.ErrUnexpectedEOF)
	target.requireIncompleteRestore(t)
	target.requireCommand(t, 0, "restored", "restore", "--input-dir", directory)
	restored := target.beginSnapshot(t, client.SnapshotOptions{})
	require.True(t, reflect.DeepEqual(append(requireZeroSum(t, restored), rows...), scanRows(t, restored, "")))
	require.Equal(t, []string{""}, target.readValues(t, "empty"))
	target.requireCommand(t, 0, fmt.Sprintf("exported %d rows with checksum %016x", rowCount, checksum),
		"export", "--output", filepath.Join(t.TempDir(), "rows.jsonl"))
}

// requireIncompleteRestore restarts all nodes, and requires that the cluster then serves nobody.
func (f *fixture) requireIncompleteRestore(t *testing.T) {
	require.ErrorIs(t, cmp.Or(f.KillNodes(f.ListNodeIDs()...), f.StartAllNodes(t.Context())), localcluster.ErrRestoreIncomplete)
	f.store = connectClient(t, f.loadOptions(t))
	f.requireCommand(t, 1, "refuse clients until a restore", "status")
	f.requireCommand(t, 1, "has not finished", "cluster", "wait", "--timeout", "3s")
	f.requireCommand(t, 1, "has not finished", "backup", "--output-dir", t.TempDir())
	_, err := f.store.Begin(client.TxnOptions{}).Get(t.Context(), "empty")
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "restore or import that has not finished")
	require.ErrorContains(t, f.restoreRows(t, 2, nil, nil), "other rows")
}

func TestImportLoadsAnExportIntoAnIdleCluster(t *testing.T) {
	t.Parallel()
	source, target, rows := startFixture(t, 3), startFixture(t, 5), makeSampleRows()
	path := filepath.Join(t.TempDir(), "rows.jsonl")
	require.NoError(t, source.restoreRows(t, 1, rows, nil))
	source.requireCommand(t, 0, "exported 902 rows", "export", "--output", path)
	source.requireCommand(t, 0, `{"key":"empty","value":""}`+"\n"+`{"row_count":1,`, "export", "--prefix", "e")

	reader := beginReader(t, target.store, "{3}a")
	target.requireCommand(t, 2, "shard 3 has open transactions", "import", "--input", path)
	require.NoError(t, reader.Commit(t.Context()))
	require.Empty(t, scanRows(t, target.beginSnapshot(t, client.SnapshotOptions{}), ""))

	target.requireCommand(t, 0, "imported 902 rows", "import", "--input", path)
	require.True(t, reflect.DeepEqual(rows, scanRows(t, target.beginSnapshot(t, client.SnapshotOptions{}), "")))
	target.requireCommand(t, 2, "has rows", "import", "--input", path)
}

func TestBackupFailsRatherThanOmitADamagedRow(t *testing.T) {
	t.Parallel()
	f, directory := startDamageFixture(t, 1, 4), t.TempDir()
	require.NoError(t, f.StopNodes(1))
	f.damageRow(t, 1, tablePattern, f.keys[storedRowsPerShard/2])
	require.NoError(t, f.StartNodes(1))
	f.waitForStatus(t, 1, func(status *admin.NodeStatus) bool { return len(status.ServingShards) == f.Config.ShardCount })
	f.requireCommand(t, 1, "shard 0 has damaged rows", "backup", "--output-dir", directory)
	f.requireCommand(t, 1, "shard 0 has damaged rows", "export", "--output", filepath.Join(directory, "rows.jsonl"))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

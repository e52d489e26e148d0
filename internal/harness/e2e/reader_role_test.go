package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

// connectReader uses a new certificate of the role reader, as on a machine of its own.
func (f *fixture) connectReader(t *testing.T) (*client.Client, string) {
	machine := t.TempDir()
	copied, configPath := *f.Config, filepath.Join(machine, config.FileName)
	copied.CertificateDirectory = filepath.Join(machine, "certificates")
	require.NoError(t, copied.Save(configPath))
	f.requireCommand(t, 0, "reader.key", "cluster", "issue-certificate", "--role", "reader", "--output-dir", copied.CertificateDirectory)
	require.NoError(t, os.Symlink(filepath.Join(f.Config.CertificateDirectory, "ca.crt"), filepath.Join(copied.CertificateDirectory, "ca.crt")))
	reader, err := client.ConnectConfig(t.Context(), configPath)
	require.NoError(t, err)
	t.Cleanup(func() { reader.Close() })
	return reader, configPath
}

func TestReaderReadsSnapshotsAndChangesNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	reader, configPath := f.connectReader(t)

	backupDirectory := filepath.Join(t.TempDir(), "backup")
	require.Zero(t, clustertest.RunCommand(t, "backup", "--config", configPath, "--output-dir", backupDirectory).ExitStatus)
	restore := clustertest.RunCommand(t, "restore", "--config", configPath, "--input-dir", backupDirectory)
	require.Equal(t, 2, restore.ExitStatus)
	require.Contains(t, restore.Stderr, "may only read snapshots")
	require.NotContains(t, restore.Stderr, "may refuse clients")

	writer := beginWriter(t, f.store, "written", "{0}row")
	for range 100 { // more than a stream's admission credits
		_, err := reader.RunSteps(t.Context(), client.TxnOptions{}, client.Delete("{0}other"))
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		_, err = reader.Begin(client.TxnOptions{}).Get(t.Context(), "{0}other")
		require.ErrorContains(t, err, "may only read snapshots")
	}
	_, err := reader.RunStepsOnce(t.Context(), "request", client.TxnOptions{}, client.Delete("{0}other"))
	require.ErrorContains(t, err, "may only read snapshots")
	_, err = reader.LookUpOutcome(t.Context(), writer.ID(), "{0}row")
	require.ErrorContains(t, err, "may only read snapshots")
	require.NoError(t, writer.Commit(t.Context()))

	snapshot, err := reader.BeginSnapshot(t.Context(), client.SnapshotOptions{WithCursor: true})
	require.NoError(t, err)
	defer snapshot.Close()
	row, err := snapshot.Get(t.Context(), "{0}row")
	require.NoError(t, err)
	require.Equal(t, "written", string(row.Value))
	f.commitOnce(t, client.Put(lastKey, []byte("0")))
	require.NoError(t, startCall(t, func() error {
		return (&fixture{store: reader}).followChanges(t, map[string]string{}, snapshot.Cursor())
	})())
	require.NotZero(t, clustertest.RunCommand(t, "status", "--config", configPath).ExitStatus)
}

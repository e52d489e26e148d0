package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
	"github.com/edgechase/edgechase/internal/server/node"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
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

// upgradeFromCopies upgrades directories that are marked as format 4. returnToCopies stops the nodes and restores those directories.
func upgradeFromCopies(t *testing.T) (_ originalVolumes, returnToCopies func()) {
	t.Helper()
	f, copies := writeCurrentVolumes(t), t.TempDir()
	for _, id := range f.ListNodeIDs() {
		directory := filepath.Join(copies, filepath.Base(f.GetNodeDirectory(id)))
		require.NoError(t, os.CopyFS(directory, os.DirFS(f.GetNodeDirectory(id))))
		identityPath := filepath.Join(directory, node.IdentityFileName)
		identity, err := os.ReadFile(identityPath)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(identityPath, regexp.MustCompile(`"format_version":\d+`).ReplaceAll(identity, []byte(`"format_version":4`)), 0o600))
		require.NoError(t, os.Remove(filepath.Join(directory, "identity.backup")))
	}
	require.NoError(t, f.StartAllNodes(t.Context()))
	time.Sleep(time.Second) // the replicas raise their watermarks once per tick
	return f, func() {
		require.NoError(t, f.StopNodes(f.ListNodeIDs()...))
		for _, id := range f.ListNodeIDs() {
			directory := f.GetNodeDirectory(id)
			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(copies, filepath.Base(directory)))))
		}
	}
}

// simulateEarlierRelease adds an event log stream on each of ids, as a start of the release with format 4 does.
func simulateEarlierRelease(t *testing.T, f originalVolumes, ids []model.NodeID) {
	t.Helper()
	for _, id := range ids {
		events, err := eventlog.OpenWriter(eventlog.WriterOptions{
			Directory: filepath.Join(f.GetNodeDirectory(id), node.EventsDirectoryName), ClusterID: f.Config.ClusterID, Node: id, LoopCount: 1,
			MaxBytes: 1 << 30, Fatal: func(err error) { t.Error(err) },
		})
		require.NoError(t, err)
		events.NewSink(0, func(func()) {})
		require.NoError(t, events.Close())
	}
}

func TestSecondUpgradeStopsOnlyIfTheEarlierReleaseHasNotRun(t *testing.T) {
	t.Parallel()
	f, returnToCopies := upgradeFromCopies(t)
	returnToCopies()
	require.ErrorIs(t, f.StartAllNodes(t.Context()), replication.ErrDataLost)

	returnToCopies()
	simulateEarlierRelease(t, f, f.ListNodeIDs())
	require.NoError(t, f.StartAllNodes(t.Context()))
	f.store = connectClient(t, f.loadOptions(t))
	require.Equal(t, f.values, f.readValues(t, f.keys...))
}

func TestSecondUpgradeServesIfOneNodeHasNotRunTheEarlierRelease(t *testing.T) {
	t.Parallel()
	f, returnToCopies := upgradeFromCopies(t)
	returnToCopies()
	simulateEarlierRelease(t, f, f.ListNodeIDs()[1:])
	knownissue.ExpectIntermittentFailure(t, "One node keeps the watermarks of an undone upgrade", func(check require.TestingT) {
		require.NoError(check, f.StartAllNodes(t.Context()))
	})
}

func TestSecondUpgradeServesAfterAStartWithoutCertificates(t *testing.T) {
	t.Parallel()
	f, returnToCopies := upgradeFromCopies(t)
	returnToCopies()
	simulateEarlierRelease(t, f, f.ListNodeIDs())
	certificates := f.Config.CertificateDirectory
	require.NoError(t, os.Rename(certificates, certificates+"-moved"))
	for _, id := range f.ListNodeIDs() {
		output, err := f.NewCommand("node", "--config", f.ConfigPath, "--id", fmt.Sprint(id), "--data-dir", f.GetNodeDirectory(id)).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), certificates)
	}
	require.NoError(t, os.Rename(certificates+"-moved", certificates))
	require.NoError(t, f.StartAllNodes(t.Context()))
	f.store = connectClient(t, f.loadOptions(t))
	require.Equal(t, f.values, f.readValues(t, f.keys...))
}

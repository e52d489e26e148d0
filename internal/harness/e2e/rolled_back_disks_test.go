package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/replication"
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

// The copies stand for directories of format 4, and a new event log stream for a start of that release.
func TestSecondUpgradeStopsOnlyIfTheEarlierReleaseHasNotRun(t *testing.T) {
	t.Parallel()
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
	returnToCopies := func() {
		require.NoError(t, f.StopNodes(f.ListNodeIDs()...))
		for _, id := range f.ListNodeIDs() {
			directory := f.GetNodeDirectory(id)
			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(copies, filepath.Base(directory)))))
		}
	}
	returnToCopies()
	require.ErrorIs(t, f.StartAllNodes(t.Context()), replication.ErrDataLost)

	returnToCopies()
	for _, id := range f.ListNodeIDs() {
		events, err := eventlog.OpenWriter(eventlog.WriterOptions{
			Directory: filepath.Join(f.GetNodeDirectory(id), node.EventsDirectoryName), ClusterID: f.Config.ClusterID, Node: id, LoopCount: 1,
			MaxBytes: 1 << 30, Fatal: func(err error) { t.Error(err) },
		})
		require.NoError(t, err)
		events.NewSink(0, func(func()) {})
		require.NoError(t, events.Close())
	}
	require.NoError(t, f.StartAllNodes(t.Context()))
	f.store = connectClient(t, f.loadOptions(t))
	require.Equal(t, f.values, f.readValues(t, f.keys...))
}

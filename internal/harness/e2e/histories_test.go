package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/server/node"
)

func TestReturnedVolumesGiveBackEveryRow(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 4)
	keys := []string{"{0}row", "{1}row", "{2}row", "{3}row"}
	require.NoError(t, beginWriter(t, f.store, "original", keys...).Commit(t.Context()))
	require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
	for _, id := range f.ListNodeIDs() {
		require.NoError(t, os.Rename(f.GetNodeDirectory(id), f.GetNodeDirectory(id)+".original"))
	}
	require.NoError(t, os.RemoveAll(filepath.Join(f.Directory, node.RegistryCopyDirectoryName)))
	require.NoError(t, f.StartAllNodes(t.Context()))
	require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
	require.NoError(t, f.StartAllNodes(t.Context())) // the new history now has the higher terms
	require.NoError(t, beginWriter(t, connectClient(t, f.loadOptions(t)), "other", keys...).Commit(t.Context()))

	returnVolume := func(id model.NodeID) {
		require.NoError(t, f.KillNodes(id))
		require.NoError(t, os.RemoveAll(f.GetNodeDirectory(id)))
		require.NoError(t, os.Rename(f.GetNodeDirectory(id)+".original", f.GetNodeDirectory(id)))
		require.NoError(t, f.StartNodes(id))
	}
	for _, id := range []model.NodeID{2, 1} {
		returnVolume(id)
		require.ErrorIs(t, f.WaitUntilReady(t.Context()), replication.ErrHistoryConflict)
		status := clustertest.RunCommand(t, "status", "--config", f.ConfigPath).Stdout
		require.Contains(t, status, "history-conflict")
		require.Contains(t, status, replication.ErrHistoryConflict.Error())
	}
	returnVolume(3)
	require.Eventually(t, func() bool { return f.WaitUntilReady(t.Context()) == nil }, testTimeout, pollInterval)
	f.store = connectClient(t, f.loadOptions(t))
	require.Equal(t, []string{"original", "original", "original", "original"}, f.readValues(t, keys...))
	log, err := os.ReadFile(f.GetLogPath(2))
	require.NoError(t, err)
	require.Contains(t, string(log), replication.ErrHistoryConflict.Error())
}

package placement_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/server/admin"
	"github.com/edgechase/edgechase/internal/server/node"
)

// wipeMachines also deletes the files that the nodes keep beside their configuration. It leaves their directory, to which running nodes write.
func (f *fixture) wipeMachines(ids ...model.NodeID) {
	require.NoError(f.t, f.KillNodes(ids...))
	for _, id := range ids {
		require.NoError(f.t, os.RemoveAll(f.GetNodeDirectory(id)))
		copyPaths, err := filepath.Glob(filepath.Join(f.Directory, node.RegistryCopyDirectoryName, fmt.Sprintf("*-node%d[^0-9]*", id)))
		require.NoError(f.t, err)
		require.NotEmpty(f.t, copyPaths)
		for _, path := range copyPaths {
			require.NoError(f.t, os.Remove(path))
		}
	}
}

// waitForStatus asks the nodes that the configuration at configPath lists.
func (f *fixture) waitForStatus(configPath string, isExpected func(*explain.Status) bool) {
	f.t.Helper()
	adminClient, err := admin.NewClient(f.loadConfig(configPath))
	require.NoError(f.t, err)
	defer adminClient.Close()
	require.Eventually(f.t, func() bool { return isExpected(explain.GetStatus(f.t.Context(), adminClient)) },
		testTimeout, 50*time.Millisecond)
}

func areAllShardsStopped(status *explain.Status) bool {
	return len(status.DataLostShards) == shardCount && len(status.UnavailableShards) == shardCount
}

func TestWipedMajorityContinuesFromTheSurvivorOnlyWithTheFlag(t *testing.T) {
	f := startFixture(t, 3)
	store := f.connectTo(3)
	require.NoError(t, f.beginWriter(store, "kept").Commit(t.Context()))
	f.requireValue(store, "kept") // every participant has applied the commit
	f.operate("wait")
	f.wipeMachines(1, 2)
	require.NoError(t, f.StartNodes(1, 2))
	f.waitForStatus(f.operatorConfigPath, areAllShardsStopped)
	_, err := store.Begin(client.TxnOptions{}).GetMany(t.Context(), listShardKeys())
	require.ErrorIs(t, err, client.ErrUnavailable)

	f.acceptDataLoss()
	f.operate("wait")
	f.requireValue(f.connectTo(1), "kept")
}

func TestWipedClusterStartsEmptyOnlyWithTheFlag(t *testing.T) {
	f := startFixture(t, 3)
	require.NoError(t, f.beginWriter(f.connectTo(1), "lost").Commit(t.Context()))
	for _, id := range f.ListNodeIDs() {
		f.destroyMachine(id)
	}
	require.NoError(t, f.StartNodes(1, 2, 3))
	f.waitForStatus(f.operatorConfigPath, areAllShardsStopped)

	f.acceptDataLoss()
	f.operate("wait")
	f.requireValue(f.connectTo(1), "")
}

func TestRemovedInitialNodesDoNotRecreateTheClusterFromItsFirstConfiguration(t *testing.T) {
	f := startFixture(t, 3)
	originalPath := filepath.Join(t.TempDir(), "original.yaml")
	require.NoError(t, f.Config.Save(originalPath))
	require.NoError(t, f.beginWriter(f.connectTo(1), "kept").Commit(t.Context()))
	for range 3 {
		f.addMachine()
	}
	f.operate("drain", "--node", "1,2,3")
	f.wipeMachines(1, 2, 3)
	f.operate("remove-node", "--node", "1,2,3")
	require.NoError(t, f.KillNodes(4, 5, 6))
	require.NoError(t, f.StartNodes(4)) // the only witness has no quorum, and no link from before the removal
	f.waitForStatus(f.operatorConfigPath, func(status *explain.Status) bool { return status.Nodes[0].Replicas > 0 })

	for id := model.NodeID(1); id <= 3; id++ {
		f.SetNodeConfigPath(id, originalPath)
	}
	require.NoError(t, f.StartNodes(1, 2, 3))
	f.waitForStatus(originalPath, areAllShardsStopped)
	require.NoError(t, f.StartNodes(5, 6))
	f.requireValue(f.connectTo(4), "kept")
}

package placement_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/server/admin"
	"github.com/edgechase/edgechase/internal/server/node"
)

const copySuffix = "-copy"

// commitAndStop commits value repeatCount times, and stops all nodes once checkpointedNodes have it in all their checkpoints.
func (f *fixture) commitAndStop(value string, repeatCount int, checkpointedNodes ...model.NodeID) {
	store := f.connectTo(1)
	for range repeatCount {
		require.NoError(f.t, f.beginWriter(store, value).Commit(f.t.Context()))
	}
	f.requireValue(store, value)
	f.operate("wait")
	adminClient, err := admin.NewClient(f.loadConfig(f.operatorConfigPath))
	require.NoError(f.t, err)
	defer adminClient.Close()
	for _, id := range checkpointedNodes {
		committed, err := adminClient.GetNodeReport(f.t.Context(), id)
		require.NoError(f.t, err)
		isCheckpointed := func(current, earlier replication.ReplicaStatus) bool {
			return current.CheckpointIndex >= earlier.CommitIndex
		}
		require.Eventually(f.t, func() bool {
			report, err := adminClient.GetNodeReport(f.t.Context(), id)
			return err == nil && slices.EqualFunc(report.Replicas, committed.Replicas, isCheckpointed)
		}, testTimeout, 50*time.Millisecond)
	}
	require.NoError(f.t, f.StopNodes(f.ListNodeIDs()...))
}

// continueWithout starts survivors with --unsafe-accept-data-loss, and commits "later" over the value expected.
func (f *fixture) continueWithout(lostNodes, expected string, survivors ...model.NodeID) {
	for _, id := range survivors {
		f.startWithFlags(id, "--unsafe-accept-data-loss", "--unsafe-lost-nodes", lostNodes)
	}
	f.waitForStatus(f.operatorConfigPath, func(status *explain.Status) bool { return len(status.UnavailableShards) == 0 })
	store := f.connectTo(survivors[0])
	f.requireValue(store, expected)
	require.NoError(f.t, f.beginWriter(store, "later").Commit(f.t.Context()))
}

// requireStoppedUntilEmptied starts node id, whose replicas all hold undone commits.
func (f *fixture) requireStoppedUntilEmptied(id model.NodeID) {
	require.NoError(f.t, f.StartNodes(id))
	f.waitForStatus(f.operatorConfigPath, func(status *explain.Status) bool { return status.Nodes[id-1].Replicas > 0 })
	require.Eventually(f.t, func() bool { return f.getStatus(id).Replication.ConflictingReplicas == shardCount }, testTimeout, 50*time.Millisecond)
	f.requireValue(f.connectTo(1), "later")
	f.wipeMachines(id)
	require.NoError(f.t, f.StartNodes(id))
	f.operate("wait")
	f.requireValue(f.connectTo(id), "later")
}

func TestVoterThatReturnsAfterAnAcceptedLossIsStopped(t *testing.T) {
	f := startFixture(t, 3)
	f.commitAndStop("earlier", 1)
	for _, id := range []model.NodeID{1, 2} {
		require.NoError(t, os.CopyFS(f.GetNodeDirectory(id)+copySuffix, os.DirFS(f.GetNodeDirectory(id))))
	}
	require.NoError(t, f.StartAllNodes(t.Context()))
	f.commitAndStop("undone", 50, 3)
	for _, id := range []model.NodeID{1, 2} {
		require.NoError(t, os.RemoveAll(f.GetNodeDirectory(id)))
		require.NoError(t, os.Rename(f.GetNodeDirectory(id)+copySuffix, f.GetNodeDirectory(id)))
	}
	f.continueWithout("3", "earlier", 1, 2)
	f.requireStoppedUntilEmptied(3)
}

func TestVoterThatReturnsAfterAnEmptyRestartBesideAFormerMemberIsStopped(t *testing.T) {
	f := startFixture(t, 3)
	f.addMachine()
	f.operate("drain", "--node", "3")
	f.commitAndStop("undone", 1, 4)
	f.wipeMachines(1, 2)
	require.NoError(t, f.StartNodes(1, 2)) // a flag acts only in a directory that has been used without it
	f.waitForStatus(f.operatorConfigPath, func(status *explain.Status) bool { return status.Nodes[0].Replicas > 0 && status.Nodes[1].Replicas > 0 })
	require.NoError(t, f.KillNodes(1, 2))
	f.continueWithout("4", "", 1, 2, 3)
	f.requireStoppedUntilEmptied(4)
}

func TestRowsThatReturnAfterTheirAcceptedLossAreStopped(t *testing.T) {
	f := startFixture(t, 3)
	f.commitAndStop("undone", 1, 3)
	require.NoError(t, os.CopyFS(f.GetNodeDirectory(3)+copySuffix, os.DirFS(f.GetNodeDirectory(3))))
	for _, id := range f.ListNodeIDs() {
		require.NoError(t, os.RemoveAll(filepath.Join(f.GetNodeDirectory(id), node.RowsDirectoryName)))
	}
	f.acceptDataLoss(1, 2, 3)
	store := f.connectTo(1)
	f.requireValue(store, "")
	require.NoError(t, f.beginWriter(store, "later").Commit(t.Context()))
	require.NoError(t, f.KillNodes(3))
	require.NoError(t, os.RemoveAll(f.GetNodeDirectory(3)))
	require.NoError(t, os.Rename(f.GetNodeDirectory(3)+copySuffix, f.GetNodeDirectory(3)))
	f.requireStoppedUntilEmptied(3)
}

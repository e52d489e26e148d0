package placement_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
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

// runRecover waits until all nodes but lostNodes answer.
func (f *fixture) runRecover(lostNodes []model.NodeID, flags ...string) (result clustertest.CommandResult) {
	f.t.Helper()
	for _, id := range lostNodes {
		flags = append(flags, "--lost-nodes", fmt.Sprint(id))
	}
	require.Eventually(f.t, func() bool {
		result = clustertest.RunCommand(f.t, append([]string{"recover", "--config", f.operatorConfigPath, "--timeout", "1m"}, flags...)...)
		return !strings.Contains(result.Stderr, "give no report")
	}, 2*testTimeout, 100*time.Millisecond)
	return result
}

// acceptDataLoss first checks that the plan is refused without the flag. It returns the output.
func (f *fixture) acceptDataLoss(lostNodes ...model.NodeID) string {
	f.t.Helper()
	result := f.runRecover(lostNodes)
	require.Equal(f.t, 1, result.ExitStatus, result.Stdout)
	require.Contains(f.t, result.Stderr, "--accept-data-loss")
	result = f.runRecover(lostNodes, "--accept-data-loss")
	require.Zero(f.t, result.ExitStatus, result.Stderr)
	return result.Stdout
}

// continueWithout recovers from the running nodes, and commits "later" over the value expected.
func (f *fixture) continueWithout(expected string, lostNodes ...model.NodeID) {
	f.acceptDataLoss(lostNodes...)
	store := f.connectTo(1)
	f.requireValue(store, expected)
	require.NoError(f.t, f.beginWriter(store, "later").Commit(f.t.Context()))
}

// requireReplacedReplicas starts node id, whose replicas all hold undone commits.
func (f *fixture) requireReplacedReplicas(id model.NodeID) {
	require.NoError(f.t, f.StartNodes(id))
	f.requireValue(f.connectTo(id), "later")
	f.operate("wait")
	require.NoError(f.t, f.KillNodes(1))
	f.requireValue(f.connectTo(id), "later")
}

func TestVoterThatReturnsAfterAnAcceptedLossIsReplaced(t *testing.T) {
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
	require.NoError(t, f.StartNodes(1, 2))
	f.continueWithout("earlier", 3)
	f.requireReplacedReplicas(3)
}

func TestVoterThatReturnsAfterAnEmptyRestartBesideAFormerMemberIsReplaced(t *testing.T) {
	f := startFixture(t, 3)
	f.addMachine()
	f.operate("drain", "--node", "3")
	f.commitAndStop("undone", 1, 4)
	f.wipeMachines(1, 2)
	require.NoError(t, f.StartNodes(1, 2, 3))
	f.continueWithout("", 4)
	f.requireReplacedReplicas(4)
}

func TestRowsThatReturnAfterTheirAcceptedLossAreReplaced(t *testing.T) {
	f := startFixture(t, 3)
	f.commitAndStop("undone", 1, 3)
	require.NoError(t, os.CopyFS(f.GetNodeDirectory(3)+copySuffix, os.DirFS(f.GetNodeDirectory(3))))
	for _, id := range f.ListNodeIDs() {
		require.NoError(t, os.RemoveAll(filepath.Join(f.GetNodeDirectory(id), node.RowsDirectoryName)))
	}
	require.NoError(t, f.StartNodes(1, 2, 3))
	f.continueWithout("")
	f.operate("wait")
	require.NoError(t, f.KillNodes(3))
	require.NoError(t, os.RemoveAll(f.GetNodeDirectory(3)))
	require.NoError(t, os.Rename(f.GetNodeDirectory(3)+copySuffix, f.GetNodeDirectory(3)))
	f.requireReplacedReplicas(3)
}

func TestRecoveryAfterTwoKillsAndOneReturnLosesNothingUnderLoad(t *testing.T) {
	f := startFixture(t, 6)
	f.runUnderLoad(func() {
		time.Sleep(time.Second)
		require.NoError(t, f.KillNodes(1, 3))
		f.waitForStatus(f.operatorConfigPath, func(status *explain.Status) bool {
			return strings.Contains(strings.Join(status.Problems, "\n"), "edgechase recover --lost-nodes 1,3")
		})
		dryRun := f.runRecover([]model.NodeID{1, 3}, "--dry-run", "--accept-data-loss")
		require.Zero(t, dryRun.ExitStatus, dryRun.Stderr)
		require.Contains(t, dryRun.Stdout, "can lose acknowledged commits")

		require.NoError(t, f.StartNodes(3))
		result := f.runRecover([]model.NodeID{1})
		require.Zero(t, result.ExitStatus, result.Stderr)
		require.NotContains(t, result.Stdout, "can lose")
		require.NoError(t, f.beginWriter(f.connectTo(3), "kept").Commit(t.Context()))
		require.NoError(t, f.StartNodes(1))
		f.operate("wait")
		f.requireValue(f.connectTo(1), "kept")
	})
}

func TestLostNodesAreReplacedAfterTwoRecoveries(t *testing.T) {
	f := startFixture(t, 3)
	f.destroyMachine(3)
	require.NoError(t, f.KillNodes(1))
	require.NoError(t, f.StartNodes(1))
	require.Zero(t, f.runRecover([]model.NodeID{3}).ExitStatus)
	store := f.connectTo(1)
	require.NoError(t, f.beginWriter(store, "kept").Commit(t.Context()))
	f.requireValue(store, "kept")
	f.waitForStatus(f.operatorConfigPath, func(status *explain.Status) bool { return status.Nodes[0].Recovering == 0 })
	f.destroyMachine(2)

	require.Zero(t, f.runRecover([]model.NodeID{2, 3}, "--accept-data-loss").ExitStatus)
	f.requireValue(f.connectTo(1), "kept")
	f.deployNode(2)
	f.addMachine()
	f.operate("remove-node", "--node", "3")
	f.requireEvenSpread(1, 2, 4)
	f.requireValue(f.connectTo(4), "kept")
}

func TestRepeatedRecoveryChangesNothing(t *testing.T) {
	f := startFixture(t, 3)
	f.wipeMachines(2, 3)
	f.acceptDataLoss(2, 3)
	require.Contains(t, f.runRecover([]model.NodeID{2, 3}, "--accept-data-loss").Stdout, "nothing to recover")
	require.NoError(t, f.StartNodes(2, 3))
	f.operate("wait")
	require.NoError(t, f.beginWriter(f.connectTo(2), "kept").Commit(t.Context()))
	result := f.runRecover([]model.NodeID{2, 3}, "--accept-data-loss")
	require.Contains(t, result.Stderr, "node 2 answers")
	require.Contains(t, result.Stdout, "nothing to recover")
	f.requireValue(f.connectTo(1), "kept")
}

func TestRecoveryRefusesBadInput(t *testing.T) {
	f := startFixture(t, 3)
	for list, expected := range map[string]string{"9": "lost node 9 is not in", "1,x": `--lost-nodes has "x"`, "-1": "expected node IDs"} {
		result := f.runRecover(nil, "--lost-nodes="+list)
		require.Equal(t, 2, result.ExitStatus)
		require.Contains(t, result.Stderr, expected)
	}

	outdated := filepath.Join(filepath.Dir(f.operatorConfigPath), "outdated.yaml")
	require.NoError(t, f.loadConfig(f.operatorConfigPath).Save(outdated))
	f.addMachine()
	for _, lostNodes := range []string{"", "1,2,3"} {
		result := clustertest.RunCommand(t, "recover", "--config", outdated, "--lost-nodes="+lostNodes)
		require.Equal(t, 2, result.ExitStatus)
		require.Contains(t, result.Stderr, "the configuration lacks node 4")
		require.NotContains(t, result.Stderr, "--lost-nodes")
	}
}

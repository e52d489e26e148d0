package placement_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

const nextVersion = clusterversion.Highest + 1

// buildNextRelease returns a binary that also supports nextVersion, in which a heartbeat and the Raft commands have other formats.
// The current binary refuses such a heartbeat, and panics on such a command in its log or its checkpoint.
func buildNextRelease(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "edgechase")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", path,
		"-ldflags=-w", "-tags", "nextversion", "github.com/edgechase/edgechase/cmd/edgechase").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

func (f *fixture) installBinary(path string, ids ...model.NodeID) {
	for _, id := range ids {
		f.operate("check-stop", "--node", fmt.Sprint(id))
		require.NoError(f.t, f.StopNodes(id))
		f.SetNodeExecutable(id, path)
		require.NoError(f.t, f.StartNodes(id))
		f.operate("wait")
	}
}

func (f *fixture) runStatus() clustertest.CommandResult {
	return clustertest.RunCommand(f.t, "status", "--config", f.operatorConfigPath)
}

func TestRollingRestartUpgradesAndReturnsWithoutEndingATransaction(t *testing.T) {
	current, next := clustertest.BuildBinary(t), buildNextRelease(t)
	f := startFixture(t, 3)
	f.runWithoutAborts(func() {
		f.installBinary(next, 1, 2)
		require.Contains(t, f.runStatus().Stdout, fmt.Sprintf("nodes 3 need an upgrade for version %d", nextVersion))
		refused := f.runOperation("finalize-upgrade")
		require.Equal(t, 1, refused.ExitStatus)
		require.Contains(t, refused.Stderr, fmt.Sprintf("nodes 3 do not support cluster version %d", nextVersion))

		f.installBinary(next, 3)
		f.installBinary(current, 1)
		f.installBinary(next, 1)
		require.Contains(t, f.runStatus().Stdout, `"cluster finalize-upgrade" activates it`)
		require.Contains(t, f.operate("finalize-upgrade"), fmt.Sprintf("cluster version %d is active", nextVersion))
		require.NotContains(t, f.runStatus().Stdout, "finalize-upgrade")
		f.installBinary(next, 1, 2, 3) // reads the new formats from the disks
	})
}

// The timers change in the same restarts. Node 1 stays down until it is demoted, and restarts again after the activation.
func TestRollingRestartOfFiveReplicasChangesVersionAndTimersAcrossADemotion(t *testing.T) {
	current, next := clustertest.BuildBinary(t), buildNextRelease(t)
	f := startFixture(t, 5, func(cluster *config.Cluster) {
		cluster.Replicas, cluster.InitialReplicaCount, cluster.Timers.Demotion = 5, 5, 2*time.Second
	})
	f.runWithoutAborts(func() {
		for _, id := range f.ListNodeIDs() {
			changed := f.loadConfig(f.getConfigPath(id))
			changed.Timers.Heartbeat, changed.Timers.Election, changed.Timers.Lease = 150*time.Millisecond, 600*time.Millisecond, 700*time.Millisecond
			changed.Timers.Coordinator, changed.Timers.Unavailable = 4*time.Second, 8*time.Second
			require.NoError(t, changed.Save(f.getConfigPath(id)))
			f.installBinary(next, id)
		}
		require.NoError(t, f.StopNodes(1))
		require.Equal(t, 1, f.runOperation("finalize-upgrade").ExitStatus)
		time.Sleep(2 * f.Config.Timers.Demotion)
		f.SetNodeExecutable(1, current)
		require.NoError(t, f.StartNodes(1))
		f.operate("wait")
		f.installBinary(next, 1)
		f.operate("finalize-upgrade")
		f.installBinary(next, 1, 2)
	})
}

func TestPreviousReleaseIsRefusedAfterAFinalizedUpgrade(t *testing.T) {
	current, next := clustertest.BuildBinary(t), buildNextRelease(t)
	f := startFixture(t, 3)
	require.NoError(t, f.beginWriter(f.connectTo(1), "kept").Commit(t.Context()))
	f.installBinary(next, 1, 2, 3)
	f.operate("finalize-upgrade")
	startPreviousRelease := func() clustertest.CommandResult {
		return clustertest.RunCommand(t, "node", "--config", f.getConfigPath(3), "--id", "3", "--data-dir", f.GetNodeDirectory(3))
	}
	expectedError := fmt.Sprintf("has cluster version %d, and this binary supports up to %d", nextVersion, nextVersion-1)
	require.NoError(t, f.StopNodes(3))
	require.Contains(t, startPreviousRelease().Stderr, expectedError)

	require.NoError(t, os.RemoveAll(f.GetNodeDirectory(3)))
	f.SetNodeExecutable(3, current)
	require.NoError(t, f.StartNodes(3))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Contains(t, f.runStatus().Stdout, "version mismatch: nodes 3 cannot connect")
	}, testTimeout, 100*time.Millisecond)

	require.NoError(t, f.KillNodes(3))
	f.SetNodeExecutable(3, next)
	require.NoError(t, f.StartNodes(3))
	f.operate("wait")
	f.requireValue(f.connectTo(3), "kept")
	require.NoError(t, f.StopNodes(3))
	require.Contains(t, startPreviousRelease().Stderr, expectedError, "the emptied node must have stored its peers' version")
}

func TestPreviousReleaseIsRefusedByVolumesThatAreNewerThanTheIdentityFiles(t *testing.T) {
	f, next := startFixture(t, 3), buildNextRelease(t)
	f.installBinary(next, 1, 2, 3)
	oldFiles := map[string][]byte{}
	for _, name := range []string{"identity.json", "identity.backup"} {
		path := filepath.Join(f.GetNodeDirectory(3), name)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		oldFiles[path] = content
	}
	f.operate("finalize-upgrade")
	require.NoError(t, f.beginWriter(f.connectTo(1), "kept").Commit(t.Context()))
	require.NoError(t, f.KillNodes(3))
	for path, content := range oldFiles {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}

	refused := clustertest.RunCommand(t, "node", "--config", f.getConfigPath(3), "--id", "3", "--data-dir", f.GetNodeDirectory(3))
	require.Contains(t, refused.Stderr, fmt.Sprintf("raft has cluster version %d, and this binary supports up to %d", nextVersion, nextVersion-1))
	require.NoError(t, f.StartNodes(3))
	f.operate("wait")
	f.requireValue(f.connectTo(3), "kept")
}

// Above 16 nodes, status asks all through one, which has no link to a node of another version.
func TestStatusOfALargeClusterNamesAVersionMismatch(t *testing.T) {
	f, next := startFixture(t, 17), buildNextRelease(t)
	require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
	for _, id := range f.ListNodeIDs() {
		f.SetNodeExecutable(id, next)
	}
	require.NoError(t, f.StartNodes(f.ListNodeIDs()...))
	f.operate("wait")
	f.operate("finalize-upgrade")

	require.NoError(t, f.KillNodes(9))
	require.NoError(t, os.RemoveAll(f.GetNodeDirectory(9)))
	f.SetNodeExecutable(9, clustertest.BuildBinary(t))
	require.NoError(t, f.StartNodes(9))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Contains(t, f.runStatus().Stdout, "version mismatch: nodes 9 cannot connect")
	}, testTimeout, 100*time.Millisecond)
	require.NoError(t, f.KillNodes(9))
}

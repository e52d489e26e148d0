package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/server/transport"
)

// The process of a machine that was presumed dead lacks what its replacement has acknowledged.
func TestProcessThatReturnsAfterItsReplacementIsRefused(t *testing.T) {
	t.Parallel()
	t.Run("its peers have seen its successor", func(t *testing.T) { testReturnOfAReplacedProcess(t, false, false) })
	t.Run("its peers have restarted with a newer node list", func(t *testing.T) { testReturnOfAReplacedProcess(t, true, true) })
	t.Run("its peers have restarted with the same node list", func(t *testing.T) { testReturnOfAReplacedProcess(t, false, true) })
}

func testReturnOfAReplacedProcess(t *testing.T, isListOutdated, restartsPeers bool) {
	t.Parallel()
	f := connectFixture(t, clustertest.StartCluster(t, localcluster.Options{NodeCount: 3, ShardCount: 4}))
	waitUntilStoppable := func() {
		result := clustertest.RunCommand(t, "cluster", "wait", "--config", f.ConfigPath, "--timeout", "60s")
		require.Zero(t, result.ExitStatus, result)
	}
	require.NoError(t, f.StopNodes(3))
	oldDirectory, oldConfigPath := filepath.Join(f.Directory, "old"), filepath.Join(t.TempDir(), "cluster.yaml")
	require.NoError(t, os.Rename(f.GetNodeDirectory(3), oldDirectory))
	require.NoError(t, f.Config.Save(oldConfigPath))
	oldLog, err := os.Create(filepath.Join(t.TempDir(), "old.log"))
	require.NoError(t, err)
	defer oldLog.Close()
	oldProcess := f.NewCommand("node", "--config", oldConfigPath, "--id", "3", "--data-dir", oldDirectory)
	oldProcess.Stderr = oldLog
	require.NoError(t, oldProcess.Start())
	t.Cleanup(func() { _ = oldProcess.Process.Kill() })
	waitUntilStoppable()
	require.NoError(t, oldProcess.Process.Signal(syscall.SIGSTOP))

	replacement, err := f.PrepareNode()
	require.NoError(t, err)
	replacement.ID = 3
	*f.Config = *f.Config.ReviseNodes(append(slices.Clone(f.Config.Nodes[:2]), replacement))
	require.NoError(t, f.Config.Save(f.ConfigPath))
	require.NoError(t, f.StartNodes(3))
	waitUntilStoppable()
	store := f.connectTo(t, replacement.ClientAddress)
	require.NoError(t, beginWriter(t, store, "before", "{0}row").Commit(t.Context()))

	expectedMessage := transport.ErrReplaced.Error()
	if isListOutdated {
		expectedMessage = "stop this node if it was replaced"
	} else {
		require.NoError(t, f.Config.Save(oldConfigPath))
	}
	if restartsPeers {
		require.NoError(t, f.StopNodes(1, 2))
		require.NoError(t, f.StartNodes(1, 2))
		waitUntilStoppable()
	}
	require.NoError(t, oldProcess.Process.Signal(syscall.SIGCONT))
	require.Eventually(t, func() bool {
		log, err := os.ReadFile(oldLog.Name())
		return err == nil && strings.Contains(string(log), expectedMessage)
	}, time.Minute, 10*time.Millisecond)
	if !isListOutdated {
		defer time.AfterFunc(time.Minute, func() { _ = oldProcess.Process.Kill() }).Stop()
		require.EqualError(t, oldProcess.Wait(), "exit status 1")
	}
	waitUntilStoppable()
	require.NoError(t, beginWriter(t, store, "after", "{0}row").Commit(t.Context()))
}

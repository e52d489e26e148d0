package cli_test

import (
	"bufio"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

// startClusterUp returns after the command has printed its "ready" line.
func startClusterUp(t *testing.T, directory string) (*exec.Cmd, *config.Cluster) {
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t),
		"cluster", "up", "--nodes", "3", "--shards", "6", "--data-dir", directory)
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	line, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	require.Regexp(t, "^ready ", line)
	cluster, err := config.Load(filepath.Join(directory, config.FileName))
	require.NoError(t, err)
	return command, cluster
}

func waitForListeningNodes(t *testing.T, cluster *config.Cluster, expectedCount int) {
	t.Helper()
	require.Eventually(t, func() bool {
		listeningCount := 0
		for _, node := range cluster.Nodes {
			if socket, err := net.Dial("tcp", node.AdminAddress); err == nil && socket.Close() == nil {
				listeningCount++
			}
		}
		return listeningCount == expectedCount
	}, time.Minute, 10*time.Millisecond)
}

func TestClusterUpSurvivesExternalKillAndStopsRestartedNode(t *testing.T) {
	directory := t.TempDir()
	configPath, nodeDirectory := filepath.Join(directory, config.FileName), filepath.Join(directory, "node2")
	parent, cluster := startClusterUp(t, directory)
	clustertest.KillByPIDFile(t, nodeDirectory)
	waitForListeningNodes(t, cluster, 2)

	result := clustertest.RunCommand(t, "bench", "--config", configPath, "--workload", "uniform", "--rate", "200", "--duration", "200ms")
	require.Zero(t, result.ExitStatus, result.Stderr)

	restarted := exec.CommandContext(t.Context(), parent.Path, "node", "--config", configPath, "--id", "2", "--data-dir", nodeDirectory)
	require.NoError(t, restarted.Start())
	waitForListeningNodes(t, cluster, 3)
	require.NoError(t, parent.Process.Signal(os.Interrupt))
	assert.NoError(t, parent.Wait())
	assert.NoError(t, restarted.Wait())

	parent, reopened := startClusterUp(t, directory)
	assert.Equal(t, cluster.ClusterID, reopened.ClusterID)
	require.NoError(t, parent.Process.Signal(syscall.SIGTERM))
	assert.NoError(t, parent.Wait())
}

func TestNodesExitWhenClusterUpIsKilled(t *testing.T) {
	parent, cluster := startClusterUp(t, t.TempDir())
	require.NoError(t, parent.Process.Kill())
	require.Error(t, parent.Wait())
	waitForListeningNodes(t, cluster, 0)
}

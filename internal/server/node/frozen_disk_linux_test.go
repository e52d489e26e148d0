package node_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/server/admin"
	"github.com/edgechase/edgechase/internal/server/node"
)

func runProgram(t *testing.T, name string, arguments ...string) {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s: %s", name, output)
}

// mountExt4 mounts a new file system on directory, or skips the test. The mount ends before the earlier cleanups.
func mountExt4(t *testing.T, directory string) {
	image := filepath.Join(t.TempDir(), "image")
	if output, err := exec.Command("sh", "-c", `mkfs.ext4 -q "$0" 32M && mount -o loop "$0" "$1"`, image, directory).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a loop device: %v: %s", err, output)
	}
	t.Cleanup(func() { runProgram(t, "umount", "--lazy", directory) })
}

func TestProcessEndsAfterSIGTERMWithAFrozenDisk(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 1, ShardCount: 1})
	require.NoError(t, cluster.StopNodes(1))
	volume := filepath.Join(cluster.GetNodeDirectory(1), node.EventsDirectoryName)
	mountExt4(t, volume)
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer logFile.Close()
	command := cluster.NewCommand("node", "--config", cluster.ConfigPath, "--id", "1", "--data-dir", cluster.GetNodeDirectory(1), "--drain-timeout", "1s")
	command.Stderr = logFile
	require.NoError(t, command.Start())
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // The status is 1.
		close(exited)
	}()
	defer func() {
		_ = command.Process.Kill() // It fails after the exit.
		<-exited
	}()
	waitForStatus(t, cluster, 1, func(status admin.NodeStatus) bool { return len(status.ServingShards) == 1 })

	runProgram(t, "fsfreeze", "--freeze", volume)
	defer runProgram(t, "fsfreeze", "--unfreeze", volume)
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.Eventually(t, func() bool {
		log, _ := os.ReadFile(logFile.Name())
		return strings.Contains(string(log), "is frozen or unresponsive")
	}, testTimeout, 100*time.Millisecond)
	knownissue.ExpectIntermittentFailure(t, "SIGTERM with a frozen disk", func(t require.TestingT) {
		select {
		case <-exited:
		case <-time.After(2 * time.Second):
			require.Fail(t, "the process still exists 2 s after its last message")
		}
	})
}

func TestNodeWithAFrozenRowVolumeStopsLeading(t *testing.T) {
	t.Parallel()
	ctx, cluster, store := startCluster(t)
	require.NoError(t, cluster.StopNodes(2))
	volume := filepath.Join(cluster.GetNodeDirectory(2), node.RowsDirectoryName)
	original := filepath.Join(t.TempDir(), "original")
	runProgram(t, "cp", "--archive", volume, original)
	mountExt4(t, volume)
	runProgram(t, "cp", "--archive", original+"/.", volume)
	require.NoError(t, cluster.StartNodes(2))
	defer func() { require.NoError(t, cluster.StopNodes(2)) }() // It follows the thaw, and precedes the unmount.
	waitForStatus(t, cluster, 2, func(status admin.NodeStatus) bool { return len(status.ServingShards) > 0 && !status.IsDiskFull() })

	runProgram(t, "fsfreeze", "--freeze", volume)
	defer runProgram(t, "fsfreeze", "--unfreeze", volume)
	const writeCount, valueBytes = 40, 64 << 10 // Their total size starts a checkpoint.
	for range writeCount {
		_, err := store.RunSteps(ctx, client.TxnOptions{}, client.Put(makeKey(0), make([]byte, valueBytes)))
		require.NoError(t, err)
	}
	startTime := time.Now()
	waitForStatus(t, cluster, 2, func(status admin.NodeStatus) bool { return len(status.ServingShards) == 0 })
	t.Logf("node 2 serves no shard after %v", time.Since(startTime))
	waitForStatus(t, cluster, 2, func(status admin.NodeStatus) bool { return status.IsRowStoreStalled })
}

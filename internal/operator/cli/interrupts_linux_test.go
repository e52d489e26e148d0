package cli_test

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

// startDefaultCluster returns the path of cluster.yaml.
func startDefaultCluster(t *testing.T) string { return startClusterIn(t, t.TempDir()) }

func startClusterIn(t *testing.T, directory string) string {
	command := exec.Command(clustertest.BuildBinary(t), "cluster", "up", "--nodes", "1", "--shards", "2", "--data-dir", directory)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Signal(os.Interrupt))
		require.NoError(t, command.Wait())
	})
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	return filepath.Join(directory, "cluster.yaml")
}

func createFullPipe(t *testing.T) io.Writer {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	require.NoError(t, writer.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	_, err = writer.Write(make([]byte, 2<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	return writer
}

func TestDefaultClusterAndHistoriesArePrivate(t *testing.T) {
	t.Parallel()
	configPath, historyPath := startDefaultCluster(t), filepath.Join(t.TempDir(), "history")
	options, err := client.LoadOptions(configPath)
	require.NoError(t, err)
	require.NotNil(t, options.TLS)
	output, err := exec.Command(clustertest.BuildBinary(t), "bench", "--config", configPath,
		"--workload", "uniform", "--rate", "10", "--duration", "200ms", "--history", historyPath).CombinedOutput()
	require.NoError(t, err, "%s", output)
	info, err := os.Stat(historyPath)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())
}

func TestBlockedCommandsStopOnASignalAndCleanUp(t *testing.T) {
	t.Parallel()
	configPath := startDefaultCluster(t)
	for _, arguments := range []string{
		"status --config FIFO",
		"status --config CONFIG",
		"verify --history FIFO",
		"shell --config CONFIG",
		"export --config CONFIG",
		"import --config CONFIG --input FIFO",
		"import --config CONFIG --input -",
		"restore --config CONFIG --input-dir DIRECTORY",
		"bench --config FIFO --workload uniform",
		"bench --config CONFIG --trace FIFO",
		"bench --config CONFIG --trace -",
		"bench --config CONFIG --workload uniform --rate 1 --duration 1h --history FIFO",
	} {
		t.Run(arguments, func(t *testing.T) {
			t.Parallel()
			fifoPath, temporaryDirectory := filepath.Join(t.TempDir(), "manifest.json"), t.TempDir()
			require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			expanded := strings.NewReplacer("FIFO", fifoPath, "DIRECTORY", filepath.Dir(fifoPath), "CONFIG", configPath).Replace(arguments)
			command := exec.CommandContext(ctx, clustertest.BuildBinary(t), strings.Fields(expanded)...)
			command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
			command.Stdout, command.Stderr = createFullPipe(t), createFullPipe(t)
			command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
			command.WaitDelay = 30 * time.Second
			_, err := command.StdinPipe()
			require.NoError(t, err)
			require.Error(t, command.Run())
			require.Error(t, ctx.Err(), "the command ended before the signal")
			require.NotEqual(t, "signal: killed", command.ProcessState.String())
			remainingFiles, err := os.ReadDir(temporaryDirectory)
			require.NoError(t, err)
			require.Empty(t, remainingFiles)
		})
	}
}

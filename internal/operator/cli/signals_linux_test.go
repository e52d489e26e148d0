package cli_test

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/server/node"
)

const signalTestTimeout = time.Minute

// makeCommand returns a command that is killed after signalTestTimeout.
func makeCommand(t *testing.T, arguments ...string) *exec.Cmd {
	binaryPath := clustertest.BuildBinary(t)
	ctx, cancel := context.WithTimeout(t.Context(), signalTestTimeout)
	t.Cleanup(cancel)
	return exec.CommandContext(ctx, binaryPath, arguments...)
}

// createStoppedCluster returns a directory that "cluster up" has used.
func createStoppedCluster(t *testing.T) string {
	directory := t.TempDir()
	t.Run("cluster up", func(t *testing.T) { startClusterIn(t, directory) })
	return directory
}

func replaceWithFIFO(t *testing.T, path string) {
	require.NoError(t, syscall.Mkfifo(path+".fifo", 0o600))
	require.NoError(t, os.Rename(path+".fifo", path))
}

// waitForReader returns once a process has opened the FIFO at path. Its read blocks until the test ends.
func waitForReader(t *testing.T, path string) {
	require.Eventually(t, func() bool {
		file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		if err == nil {
			t.Cleanup(func() { _ = file.Close() })
		}
		return err == nil
	}, signalTestTimeout, 10*time.Millisecond)
}

func TestCommandsStopOnASignalWhileAFileBlocks(t *testing.T) {
	t.Parallel()
	const nodeArguments = "node --config DIRECTORY/cluster.yaml --id 1 --data-dir DIRECTORY/node1"
	for _, test := range []struct {
		arguments, path string
		isAfterStart    bool
	}{
		{nodeArguments, "certificates/node1.key", false},
		{nodeArguments, "certificates/node1.key", true},
		{nodeArguments, "cluster.yaml", true},
		{"bench --config DIRECTORY/cluster.yaml --workload uniform", "certificates/client.key", false},
		{"cluster up --data-dir DIRECTORY", "certificates/operator.key", false},
	} {
		t.Run(fmt.Sprint(strings.Fields(test.arguments)[0], " ", test.path, " ", test.isAfterStart), func(t *testing.T) {
			t.Parallel()
			directory := createStoppedCluster(t)
			path := filepath.Join(directory, test.path)
			command := makeCommand(t, strings.Fields(strings.ReplaceAll(test.arguments, "DIRECTORY", directory))...)
			stderr, err := command.StderrPipe()
			require.NoError(t, err)
			if !test.isAfterStart {
				replaceWithFIFO(t, path)
			}
			require.NoError(t, command.Start())
			if test.isAfterStart {
				readUntil(t, bufio.NewReader(stderr), "node started")
				replaceWithFIFO(t, path)
			}
			waitForReader(t, path)
			require.NoError(t, command.Process.Signal(syscall.SIGTERM))
			_ = command.Wait()
			require.True(t, command.ProcessState.Exited(), command.ProcessState.String())
			require.True(t, !test.isAfterStart || command.ProcessState.Success(), command.ProcessState.String())
		})
	}
}

func TestSecondSignalEndsABlockedCommand(t *testing.T) {
	t.Parallel()
	directory := createStoppedCluster(t)
	path := filepath.Join(directory, "node1", node.IdentityFileName)
	replaceWithFIFO(t, path)
	command := makeCommand(t, "node", "--config", filepath.Join(directory, "cluster.yaml"), "--id", "1", "--data-dir", filepath.Dir(path))
	require.NoError(t, command.Start())
	waitForReader(t, path)
	start := time.Now()
	go func() {
		for command.Process.Signal(syscall.SIGTERM) == nil {
			time.Sleep(50 * time.Millisecond)
		}
	}()
	require.Error(t, command.Wait())
	require.Equal(t, 128+int(syscall.SIGTERM), command.ProcessState.ExitCode())
	require.GreaterOrEqual(t, time.Since(start), time.Second, "a duplicate of the first signal ended the process")
}

// readUntil returns the bytes of input up to the end of suffix.
func readUntil(t *testing.T, input *bufio.Reader, suffix string) string {
	var text strings.Builder
	for !strings.HasSuffix(text.String(), suffix) {
		character, err := input.ReadByte()
		require.NoError(t, err, "expected %q after %.300q", suffix, text.String())
		text.WriteByte(character)
	}
	return text.String()
}

// startOnTerminal starts command on a new pseudoterminal, and returns its master.
func startOnTerminal(t *testing.T, command *exec.Cmd) *os.File {
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = master.Close() })
	require.NoError(t, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	index, err := unix.IoctlGetUint32(int(master.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", index), os.O_RDWR|syscall.O_NOCTTY, 0)
	require.NoError(t, err)
	defer terminal.Close()
	command.Stdin, command.Stdout, command.Stderr = terminal, terminal, terminal
	require.NoError(t, command.Start())
	return master
}

func TestShellKeepsItsOutputAfterInterrupts(t *testing.T) {
	t.Parallel()
	const valueBytes, stallDuration = 256 << 10, 2 * time.Second
	configPath := startDefaultCluster(t)
	store, err := client.ConnectConfig(t.Context(), configPath)
	require.NoError(t, err)
	defer store.Close()
	_, err = store.RunSteps(t.Context(), client.TxnOptions{}, client.Put("large", []byte(strings.Repeat("#", valueBytes)+"END")))
	require.NoError(t, err)
	command := makeCommand(t, "shell", "--config", configPath)
	master := startOnTerminal(t, command)
	output := bufio.NewReader(master)
	_, err = master.WriteString("begin\r")
	require.NoError(t, err)
	readUntil(t, output, "OK")
	for range 2 {
		_, err = master.WriteString("get large\r")
		require.NoError(t, err)
		readUntil(t, output, "#")
		require.NoError(t, command.Process.Signal(os.Interrupt))
		time.Sleep(stallDuration)
		require.Equal(t, valueBytes-1, strings.Count(readUntil(t, output, "END"), "#"))
	}
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	readUntil(t, output, "ROLLED_BACK")
	require.NoError(t, command.Wait())
}

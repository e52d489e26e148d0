package e2e

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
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

// startFollower returns once "backup --follow" follows. stop returns the exit status after a signal.
func (f *fixture) startFollower(t *testing.T, directory string) (stop func(os.Signal) int) {
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "backup", "--follow", "--config", f.ConfigPath, "--output-dir", directory)
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	require.NoError(t, cmp.Or(err, command.Start()))
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	require.True(t, strings.HasPrefix(line, "following"), line)
	return func(signal os.Signal) int {
		require.NoError(t, command.Process.Signal(signal))
		_ = command.Wait() // The caller checks the exit status.
		return command.ProcessState.ExitCode()
	}
}

// commitAtOwnTime runs steps, and returns a time after this commit and before any later one.
func (f *fixture) commitAtOwnTime(t *testing.T, idempotencyKey string, steps ...client.Step) string {
	_, err := f.store.RunStepsOnce(t.Context(), idempotencyKey, client.TxnOptions{}, steps...)
	require.NoError(t, err)
	return time.Now().Format(time.RFC3339Nano)
}

func TestArchiveRestoresEachTimeThroughFailuresOfNodesAndTheFollower(t *testing.T) {
	t.Parallel()
	source, directory := startFixture(t, 6), filepath.Join(t.TempDir(), "archive")
	deposit := client.Increment("{acme}balance", 5)
	beforeArchive := source.commitAtOwnTime(t, "first", deposit, client.Put("{acme}old", []byte("kept")))
	stopTransfers := source.startTransfers(t)
	stop := source.startFollower(t, directory)
	source.requireCommand(t, 2, "another backup is writing", "backup", "--follow", "--output-dir", directory)
	first := source.commitAtOwnTime(t, "second", deposit, client.Put("{acme}large", bytes.Repeat([]byte("x"), client.MaxValueBytes)))
	require.NoError(t, source.KillNodes(1))
	stop(syscall.SIGKILL)
	second := source.commitAtOwnTime(t, "third", deposit, client.Delete("{acme}large"))
	stop = source.startFollower(t, directory)
	require.NoError(t, cmp.Or(source.KillNodes(2, 3), source.StartAllNodes(t.Context())))
	stopTransfers()
	last := source.commitAtOwnTime(t, "fourth", deposit, client.Delete("{acme}old"))
	require.Zero(t, stop(syscall.SIGTERM))

	exportRows := func(arguments ...string) string {
		result := clustertest.RunCommand(t, append([]string{"export", "--input-dir", directory}, arguments...)...)
		require.Zero(t, result.ExitStatus, result.Stderr)
		return result.Stdout
	}
	require.Contains(t, exportRows("--prefix", "{acme}", "--until", first), `{"key":"{acme}balance","value":"10"}`+"\n"+`{"key":"{acme}large","value":"xxx`)
	require.Contains(t, exportRows("--prefix", "{acme}", "--until", last), `{"key":"{acme}balance","value":"20"}`+"\n"+`{"row_count":1,`)
	require.Equal(t, source.requireCommand(t, 0, "exported", "export"), exportRows())

	target := startFixture(t, 11)
	for _, until := range []string{beforeArchive, time.Now().Format(time.RFC3339Nano)} {
		target.requireCommand(t, 2, "is outside the archive, which covers 20", "restore", "--input-dir", directory, "--until", until)
	}
	target.requireCommand(t, 2, "expected an RFC 3339 time", "restore", "--input-dir", directory, "--until", "yesterday")
	target.requireCommand(t, 2, "is an archive of cluster", "backup", "--follow", "--output-dir", directory)
	path := filepath.Join(directory, "changes-00000000.log")
	require.NoError(t, os.Rename(path, path+".moved"))
	target.requireCommand(t, 2, filepath.Base(path), "restore", "--input-dir", directory, "--until", second)
	require.NoError(t, os.Rename(path+".moved", path))

	target.requireCommand(t, 0, "and 3 request records", "restore", "--input-dir", directory, "--until", second)
	requireZeroSum(t, target.beginSnapshot(t, client.SnapshotOptions{}))
	require.Equal(t, exportRows("--until", second), target.requireCommand(t, 0, "exported", "export"))
	// The restore has the record of exactly those calls whose effects it has.
	target.commitAtOwnTime(t, "third", deposit, client.Delete("{acme}large"))
	require.Equal(t, []string{"15", "kept"}, target.readValues(t, "{acme}balance", "{acme}old"))
	target.commitAtOwnTime(t, "fourth", deposit, client.Delete("{acme}old"))
	require.Equal(t, []string{"20"}, target.readValues(t, "{acme}balance"))
}

func TestBackupWithoutChangesIsExportedButHasNoOtherTime(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, 3), t.TempDir()
	require.NoError(t, f.restoreRows(t, 1, makeSampleRows(), nil))
	f.requireCommand(t, 0, "backed up", "backup", "--output-dir", directory)
	for _, prefix := range []string{"", "{7}booking/1"} {
		require.Equal(t, f.requireCommand(t, 0, "exported", "export", "--prefix", prefix),
			clustertest.RunCommand(t, "export", "--input-dir", directory, "--prefix", prefix).Stdout, fmt.Sprint("prefix ", prefix))
	}
	f.requireCommand(t, 2, "--until needs an archive", "restore", "--input-dir", directory, "--until", time.Now().Format(time.RFC3339))
	f.requireCommand(t, 2, "taken without --follow", "backup", "--follow", "--output-dir", directory)
	f.requireCommand(t, 2, "none of the others can be", "export", "--until", time.Now().Format(time.RFC3339))
}

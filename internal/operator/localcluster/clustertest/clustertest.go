// Package clustertest runs the edgechase binary and local clusters in tests.
package clustertest

import (
	"bytes"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
)

// binaryDirectory is set by RunTests.
var binaryDirectory string

// RunTests runs a package's tests and then deletes the binary. Call it from TestMain.
func RunTests(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "edgechase-test-"); err != nil {
		log.Fatal(err)
	}
	m.Run()
	if err := os.RemoveAll(binaryDirectory); err != nil {
		log.Fatal(err)
	}
}

var buildBinaryOnce = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("EDGECHASE_TEST_BINARY"); path != "" {
		return path, nil
	}
	if binaryDirectory == "" {
		return "", errors.New("TestMain must call clustertest.RunTests")
	}
	path := filepath.Join(binaryDirectory, "edgechase")
	command := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w",
		"-o", path, "github.com/edgechase/edgechase/cmd/edgechase")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

// BuildBinary returns the path of the edgechase binary, which is built once per test process,
// unless the environment variable EDGECHASE_TEST_BINARY has the absolute path of one.
func BuildBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinaryOnce()
	require.NoError(t, err)
	return path
}

// StartCluster returns a ready cluster, by default in a temporary directory. It calls RegisterCleanup.
// Each node has two event loops, whatever the machine's core count, unless options.Configure changes that.
func StartCluster(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	if options.Executable == "" {
		options.Executable = BuildBinary(t)
	}
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	configure := options.Configure
	options.Configure = func(cluster *config.Cluster) {
		cluster.Limits.EventLoops = 2
		if configure != nil {
			configure(cluster)
		}
	}
	cluster, err := localcluster.Start(t.Context(), options)
	require.NoError(t, err)
	RegisterCleanup(t, cluster)
	return cluster
}

// RegisterCleanup stops cluster when the test ends, and fails the test if a node exited
// unexpectedly. A failed test prints the end of each node's log.
func RegisterCleanup(t testing.TB, cluster *localcluster.Cluster) {
	t.Cleanup(func() {
		assert.Empty(t, cluster.ListUnexpectedExits())
		if t.Failed() {
			printNodeLogs(t, cluster)
		}
		assert.NoError(t, cluster.Close())
	})
}

func printNodeLogs(t testing.TB, cluster *localcluster.Cluster) {
	const maxLogBytes = 4 << 10
	for _, id := range cluster.ListNodeIDs() {
		if content, err := os.ReadFile(cluster.GetLogPath(id)); err == nil {
			t.Logf("end of the log of node %d:\n%s", id, content[max(0, len(content)-maxLogBytes):])
		}
	}
}

// CommandResult is the output of a finished command.
type CommandResult struct {
	Stdout     string
	Stderr     string
	ExitStatus int
}

// RunCommand runs the edgechase binary with arguments until it exits.
func RunCommand(t testing.TB, arguments ...string) CommandResult {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), BuildBinary(t), arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); err != nil {
		require.ErrorAs(t, err, new(*exec.ExitError))
	}
	return CommandResult{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

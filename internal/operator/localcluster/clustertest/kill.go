package clustertest

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// KillByPIDFile sends SIGKILL to the process that nodeDirectory's node.pid names, bypassing the process's parent.
func KillByPIDFile(t testing.TB, nodeDirectory string) {
	t.Helper()
	pidText, err := os.ReadFile(filepath.Join(nodeDirectory, "node.pid"))
	require.NoError(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(pidText)))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
}

//go:build !race

package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/server/node"
)

func (f *fixture) requirePeakMemoryBelow(t *testing.T, limitMiB int) {
	t.Helper()
	for _, id := range f.ListNodeIDs() {
		pid, err := os.ReadFile(filepath.Join(f.GetNodeDirectory(id), node.PIDFileName))
		require.NoError(t, err)
		status, err := os.ReadFile(fmt.Sprintf("/proc/%s/status", bytes.TrimSpace(pid)))
		require.NoError(t, err)
		peakKiB, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
		require.NoError(t, err)
		require.Less(t, peakKiB>>10, limitMiB, "peak resident MiB of node %d", id)
	}
}

// The rows total 640 MiB on each node, and are too few per shard to start checkpoints of the usual size.
func TestNodeStaysWithinItsMemoryAndRefusesTooLittle(t *testing.T) {
	const writerCount, rowsPerWriter, blockBytes, blockCount = 16, 160, 2 << 10, 128
	t.Setenv("GOMEMLIMIT", "400MiB") // as a container of 512 MiB implies
	f := startFixture(t, 400)
	var writers errgroup.Group
	for writer := range writerCount {
		writers.Go(func() (err error) {
			block := make([]byte, blockBytes)
			_, _ = rand.Read(block)
			for index := 0; index < rowsPerWriter && err == nil; index++ {
				_, err = f.store.RunSteps(t.Context(), client.TxnOptions{}, client.Put(fmt.Sprint(writer, "/", index), bytes.Repeat(block, blockCount)))
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())
	f.requirePeakMemoryBelow(t, 512)

	require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
	require.NoError(t, f.StartAllNodes(t.Context()))
	require.Len(t, f.readValues(t, "0/0")[0], blockBytes*blockCount)
	f.requirePeakMemoryBelow(t, 512)

	t.Setenv("GOMEMLIMIT", "200MiB")
	result := clustertest.RunCommand(t, "node", "--config", f.ConfigPath, "--id", "1", "--data-dir", t.TempDir())
	require.Contains(t, result.Stderr, "allows 200 MiB of memory; a node requires at least 384 MiB")
}

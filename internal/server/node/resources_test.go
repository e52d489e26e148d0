package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
)

func TestCoresAreDividedAmongNodesOfOneHost(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	nodes, err := config.ParseHosts([]string{"127.0.0.1", "127.0.0.2:7500", "localhost:7600", "192.0.2.1"})
	require.NoError(t, err)
	cluster := config.New(nodes, 4)
	require.Equal(t, 10, computeCoreShare(cluster, 1, 32))
	require.Equal(t, 32, computeCoreShare(cluster, 4, 32))
	require.Equal(t, 1, computeLoopCount(cluster, 1, 1))
	require.Equal(t, maxDefaultLoopCount, computeLoopCount(cluster, 4, 256))
	setConfiguredMemoryLimit(t, 512<<20)
	require.Equal(t, 2, computeLoopCount(cluster, 4, 256))

	require.Equal(t, 2, computeProcessorCount(1))
	require.Equal(t, 12, computeProcessorCount(8))

	t.Setenv("GOMAXPROCS", "6")
	require.Equal(t, 6, computeCoreShare(cluster, 1, 6))
	cluster.Limits.EventLoops = 5
	require.Equal(t, 5, computeLoopCount(cluster, 1, 1))
}

package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/server/admin"
	"github.com/edgechase/edgechase/internal/server/node"
)

func TestFullVolumeOfAnIdleNodeIsReported(t *testing.T) {
	t.Parallel()
	const volumeBytes = 32 << 20
	cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 1, ShardCount: 1})
	require.NoError(t, cluster.StopNodes(1))
	volume := filepath.Join(cluster.GetNodeDirectory(1), node.EventsDirectoryName)
	err := syscall.Mount("tmpfs", volume, "tmpfs", 0, "size=32m")
	if errors.Is(err, syscall.EPERM) {
		t.Skip("mounting a tmpfs requires CAP_SYS_ADMIN")
	}
	require.NoError(t, err)
	defer func() { require.NoError(t, syscall.Unmount(volume, syscall.MNT_DETACH)) }()
	require.NoError(t, cluster.StartAllNodes(t.Context()))
	adminClient, err := admin.NewClient(cluster.Config)
	require.NoError(t, err)
	defer adminClient.Close()
	isReplicaUsable := func() bool {
		placement, err := adminClient.GetPlacement(t.Context(), 1)
		require.NoError(t, err)
		return placement.Replicas[0].IsUsable()
	}
	require.True(t, isReplicaUsable())

	fillerPath := filepath.Join(volume, "filler")
	require.ErrorIs(t, os.WriteFile(fillerPath, make([]byte, volumeBytes+1), 0o600), syscall.ENOSPC)
	require.False(t, isReplicaUsable())

	require.NoError(t, os.Remove(fillerPath))
	waitForStatus(t, cluster, 1, func(status admin.NodeStatus) bool { return !status.IsDiskFull() })
}

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/server/node"
	"github.com/edgechase/edgechase/internal/verify"
)

// The copy of node 2's event logs predates its last run, in which no client used it.
func TestVerifyNoticesAMissingLastRunThatCoordinatedNothing(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 3, ShardCount: 6})
	getEventsPath := func(id model.NodeID) string {
		return filepath.Join(cluster.GetNodeDirectory(id), node.EventsDirectoryName)
	}
	checkLogs := func(pathOfNode2 string) *verify.Report {
		report, err := verify.CheckFiles(t.Context(), verify.Options{DataDirectories: []string{getEventsPath(1), pathOfNode2, getEventsPath(3)}})
		require.NoError(t, err)
		return report
	}
	require.NoError(t, cluster.StopNodes(2))
	oldCopy := t.TempDir()
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(getEventsPath(2))))
	require.NoError(t, cluster.StartNodes(2))
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
	require.NoError(t, cluster.StopNodes(1, 2, 3))

	complete := checkLogs(getEventsPath(2))
	require.True(t, complete.OK, "%+v", complete.Unverified)
	incomplete := checkLogs(oldCopy)
	require.False(t, incomplete.OK)
	require.Contains(t, incomplete.Unverified[0].Message, "node 2: the event log of its last run")
}

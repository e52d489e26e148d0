package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/server/admin"
)

func TestNodeKeepsNewestNodeList(t *testing.T) {
	f := startFixture(t, 3)
	initial := f.loadConfig(f.operatorConfigPath)
	f.addMachine()
	current := f.loadConfig(f.operatorConfigPath)
	adminClient, err := admin.NewClient(current)
	require.NoError(t, err)
	defer adminClient.Close()
	requireFileIgnored := func() {
		var placement admin.NodePlacement
		require.Eventually(t, func() bool {
			placement, _ = adminClient.GetPlacement(t.Context(), 1)
			return placement.IsConfigOutdated
		}, testTimeout, 20*time.Millisecond)
		require.Equal(t, current.GetNodeList().ComputeDigest(), placement.NodeListDigest)
	}

	require.NoError(t, initial.Save(f.getConfigPath(1)))
	requireFileIgnored()
	require.NoError(t, f.KillNodes(1))
	require.NoError(t, f.StartNodes(1))
	requireFileIgnored()

	f.operate("wait")
	require.Equal(t, current, f.loadConfig(f.getConfigPath(1)))
}

func TestNodeListWithoutAMemberIsNotSent(t *testing.T) {
	f := startFixture(t, 4)
	original := f.loadConfig(f.operatorConfigPath)
	require.NoError(t, original.ReviseNodes(original.Nodes[:3]).Save(f.operatorConfigPath))
	result := f.runOperation("wait", "--timeout", "3s")
	require.Equal(t, 1, result.ExitStatus)
	require.Contains(t, result.Stderr, "it omits node 4")
	for _, id := range f.ListNodeIDs() {
		require.Equal(t, original.Nodes, f.loadConfig(f.getConfigPath(id)).Nodes)
	}
}

package explain_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/operator/explain/explaintest"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestCommandsRefuseAnotherClusterOrNode(t *testing.T) {
	t.Parallel()
	f := explaintest.StartFixture(t, false)
	holder := f.MakeQueue(t, "holder", "row", 0)
	for _, editConfig := range []func(*config.Cluster){
		func(cluster *config.Cluster) { cluster.ClusterID = "other" },
		func(cluster *config.Cluster) {
			nodes := cluster.Nodes
			nodes[0].AdminAddress, nodes[1].AdminAddress, nodes[2].AdminAddress = nodes[1].AdminAddress, nodes[2].AdminAddress, nodes[0].AdminAddress
		},
	} {
		edited, path := *f.Config, filepath.Join(t.TempDir(), "cluster.yaml")
		edited.Nodes = slices.Clone(edited.Nodes)
		editConfig(&edited)
		require.NoError(t, edited.Save(path))
		for _, arguments := range [][]string{{"status"}, {"txn", "cancel", holder.ID()}, {"cluster", "check-stop", "--node", "1"}} {
			result := clustertest.RunCommand(t, append(arguments, "--config", path)...)
			require.Equal(t, 1, result.ExitStatus, arguments)
			require.Contains(t, result.Stdout+result.Stderr, "expected node", arguments)
		}
	}
	require.NoError(t, holder.Commit(t.Context()))
}

func TestCommandsRefuseAnotherShardCountByName(t *testing.T) {
	t.Parallel()
	f := explaintest.StartFixture(t, false)
	edited, path := *f.Config, filepath.Join(t.TempDir(), "cluster.yaml")
	edited.ShardCount++
	require.NoError(t, edited.Save(path))
	for _, arguments := range [][]string{{"status"}, {"deadlocks", "list"}, {"locks", "top"}, {"cluster", "wait"}, {"cluster", "rebalance"}} {
		result := clustertest.RunCommand(t, append(arguments, "--config", path)...)
		require.Equal(t, 2, result.ExitStatus, arguments)
		require.Empty(t, result.Stdout, arguments)
		require.Contains(t, result.Stderr, fmt.Sprintf("has shards: %d, but the cluster has %d", edited.ShardCount, f.Config.ShardCount), arguments)
	}
}

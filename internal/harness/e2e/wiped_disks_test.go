package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestWipedShardsStopInsteadOfStartingEmpty(t *testing.T) {
	// Each case leaves one kind of evidence that the shards exist.
	for remainingEvidence, deletedPatterns := range map[string][]string{
		"one replica":                  {"node[12]", "created_shards"},
		"copy beside the cluster.yaml": {"node?"},
		"list in the data directory":   {"node?/raft", "node?/rows", "node?/events", "created_shards"},
		"event log":                    {"node?/raft", "node?/rows", "node?/created_shards.json", "created_shards"},
	} {
		t.Run(remainingEvidence, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, 4)
			require.NoError(t, beginWriter(t, f.store, "lost", "{0}row").Commit(t.Context()))
			require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
			for _, pattern := range deletedPatterns {
				paths, err := filepath.Glob(filepath.Join(f.Directory, pattern))
				require.NoError(t, err)
				require.NotEmpty(t, paths, pattern)
				for _, path := range paths {
					require.NoError(t, os.RemoveAll(path))
				}
			}
			require.ErrorIs(t, f.StartAllNodes(t.Context()), replication.ErrDataLost)
			status := clustertest.RunCommand(t, "status", "--config", f.ConfigPath).Stdout
			require.Contains(t, status, "unhealthy: 0 of 4 shards serve")
			require.Contains(t, status, replication.ErrDataLost.Error())
			log, err := os.ReadFile(f.GetLogPath(1))
			require.NoError(t, err)
			require.Contains(t, string(log), replication.ErrDataLost.Error())
		})
	}
}

package bench

import (
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/workload"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestHistoryNamesTheNodeOfAResume(t *testing.T) {
	t.Parallel()
	const killedNode = model.NodeID(1)
	cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 3, ShardCount: 6})
	options := Options{
		Cluster: cluster.Config, HistoryPath: filepath.Join(t.TempDir(), "history"), DisableShardAffinity: true,
		Progress: cancelingWriter{sync.OnceFunc(func() { assert.NoError(t, cluster.KillNodes(killedNode)) })},
		Workload: workload.Options{Name: "slow-holders", Rate: 100, Duration: time.Second, Parameters: map[string]string{"hold": "3s", "depth": "2"}},
	}
	_, err := Run(t.Context(), options)
	require.NoError(t, err)
	resumedCount := 0
	for _, attempt := range readHistory(t, options.HistoryPath) {
		if origin, _ := model.SplitCoordinatorID(attempt.Txn.Coordinator); origin == killedNode && attempt.ResumeNode != 0 {
			require.Contains(t, []model.NodeID{2, 3}, attempt.ResumeNode)
			resumedCount++
		}
	}
	require.Positive(t, resumedCount)
}

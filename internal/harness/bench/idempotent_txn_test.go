package bench

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/harness/workload"
)

func checkIdempotentCalls(t *testing.T, cluster *config.Cluster) {
	options := Options{
		Cluster: cluster, Pipeline: true, Idempotent: true, DuplicateShare: 1, HistoryPath: filepath.Join(t.TempDir(), "history"),
		Workload: workload.Options{Name: "ledger", Rate: 200, Duration: 200 * time.Millisecond, Seed: 3, Parameters: map[string]string{"batch_rate": "0"}},
	}
	summary, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, summary.Err())
	require.Equal(t, summary.Transactions, summary.Committed)
	requestCount := 0
	for _, attempt := range readHistory(t, options.HistoryPath) {
		if hashes := attempt.Request.ResultHashes; attempt.Request.Key != "" {
			requestCount++
			require.Equal(t, []uint64{hashes[0], hashes[0]}, hashes)
		}
	}
	require.Positive(t, requestCount)
}

package explain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/operator/explain/explaintest"
)

func TestShardsTopRanksTheUsedShardFirst(t *testing.T) {
	t.Parallel()
	f := explaintest.StartFixture(t, false)
	store, err := client.ConnectConfig(t.Context(), f.ConfigPath)
	require.NoError(t, err)
	defer store.Close()
	for deadline := time.Now().Add(time.Minute); ; {
		for range 50 {
			_, err := store.RunSteps(t.Context(), client.TxnOptions{}, client.Add("{4}counter", 1))
			require.NoError(t, err)
		}
		ranking := explaintest.RunJSON[explain.LoadRanking](t, f, "shards", "top", "--limit", "2")
		if len(ranking.Shards) == 2 && ranking.Shards[0].Shard == 4 && ranking.Shards[0].RequestShare > 0.5 {
			require.Positive(t, ranking.Shards[0].Load)
			require.Len(t, ranking.Nodes, 2)
			break
		}
		require.True(t, time.Now().Before(deadline), "ranking: %+v", ranking)
	}
	require.Contains(t, f.RunCommand(t, 0, "shards", "top").Stdout, "REQUESTS/S")
	require.Contains(t, f.RunCommand(t, 2, "shards", "top", "--limit", "0").Stderr, "--limit is 0")
}

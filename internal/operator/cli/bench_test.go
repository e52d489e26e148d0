package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/bench"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestBenchRunsAGeneratedTrace(t *testing.T) {
	cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 1, ShardCount: 4})
	runBench := func(arguments ...string) clustertest.CommandResult {
		return clustertest.RunCommand(t, append([]string{"bench", "--config", cluster.ConfigPath}, arguments...)...)
	}
	tracePath, historyPath := filepath.Join(t.TempDir(), "a trace"), filepath.Join(t.TempDir(), "history")
	text := clustertest.RunCommand(t, "trace", "--workload", "uniform", "--duration", "100ms", "--shards", "4").Stdout
	require.NoError(t, os.WriteFile(tracePath, []byte(text), 0o600))

	var commitCount uint64
	for _, part := range []string{"1/2", "2/2"} {
		result := runBench("--trace", tracePath, "--part", part, "--history", historyPath, "--json")
		require.Zero(t, result.ExitStatus, result.Stderr)
		var summary bench.Summary
		require.NoError(t, json.Unmarshal([]byte(result.Stdout), &summary))
		require.Equal(t, summary.Committed, summary.Server.Commits)
		commitCount += summary.Committed
	}
	require.EqualValues(t, strings.Count(text, "\n"), commitCount)
	require.Contains(t, clustertest.RunCommand(t, "history", historyPath).Stdout, `"final_read":true`)

	for expected, arguments := range map[string][]string{
		"trace line 1: expected one JSON object": {"--trace", cluster.ConfigPath},
		"must be different files":                {"--trace", tracePath, "--results", tracePath},
		"in the past":                            {"--start-at", "5"},
		"parameter rows is 7":                    {"--param", "rows=7"},
		"is not I/N":                             {"--part", "0/2"},
	} {
		result := runBench(arguments...)
		require.Equal(t, 2, result.ExitStatus, expected)
		require.Contains(t, result.Stderr, expected)
	}
}

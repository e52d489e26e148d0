package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/workload"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/verify/history"
)

var postgresURL = flag.String("postgres", "", "URL of a disposable PostgreSQL server")

func TestMain(m *testing.M) { clustertest.RunTests(m) }

// runOutcomesTrace runs testdata/outcomes.jsonl, checks what every target must give, and
// returns the outcomes of each transaction's attempts.
func runOutcomesTrace(t *testing.T, options Options) map[string][]string {
	t.Helper()
	text, err := os.ReadFile("testdata/outcomes.jsonl")
	require.NoError(t, err)
	options.Trace, options.ResultsPath = bytes.NewReader(text), filepath.Join(t.TempDir(), "results.jsonl")
	summary, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, summary.Err())
	require.Equal(t, map[string]uint64{"COMMITTED": 3, "ROLLED_BACK": 1, "LOCK_TIMEOUT": 1, "CANCELED": 1}, summary.FinalOutcomes)
	require.EqualValues(t, 3, summary.NetDelta)
	require.EqualValues(t, 3, summary.FinalRead.Rows)
	require.Zero(t, summary.FinalRead.MismatchedRows)
	require.GreaterOrEqual(t, summary.ElapsedSeconds, 0.05)
	outcomes := readOutcomes(t, options.ResultsPath)
	require.Equal(t, []string{"CANCELED"}, outcomes["cancel"])
	return outcomes
}

func readOutcomes(t *testing.T, resultsPath string) map[string][]string {
	t.Helper()
	results, err := os.ReadFile(resultsPath)
	require.NoError(t, err)
	outcomes := map[string][]string{}
	for line := range bytes.Lines(results) {
		var result struct {
			ID       string
			Attempts []struct{ Outcome string }
		}
		require.NoError(t, json.Unmarshal(line, &result))
		for _, attempt := range result.Attempts {
			outcomes[result.ID] = append(outcomes[result.ID], attempt.Outcome)
		}
	}
	return outcomes
}

func readHistory(t *testing.T, path string) []*history.Attempt {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	reader, err := history.NewReader(bytes.NewReader(data))
	require.NoError(t, err)
	var attempts []*history.Attempt
	for {
		attempt, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return attempts
		}
		require.NoError(t, err)
		attempts = append(attempts, attempt)
	}
}

func TestClusterTarget(t *testing.T) {
	cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 3, ShardCount: 8}).Config
	t.Run("trace on a reused cluster", func(t *testing.T) {
		checkTraceRun(t, cluster, 1)
		checkTraceRun(t, cluster, 2)
	})
	t.Run("pipelined inserts", func(t *testing.T) {
		load := workload.Options{Name: "ledger", Rate: 200, Duration: 200 * time.Millisecond, Seed: 2, Parameters: map[string]string{"batch_rate": "0"}}
		summary, err := Run(t.Context(), Options{Cluster: cluster, Workload: load, Pipeline: true})
		require.NoError(t, err)
		require.NoError(t, summary.Err())
		require.Equal(t, summary.Transactions, summary.Committed)
		summary, err = Run(t.Context(), Options{Cluster: cluster, Workload: load, Pipeline: true})
		require.NoError(t, err)
		require.Zero(t, summary.Committed, "a second run inserted the same rows")
	})
	t.Run("idempotent calls", func(t *testing.T) { checkIdempotentCalls(t, cluster) })
	t.Run("expect_exists", func(t *testing.T) { checkExpectExists(t, cluster) })
	t.Run("interrupt", func(t *testing.T) { checkInterrupt(t, cluster) })
	parameters := map[string]map[string]string{
		"load": {"rows": "3000", "table": "loaded"}, "slow-holders": {"hold": "10ms", "depth": "20"}, "rings": {"max_size": "20"},
		"gollard": {"depth": "20"}, "chains": {"depth": "20", "order": "random"}, "hot-rows": {"depth": "20"}, "convoy": {"depth": "20"},
		"dense": {"members": "12", "rows": "20", "max_attempts": "100"}, "hub": {"readers": "20", "max_attempts": "100"},
		"wide-victims": {"held_rows": "8", "max_attempts": "100"},
		"read-mostly":  {"max_attempts": "100"}, "deadlines": {"deadline": "1m"}, "ledger": {"hold": "10ms"},
	}
	for _, name := range workload.GetNames() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			load := workload.Options{Name: name, Rate: 200, Duration: 200 * time.Millisecond, Parameters: parameters[name]}
			summary, err := Run(t.Context(), Options{Cluster: cluster, Workload: load})
			require.NoError(t, err)
			require.NoError(t, summary.Err())
			require.Positive(t, summary.FinalRead.Rows)
			require.Equal(t, summary.Transactions, summary.Committed+summary.FinalOutcomes["CANCELED"]+summary.FinalOutcomes["LOCK_TIMEOUT"])
		})
	}
}

func checkTraceRun(t *testing.T, cluster *config.Cluster, runCount int) {
	t.Helper()
	historyPath := filepath.Join(t.TempDir(), "history")
	outcomes := runOutcomesTrace(t, Options{Cluster: cluster, HistoryPath: historyPath})
	require.Equal(t, []string{"DEADLOCK", "COMMITTED"}, outcomes["booking"])
	require.Equal(t, []string{"COMMITTED"}, outcomes["settlement"])
	finalValues := map[string]string{}
	for _, attempt := range readHistory(t, historyPath) {
		if attempt.Outcome == model.OutcomeDeadlock {
			require.Len(t, attempt.Cycle, 2)
			require.Equal(t, attempt.Txn, attempt.Cycle[0])
		}
		for _, call := range attempt.Locks {
			if attempt.IsFinalRead {
				finalValues[call.Key] = string(call.Value.Data)
			}
		}
	}
	expected := map[string]string{"{17}a": fmt.Sprint(2 * runCount), "{203}b": fmt.Sprint(-2 * runCount), "c": fmt.Sprint(3 * runCount)}
	require.Equal(t, expected, finalValues)
}

// cancelingWriter ends a context at the first progress line.
type cancelingWriter struct{ cancel context.CancelFunc }

func (w cancelingWriter) Write(data []byte) (int, error) {
	w.cancel()
	return len(data), nil
}

func checkInterrupt(t *testing.T, cluster *config.Cluster) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options := Options{
		Cluster: cluster, HistoryPath: filepath.Join(t.TempDir(), "history"), Progress: cancelingWriter{cancel},
		Workload: workload.Options{Name: "slow-holders", Rate: 10, Duration: time.Hour, Seed: 9, Parameters: map[string]string{"hold": "1h"}},
	}
	summary, err := Run(ctx, options)
	require.NoError(t, err)
	require.ErrorContains(t, summary.Err(), "interrupted")
	require.Positive(t, summary.Attempts)
	require.Len(t, readHistory(t, options.HistoryPath), int(summary.Attempts))
}

// TestPostgresTarget needs a disposable server: pg_virtualenv go test -run Postgres -postgres postgres://.
func TestPostgresTarget(t *testing.T) {
	if *postgresURL == "" {
		t.Skip("the -postgres flag is not set")
	}
	outcomes := runOutcomesTrace(t, Options{Postgres: PostgresOptions{URL: *postgresURL}})
	require.Contains(t, append(outcomes["booking"], outcomes["settlement"]...), "DEADLOCK")

	summary, err := Run(t.Context(), Options{
		Postgres: PostgresOptions{URL: *postgresURL, Connections: 4},
		Workload: workload.Options{Name: "hot-rows", Rate: 1, Duration: time.Second, Parameters: map[string]string{"depth": "20"}},
	})
	require.NoError(t, err)
	require.NoError(t, summary.Err())
	require.EqualValues(t, 21, summary.Committed)
	require.Contains(t, strings.Join(summary.Warnings, "\n"), "concurrency was capped")
}

package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/workload"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestGreedyPlan(t *testing.T) {
	makeWaiter := func(age uint64, requestedRow int, heldRows ...int) waiter {
		return waiter{age: age, requestedRow: requestedRow, heldRows: heldRows}
	}
	preferredHub := waiter{priority: 1, age: 9, requestedRow: 0, heldRows: []int{1}}
	for name, testCase := range map[string]struct {
		waiters  []waiter
		expected uint64
	}{
		"chain":         {[]waiter{makeWaiter(1, 1, 0), makeWaiter(2, 2, 1)}, 0},
		"ring":          {[]waiter{makeWaiter(1, 1, 0), makeWaiter(2, 2, 1), makeWaiter(3, 0, 2)}, 1},
		"upgraders":     {[]waiter{makeWaiter(1, 0, 0), makeWaiter(2, 0, 0), makeWaiter(3, 0, 0)}, 2},
		"younger hub":   {[]waiter{makeWaiter(3, 1, 0), makeWaiter(2, 0, 1), makeWaiter(1, 1, 0)}, 1},
		"preferred hub": {[]waiter{makeWaiter(3, 1, 0), preferredHub, makeWaiter(1, 1, 0)}, 2},
	} {
		require.Equal(t, testCase.expected, countGreedyVictims(testCase.waiters, 3), name)
	}
}

func TestRecoveryStartsAfterTheLastSecondWithLowGoodput(t *testing.T) {
	var timeline []Sample
	for index, commitCount := range []uint64{100, 0, 300, 10, 95, 100, 0} {
		timeline = append(timeline, Sample{Second: index + 1, Arrivals: 100, Commits: commitCount})
	}
	require.Equal(t, new(2.0), measureRecovery(timeline, 2*time.Second, 6*time.Second).Seconds)
	require.Nil(t, measureRecovery(timeline, 2*time.Second, 7*time.Second).Seconds)
}

func TestContentionMeasures(t *testing.T) {
	cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 1, ShardCount: 8}).Config
	runLoad := func(t *testing.T, options Options) Summary {
		options.Cluster, options.Workload.Rate, options.Workload.Duration = cluster, 1, 300*time.Millisecond
		summary, err := Run(t.Context(), options)
		require.NoError(t, err)
		require.NoError(t, summary.Err())
		return summary
	}
	t.Run("graph", func(t *testing.T) {
		load := workload.Options{Name: "wide-victims", Parameters: map[string]string{"cycles": "3", "held_rows": "16"}}
		summary := runLoad(t, Options{Workload: load})
		messageCount := float64(summary.Server.DetectorMessages)
		require.Equal(t, &GraphSummary{
			Waiters: 6, Edges: 96, Victims: 3, GreedyVictims: 3, VictimShards: 24,
			DetectorMessagesPerEdge: messageCount / 96, DetectorMessagesPerVictimShard: messageCount / 24,
		}, summary.Graph)
	})
	t.Run("closed loop reuses its clients", func(t *testing.T) {
		summary := runLoad(t, Options{Workload: workload.Options{Name: "uniform", ClientCount: 2}})
		require.Greater(t, summary.Committed, uint64(2))
	})
	t.Run("an upgrader is a victim at most once", func(t *testing.T) {
		summary := runLoad(t, Options{Workload: workload.Options{Name: "counter", ClientCount: 30}})
		require.Equal(t, 2, summary.MaxAttempts)
	})
	t.Run("drain timeout ends blocked clients", func(t *testing.T) {
		load := workload.Options{Name: "deadlines", ClientCount: 7, Parameters: map[string]string{"hold": "1h", "deadline": "0s"}}
		summary := runLoad(t, Options{Workload: load, DrainTimeout: time.Millisecond})
		require.Equal(t, []uint64{7, 7, 0}, []uint64{summary.Transactions, summary.Abandoned, summary.Committed})
	})
	t.Run("deadlines and attempt limits", func(t *testing.T) {
		const lock, barrier = `{"op":"lock","key":"k","mode":"exclusive"`, `{"op":"barrier","name":"b","parties":3}`
		const endBarrier, commit = `{"op":"barrier","name":"end","parties":3}`, `{"op":"commit"}]}` + "\n"
		summary := runLoad(t, Options{Trace: strings.NewReader(
			`{"id":"holder","steps":[` + lock + `},` + barrier + `,` + endBarrier + `,{"op":"sleep","duration_us":300000},` + commit +
				`{"id":"expired","deadline_us":300000,"steps":[` + barrier + `,` + lock + `},` + endBarrier + `,` + commit +
				`{"id":"limited","max_attempts":2,"steps":[` + barrier + `,` + lock + `,"timeout_us":1},` + endBarrier + `,` + commit)})
		require.Equal(t, []uint64{1, 1, 1}, []uint64{summary.Committed, summary.Abandoned, summary.OutOfAttempts})
	})
}

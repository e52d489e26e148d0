package explain_test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/engine/waitstats"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/operator/explain/explaintest"
)

func TestCausesOfPastWaitsAndDeadlocks(t *testing.T) {
	f := explaintest.StartFixture(t, false)
	for index := range 3 {
		_ = f.MakeDeadlock(t, []string{fmt.Sprint("Pay ", index), "pay"}, []string{fmt.Sprintf("{c%d}booking/7", index), "slots/42"})
	}
	newest := f.MakeDeadlock(t, []string{"a", "b"}, []string{"{c}booking/8", explaintest.MarkupLabel})

	deadlocks := explaintest.RunJSON[explain.DeadlockCauses](t, f, "deadlocks", "top", "--since", "1m", "--limit", "2")
	require.Equal(t, explain.DeadlockCauses{DeadlockCount: 4, OmittedCauseCount: 1, Causes: []explain.DeadlockCause{
		{Cause: explain.Cause{WaiterClass: "member0", HolderClass: "member1", Keys: "{*}booking/*"}, DeadlockCount: 4, VictimCount: 4, NewestID: newest.CertificateID},
		{Cause: explain.Cause{WaiterClass: "member1", HolderClass: "member0", Keys: "slots/*"}, DeadlockCount: 3, NewestID: deadlocks.Causes[1].NewestID},
	}}, deadlocks)
	require.Contains(t, f.RunCommand(t, 0, "deadlocks", "top").Stdout, newest.CertificateID)
	require.Equal(t, "Deadlocks: 0.\n", f.RunCommand(t, 0, "deadlocks", "top", "--until", "1h").Stdout)
	require.Contains(t, f.RunCommand(t, 0, "deadlocks", "show", "--class", "member0").Stdout, "member1")
	require.Empty(t, explaintest.RunJSON[[]explain.Deadlock](t, f, "deadlocks", "list", "--class", "member1", "--victim"))

	holder := f.MakeQueue(t, "Pay 3", "account/1", 1)
	f.WaitForOutput(t, "Waiting transactions: 1.", "locks", "top")
	for label, expectedCounts := range map[string][2]int{"pay ": {3, 1}, `"pay "`: {0, 0}, `"Pay 1"`: {1, 0}, `"Pay 3"`: {0, 1}, "AY": {3, 1}} {
		require.Equal(t, expectedCounts[0], explaintest.RunJSON[explain.DeadlockCauses](t, f, "deadlocks", "top", "--label", label).DeadlockCount, label)
		require.Len(t, explaintest.RunJSON[[]explain.Deadlock](t, f, "deadlocks", "list", "--label", label), expectedCounts[0], label)
		for _, order := range []string{"oldest", "blocking"} {
			require.Len(t, explaintest.RunJSON[explain.TxnList](t, f, "txn", "list", "--sort", order, "--label", label).Txns, expectedCounts[1], label)
		}
	}
	time.Sleep(time.Second)
	require.NoError(t, holder.Commit(t.Context()))
	f.WaitForOutput(t, "account/1", "locks", "top", "--since", "1m")
	waits := explaintest.RunJSON[explain.PastWaits](t, f, "locks", "top", "--since", "1m", "--limit", "1")
	require.Equal(t, explain.Cause{WaiterClass: "waiter", HolderClass: "holder", Keys: "account/*"}, waits.Causes[0].Cause)
	require.Equal(t, "account/1", waits.Causes[0].ExampleKey)
	require.Greater(t, waits.Causes[0].LongestSeconds, 1.0)
	require.True(t, waits.Causes[1].IsOther)
	require.Equal(t, waits.WaitCount-1, waits.Causes[1].WaitCount)
	require.EqualValues(t, sumMetric(t, f, "lock_waits_total"), waits.WaitCount)
	require.Len(t, waits.LaterStarts, len(f.Config.Nodes))
	require.Zero(t, explaintest.RunJSON[explain.PastWaits](t, f, "locks", "top", "--until", "10m").WaitCount)
	checkWaitHistogramsAreBounded(t, f)
}

func checkWaitHistogramsAreBounded(t *testing.T, f *explaintest.Fixture) {
	store, err := client.ConnectConfig(t.Context(), f.ConfigPath)
	require.NoError(t, err)
	defer store.Close()
	const classCount = 200
	for shard := range f.Config.ShardCount {
		f.MakeQueue(t, "", fmt.Sprintf("{%d}held", shard), 0)
	}
	for index := range classCount {
		_, err := store.Begin(client.TxnOptions{Class: fmt.Sprint("class\"", index)}).
			Get(t.Context(), fmt.Sprintf("{%d}held", index%f.Config.ShardCount), client.WithLockTimeout(time.Millisecond))
		require.ErrorIs(t, err, client.ErrLockTimeout)
	}
	require.Equal(t, sumMetric(t, f, "lock_waits_total"), sumMetric(t, f, "lock_wait_seconds_count.*"))
	require.Equal(t, 1, sumMetric(t, f, `lock_wait_seconds_count\{class="waiter"\}`))
}

// sumMetric also requires that no node has more series that match pattern than a histogram may have classes.
func sumMetric(t *testing.T, f *explaintest.Fixture, pattern string) (sum int) {
	for _, node := range f.Config.Nodes {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+node.AdminAddress+"/metrics", nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		series := regexp.MustCompile(`(?m)^edgechase_`+pattern+` (\d+)$`).FindAllStringSubmatch(string(metrics), -1)
		require.LessOrEqual(t, len(series), waitstats.MaxHistogramCount+1)
		for _, match := range series {
			value, _ := strconv.Atoi(match[1])
			sum += value
		}
	}
	return sum
}

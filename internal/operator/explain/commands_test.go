package explain_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/operator/explain/explaintest"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

func listDeadlockIDs(t *testing.T, f *explaintest.Fixture, flags ...string) (ids []string) {
	t.Helper()
	for _, deadlock := range explaintest.RunJSON[[]explain.Deadlock](t, f, append([]string{"deadlocks", "list"}, flags...)...) {
		ids = append(ids, deadlock.ID)
	}
	return ids
}

func TestDeadlockCommands(t *testing.T) {
	t.Parallel()
	f := explaintest.StartFixture(t, true)
	first := f.MakeDeadlock(t, []string{explaintest.MarkupLabel, "settlement-7"}, []string{explaintest.MarkupKey, "{2}account"})
	expectedIDs := []string{first.CertificateID}
	// Shard 3 gets several pages of certificates, which interleave with those of shards 4 and 5.
	for index := range 48 {
		keys := []string{fmt.Sprintf("{%d}a", max(index%6, 3)), "{0}b", "{1}c"}
		deadlock := f.MakeDeadlock(t, []string{"booking", "refund", "settlement"}, keys)
		expectedIDs = append([]string{deadlock.CertificateID}, expectedIDs...)
	}

	t.Run("list", func(t *testing.T) {
		require.Equal(t, expectedIDs, listDeadlockIDs(t, f))
		require.Equal(t, expectedIDs[:3], listDeadlockIDs(t, f, "--limit", "3"))
		result := f.RunCommand(t, 0, "deadlocks", "list")
		require.Equal(t, 20, strings.Count(result.Stdout, "3 members"))
		require.Contains(t, result.Stderr, "truncated to the newest 20")
		require.Empty(t, f.RunCommand(t, 0, "deadlocks", "list", "--limit", "49").Stderr)
	})
	t.Run("filters", func(t *testing.T) { checkFilters(t, f, first, expectedIDs) })
	t.Run("show", func(t *testing.T) { checkShow(t, f, first) })

	t.Run("after a crash of all nodes and the loss of one", func(t *testing.T) {
		require.NoError(t, f.KillNodes(1, 2, 3))
		require.NoError(t, f.StartNodes(1, 2, 3))
		require.NoError(t, f.WaitUntilReady(t.Context()))
		f.WaitForOutput(t, "\nhealthy: 6 of 6 shards serve", "status")
		require.NoError(t, f.KillNodes(2))
		f.WaitForOutput(t, "unhealthy: 6 of 6 shards serve", "status")
		require.Equal(t, expectedIDs, listDeadlockIDs(t, f))
	})

	t.Run("without a quorum", func(t *testing.T) {
		require.NoError(t, f.KillNodes(3))
		f.WaitForOutput(t, "unavailable shards: 0-5", "status")
		require.Equal(t, 2, strings.Count(f.RunCommand(t, 1, "status").Stdout, "unreachable"))
		require.Contains(t, f.RunCommand(t, 1, "locks", "top").Stderr, "could not read the locks of shards: 0-5")
		result := f.RunCommand(t, 1, "deadlocks", "list", "--json")
		require.Contains(t, result.Stdout, first.CertificateID)
		require.Contains(t, result.Stderr, "may be missing for shards read from a follower: 0-5")

		require.NoError(t, f.KillNodes(1))
		result = f.RunCommand(t, 1, "deadlocks", "list", "--json")
		require.JSONEq(t, "[]", result.Stdout)
		require.Contains(t, result.Stderr, "could not read the certificates of shards: 0-5")
	})
}

func checkFilters(t *testing.T, f *explaintest.Fixture, first *client.DeadlockError, allIDs []string) {
	survivor := first.Cycle[1]
	deadlocks := explaintest.RunJSON[[]explain.Deadlock](t, f, "deadlocks", "list")
	secondTime := time.Unix(0, int64(deadlocks[len(deadlocks)-2].AbortRecord)).Format(time.RFC3339Nano)
	for _, flags := range [][]string{
		{"--label", survivor.Label}, {"--txn", survivor.TxnID}, {"--key", survivor.Key}, {"--until", secondTime},
		{"--key", strconv.Quote(explaintest.MarkupKey)}, {"--label", explaintest.MarkupLabel, "--victim"},
	} {
		require.Equal(t, []string{first.CertificateID}, listDeadlockIDs(t, f, flags...), flags)
	}
	for _, flags := range [][]string{{"--txn", survivor.TxnID, "--victim"}, {"--label", "booking", "--key", survivor.Key}, {"--until", "1h"}} {
		require.Empty(t, listDeadlockIDs(t, f, flags...), flags)
	}
	require.Equal(t, allIDs[:len(allIDs)-1], listDeadlockIDs(t, f, "--since", secondTime))
	require.Equal(t, allIDs, listDeadlockIDs(t, f, "--since", "0001-01-01T00:00:00Z", "--until", "9999-01-01T00:00:00Z"))
}

func checkShow(t *testing.T, f *explaintest.Fixture, first *client.DeadlockError) {
	victim, survivor := first.Cycle[0], first.Cycle[1]
	text := f.RunCommand(t, 0, "deadlocks", "show", first.CertificateID).Stdout
	require.Contains(t, text, "it has the lowest priority: 0, and the next lowest is 1")
	require.Contains(t, text, strconv.Quote(explaintest.MarkupKey))
	require.Equal(t, text, f.RunCommand(t, 0, "deadlocks", "show", victim.TxnID).Stdout)
	require.Equal(t, text, f.RunCommand(t, 0, "deadlocks", "show", "--label", victim.Label).Stdout)
	require.Contains(t, f.RunCommand(t, 0, "deadlocks", "show", victim.TxnID, "--dot").Stdout, fmt.Sprintf("%q -> %q", victim.TxnID, survivor.TxnID))
	for _, argument := range []string{survivor.TxnID, "--label=" + survivor.Label, "1-0000000000000001", "6-0000000000000001"} {
		require.Contains(t, f.RunCommand(t, 1, "deadlocks", "show", argument).Stderr, "found no deadlock")
	}

	deadlock := explaintest.RunJSON[explain.Deadlock](t, f, "deadlocks", "show", first.CertificateID)
	member := deadlock.Members[0]
	require.Equal(t, []any{victim.Label, victim.Key, victim.Shard}, []any{member.Label, string(member.KeyBytes), uint32(member.Shard)})
	records := clustertest.RunCommand(t, "events", "dump", f.GetNodeDirectory(member.Node)).Stdout
	require.Regexp(t, fmt.Sprintf("(?m)^%d .* wait txn=%s", member.WaitRecord, victim.TxnID), records)
	require.Regexp(t, fmt.Sprintf("(?m)^%d .* grant txn=%s", member.GrantRecord, survivor.TxnID), records)
	require.Regexp(t, fmt.Sprintf("(?m)^%d .* abort txn=%s", deadlock.AbortRecord, victim.TxnID), records)
}

func TestWaitCommands(t *testing.T) {
	t.Parallel()
	const depth, queueLength = 320, 600
	f := explaintest.StartFixture(t, true)
	require.Contains(t, f.RunCommand(t, 0, "locks", "top").Stdout, "Waiting transactions: 0.")
	holder := f.MakeQueue(t, explaintest.MarkupLabel, explaintest.MarkupKey, queueLength)
	members, results := f.MakeChain(t, depth)
	rootID, tailID := members[0].ID(), members[depth].ID()
	f.WaitForOutput(t, fmt.Sprintf("Waiting transactions: %d.", depth+queueLength), "locks", "top")

	t.Run("locks top", func(t *testing.T) {
		report := explaintest.RunJSON[explain.Contention](t, f, "locks", "top", "--limit", "2")
		require.Len(t, report.HotRows, 2)
		row, blocker, chain := report.HotRows[0], report.RootBlockers[0], report.DeepestChains[0]
		require.Equal(t, []any{explaintest.MarkupKey, queueLength, explaintest.MarkupLabel}, []any{string(row.KeyBytes), row.WaiterCount, row.RootBlockers[0].Label})
		require.Equal(t, []any{holder.ID(), queueLength}, []any{blocker.Txn.ID.String(), blocker.BlockedCount})
		require.Equal(t, []any{rootID, depth, tailID}, []any{chain.Txn.ID.String(), chain.Depth, chain.DeepestWaiter.String()})
	})

	t.Run("txn show", func(t *testing.T) {
		chain := explaintest.RunJSON[explain.Chain](t, f, "txn", "show", tailID)
		require.Len(t, chain.Waits, depth)
		for index, wait := range chain.Waits {
			require.Equal(t, []any{index + 1, members[depth-index].ID(), members[depth-index-1].ID()}, []any{wait.Depth, wait.Waiter.String(), wait.Holders[0].ID.String()})
		}
		require.Contains(t, f.RunCommand(t, 0, "txn", "show", tailID).Stdout, "Root blocker: "+rootID+" link-0 (idle")
		require.Contains(t, f.RunCommand(t, 0, "txn", "show", holder.ID()).Stdout, "Holds locks on shards: 1\nNo wait found.")
	})

	t.Run("txn cancel", func(t *testing.T) {
		require.Contains(t, f.RunCommand(t, 0, "txn", "cancel", members[100].ID()).Stdout, "ended as CANCELED")
		require.ErrorIs(t, <-results[100], client.ErrCanceled)
		require.NoError(t, <-results[101])

		f.RunCommand(t, 0, "txn", "cancel", rootID)
		require.NoError(t, <-results[1])
		require.ErrorIs(t, members[0].Commit(t.Context()), client.ErrCanceled)
		require.Contains(t, f.RunCommand(t, 1, "txn", "cancel", rootID).Stderr, "is not open")
		require.Contains(t, f.RunCommand(t, 1, "txn", "show", rootID).Stderr, "is not open")
		require.Contains(t, f.RunCommand(t, 1, "txn", "cancel", "009000000000000000000001").Stderr, "is not open")
	})

	t.Run("bad usage", func(t *testing.T) {
		for arguments, expected := range map[string]string{
			"txn show 17":                      "24 hexadecimal digits",
			"deadlocks show":                   "expected either ID",
			"deadlocks show 17":                "neither a certificate ID",
			"deadlocks list --since yesterday": "RFC 3339",
			"deadlocks show --label=":          "the value is empty",
			"deadlocks list --limit -1":        "--limit",
			"locks top --limit 0":              "--limit is 0",
		} {
			require.Contains(t, f.RunCommand(t, 2, strings.Fields(arguments)...).Stderr, expected)
		}
	})
}

func TestVerifyAcceptsOperatorCancel(t *testing.T) {
	t.Parallel()
	f := explaintest.StartFixture(t, false)
	historyPath := filepath.Join(t.TempDir(), "history")
	bench := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "bench", "--config", f.ConfigPath, "--trace", "-", "--history", historyPath, "--skip-final-read")
	bench.Stdin = strings.NewReader(`{"id":"waiter","steps":[{"op":"lock","key":"row","mode":"exclusive"},{"op":"commit"}]}`)
	holder := f.MakeQueue(t, "holder", "row", 0)
	require.NoError(t, bench.Start())
	f.WaitForOutput(t, "Waiting transactions: 1.", "locks", "top")
	waiter := explaintest.RunJSON[explain.Contention](t, f, "locks", "top").RootBlockers[0].DeepestWaiter
	f.RunCommand(t, 0, "txn", "cancel", waiter.String())
	holder.Rollback(t.Context())
	require.NoError(t, bench.Wait())
	require.Contains(t, clustertest.RunCommand(t, "history", historyPath).Stdout, "CANCELED")

	require.NoError(t, f.StopNodes(1, 2, 3))
	result := clustertest.RunCommand(t, "verify", "--data-dir", f.Directory, "--history", historyPath)
	require.Zero(t, result.ExitStatus, result.Stdout)
}

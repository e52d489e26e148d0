package explain_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/operator/explain/explaintest"
)

func TestTxnList(t *testing.T) {
	t.Parallel()
	f := explaintest.StartFixture(t, false)
	require.Equal(t, "No transaction found.\n", f.RunCommand(t, 0, "txn", "list").Stdout)
	oldest := f.MakeQueue(t, "oldest", "{1}row", 1)
	f.MakeQueue(t, explaintest.MarkupLabel, "{2}row", 0)
	f.MakeChain(t, 3)
	f.WaitForOutput(t, "Waiting transactions: 4.", "locks", "top")
	f.RunCommand(t, 0, "txn", "show", oldest.ID())
	require.NoError(t, oldest.Delete(t.Context(), "{3}row"))

	listTxns := func(flags ...string) (txns []string) {
		for _, txn := range explaintest.RunJSON[explain.TxnList](t, f, append([]string{"txn", "list"}, flags...)...).Txns {
			txns = append(txns, fmt.Sprint(txn.Label, " ", txn.State, " ", txn.BlockedCount))
		}
		return txns
	}
	require.Len(t, listTxns(), 7)
	require.Equal(t, []string{"oldest idle 1"}, listTxns("--limit", "1"))
	require.Equal(t, []string{"link-0 idle 3", "link-1 locking 2", "link-2 locking 1", "link-3 locking 0"}, listTxns("--label", "ink"))
	require.Equal(t, []string{"link-0 idle 3", "oldest idle 1"}, listTxns("--sort", "blocking"))
	require.Equal(t, []string{"oldest idle 1"}, listTxns("--sort", "blocking", "--label", "old", "--limit", "1"))
	idle := listTxns("--sort", "idle")
	require.Len(t, idle, 3)
	require.Equal(t, "oldest idle 1", idle[2])
	require.Contains(t, f.RunCommand(t, 0, "txn", "list").Stdout, strconv.Quote(explaintest.MarkupLabel))

	require.Contains(t, f.RunCommand(t, 2, "txn", "list", "--sort", "newest").Stderr, `--sort is "newest"`)
	require.Contains(t, f.RunCommand(t, 2, "txn", "list", "--limit", "0").Stderr, "--limit is 0")
	require.NoError(t, f.PauseNodes(3))
	defer func() { require.NoError(t, f.ResumeNodes(3)) }()
	require.Contains(t, f.RunCommand(t, 1, "txn", "list").Stderr, "node 3: no response for 500ms")
}

func TestCommandsFindResumedTransaction(t *testing.T) {
	t.Parallel()
	f := explaintest.StartFixture(t, false)
	members, results := f.MakeChain(t, 1)
	id := members[1].ID()
	f.WaitForOutput(t, "Root blocker", "txn", "show", id)
	origin := explaintest.RunJSON[explain.Chain](t, f, "txn", "show", id).Txn.Node
	require.NoError(t, f.KillNodes(origin))
	f.WaitForOutput(t, "link-1 (locking", "txn", "show", id)
	f.WaitForOutput(t, "unhealthy: 6 of 6 shards serve", "status")
	require.NotEqual(t, origin, explaintest.RunJSON[explain.Chain](t, f, "txn", "show", id).Txn.Node)
	f.RunCommand(t, 0, "txn", "cancel", id)
	require.ErrorIs(t, <-results[1], client.ErrCanceled)
}

package dashboard_test

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/operator/explain/explaintest"
)

func searchText(t *testing.T, f *explaintest.Fixture, query string) string {
	text, _ := parseDocument(t, fetchPage(t, getBaseURL(f)+"search?q="+url.QueryEscape(query), nil))
	return text
}

func connectStore(t *testing.T, f *explaintest.Fixture) *client.Client {
	options, err := client.LoadOptions(f.ConfigPath)
	require.NoError(t, err)
	store, err := client.Connect(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func TestSearchReportsTheAbortOfAnEarlierSurvivor(t *testing.T) {
	t.Parallel()
	f := explaintest.StartFixture(t, false)
	store := connectStore(t, f)
	txn := store.Begin(client.TxnOptions{Priority: 1})
	require.NoError(t, txn.Delete(t.Context(), "held"))
	closeCycle := func(priority uint8, key string) error {
		other, otherResult := store.Begin(client.TxnOptions{Priority: priority}), make(chan error, 1)
		defer other.Rollback(t.Context())
		require.NoError(t, other.Delete(t.Context(), key))
		go func() { otherResult <- other.Delete(t.Context(), "held") }()
		defer func() { t.Log("the other member:", <-otherResult) }()
		return txn.Delete(t.Context(), key)
	}
	require.NoError(t, closeCycle(0, "first"))
	time.Sleep(11 * time.Second) // beyond the first period that a search reads
	require.ErrorIs(t, closeCycle(2, "second"), client.ErrDeadlock)
	require.Contains(t, searchText(t, f, txn.ID()), "was the victim of this deadlock")
}

func TestSearchFindsLabelsAndAdmitsItsLimits(t *testing.T) {
	t.Parallel()
	const txnLikeLabel, certificateLikeLabel = "0123456789abcdef01234567", "1-0000000000000001"
	f := explaintest.StartFixture(t, false)
	cycle := f.MakeDeadlock(t, []string{"Überweisung", txnLikeLabel, certificateLikeLabel}, []string{"a", "b", "c"})
	for _, query := range []string{"üBERWEISUNG", txnLikeLabel, certificateLikeLabel} {
		require.Contains(t, searchText(t, f, query), cycle.CertificateID, query)
	}
	for index := range 22 {
		f.MakeQueue(t, fmt.Sprint("batch-", index), fmt.Sprint("batch-row-", index), 1)
	}
	require.Eventually(t, func() bool { return strings.Count(searchText(t, f, "batch-"), "More match.") == 2 }, time.Minute, 100*time.Millisecond)
	require.Equal(t, 3, strings.Count(searchText(t, f, strconv.Quote("batch-")), "None found."))

	require.NoError(t, f.KillNodes(2, 3))
	for _, query := range []string{"absent", "000000000000000000000001"} {
		text := searchText(t, f, query)
		require.Contains(t, text, "Results as of")
		require.NotContains(t, text, "None found.", query)
	}
}

func TestIdleTimeSurvivesAResume(t *testing.T) {
	t.Parallel()
	const idleTime = 5 * time.Second
	f := explaintest.StartFixture(t, false)
	holder := f.MakeQueue(t, "holder", "row", 0)
	start := time.Now()
	time.Sleep(idleTime)
	var id model.TxnID
	require.NoError(t, id.UnmarshalText([]byte(holder.ID())))
	coordinator, _ := model.SplitCoordinatorID(id.Coordinator)
	require.NoError(t, f.StopNodes(coordinator))
	require.NoError(t, f.StartAllNodes(t.Context()))
	elapsed := time.Since(start)
	txn := explaintest.RunJSON[explain.Chain](t, f, "txn", "show", holder.ID()).Txn
	require.NotZero(t, txn.ResumeCount)
	require.Greater(t, txn.StateSeconds, (elapsed - idleTime/2).Seconds())
}

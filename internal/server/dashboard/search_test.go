package dashboard_test

import (
	"fmt"
	"html"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/operator/explain/explaintest"
	"github.com/edgechase/edgechase/internal/server/admin"
)

func getBaseURL(f *explaintest.Fixture) string {
	return "http://" + f.Config.Nodes[0].AdminAddress + "/"
}

func TestSearchAndPermanentURLs(t *testing.T) {
	t.Parallel()
	f, cycle := startContendedCluster(t, false)
	base := getBaseURL(f)
	deepestWaiter := explaintest.RunJSON[explain.Contention](t, f, "locks", "top").DeepestChains[0].DeepestWaiter
	for query, expected := range map[string]struct {
		deadlockCount int
		text          string
	}{
		"":                                   {3, "settlement"},
		"book":                               {2, cycle.CertificateID},
		`"book"`:                             {0, "None found."},
		"account/11":                         {1, cycle.CertificateID},
		strconv.Quote(explaintest.MarkupKey): {1, "(idle for"},
		longKey:                              {2, "LLL (idle for"},
		"link-2":                             {0, "link-2 (locking for"},
		cycle.CertificateID:                  {0, "Deadlock " + cycle.CertificateID},
		cycle.Cycle[0].TxnID:                 {1, "was the victim of this deadlock"},
		cycle.Cycle[9].TxnID:                 {1, "survived this deadlock"},
		deepestWaiter.String():               {0, "link-0 (idle for"},
	} {
		text, elementCounts := parseDocument(t, fetchPage(t, base+"search?q="+url.QueryEscape(query), nil))
		require.Contains(t, text, expected.text, query)
		require.Equal(t, expected.deadlockCount, elementCounts["article"], query)
		require.Zero(t, elementCounts["img"], query)
	}

	text, _ := parseDocument(t, fetchPage(t, base+"deadlock?id="+cycle.CertificateID, nil))
	for _, member := range cycle.Cycle {
		require.Contains(t, text, member.TxnID)
		require.Contains(t, text, member.Key)
	}
	require.Equal(t, 2*len(cycle.Cycle), strings.Count(text, "exclusive"))

	require.Contains(t, fetchResponse(t, base+"deadlock?id=1-0000000000000001", nil, http.StatusNotFound), "certificate_retention")
	require.Contains(t, fetchResponse(t, base+"deadlock?id=17", nil, http.StatusBadRequest), "Invalid deadlock ID")
	require.Contains(t, fetchResponse(t, base+"search?before=noon", nil, http.StatusBadRequest), "expected an RFC 3339 time")
	require.Contains(t, fetchResponse(t, base+"search?q=k"+longKey, nil, http.StatusBadRequest), "has 1025 bytes")
}

func TestPagesAndTrendsCountEachDeadlockOnce(t *testing.T) {
	t.Parallel()
	const deadlockCount = 50
	f := explaintest.StartFixture(t, false)
	var expectedIDs, listedIDs []string
	for index := range deadlockCount {
		created := f.MakeDeadlock(t, []string{"booking", "refund"}, []string{fmt.Sprintf("{%d}a", index%3), "{5}b"})
		expectedIDs = slices.Insert(expectedIDs, 0, created.CertificateID)
	}
	idPattern, nextPattern := regexp.MustCompile(`<h3><a href="deadlock\?id=([^"]+)"`), regexp.MustCompile(`rel="next" href="([^"]+)"`)
	for next := []string{"", ""}; next != nil; {
		page := fetchPage(t, getBaseURL(f)+html.UnescapeString(next[1]), nil)
		for _, match := range idPattern.FindAllStringSubmatch(page, -1) {
			listedIDs = append(listedIDs, match[1])
		}
		next = nextPattern.FindStringSubmatch(page)
	}
	require.Equal(t, expectedIDs, listedIDs)

	adminClient, err := admin.NewClient(f.Config)
	require.NoError(t, err)
	defer adminClient.Close()
	require.Equal(t, expectedIDs, listWithExpiredDeadlines(t, adminClient))
	var commitCount, victimCount uint64
	require.Eventually(t, func() bool {
		samples, _, _ := explain.GetActivity(t.Context(), adminClient)
		commitCount, victimCount = 0, 0
		for _, sample := range samples {
			commitCount, victimCount = commitCount+sample[admin.ActivityCommitted], victimCount+sample[admin.ActivityDeadlock]
		}
		return commitCount == deadlockCount && victimCount == deadlockCount
	}, time.Minute, 100*time.Millisecond)
}

// listWithExpiredDeadlines continues a search that stops after each round of reads.
func listWithExpiredDeadlines(t *testing.T, adminClient *admin.Client) (ids []string) {
	searchCount := 0
	for end := explain.MaxTimestamp; end != 0; searchCount++ {
		search := explain.NewSearch(t.Context(), adminClient, 0)
		search.Deadline = time.Now()
		for deadlock := range search.ListDeadlocks(t.Context(), admin.CertificateFilter{End: end}) {
			ids = append(ids, deadlock.ID)
		}
		end = search.UnreadEnd
	}
	require.Greater(t, searchCount, 1)
	return ids
}

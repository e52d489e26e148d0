package admin_test

import (
	"crypto/tls"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/pki"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/server/admin"
)

func TestQueriesAreAuthorizedAndValidated(t *testing.T) {
	cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 3, ShardCount: 2, TLS: true})
	operatorTLS, err := pki.LoadClientTLS(cluster.Config, pki.RoleOperator)
	require.NoError(t, err)
	nodeTLS, err := pki.LoadPeerTLS(cluster.Config, 2)
	require.NoError(t, err)
	monitorTLS, err := pki.LoadClientTLS(cluster.Config, pki.RoleMonitor)
	require.NoError(t, err)
	anonymousTLS := monitorTLS.Clone()
	anonymousTLS.Certificates = nil

	const txn = `"001000000000000000000001"`
	for _, testCase := range []struct {
		clientTLS                     *tls.Config
		method, path, body, fetchSite string
		expectedStatus                int
	}{
		{operatorTLS, "POST", "v1/transactions/cancel", txn, "", http.StatusOK},
		{monitorTLS, "POST", "v1/transactions/cancel", txn, "", http.StatusForbidden},
		{monitorTLS, "POST", "v1/placement/move", "{}", "", http.StatusForbidden},
		{monitorTLS, "POST", "v1/recovery", "{}", "", http.StatusForbidden},
		{monitorTLS, "POST", "v1/placement/nodes", "{}", "", http.StatusForbidden},
		{monitorTLS, "POST", "v1/transactions/describe", "[]", "", http.StatusOK},
		{anonymousTLS, "POST", "v1/transactions/describe", "[]", "", http.StatusForbidden},
		{nodeTLS, "POST", "v1/transactions/cancel", txn, "", http.StatusForbidden},
		{operatorTLS, "POST", "v1/transactions/cancel", txn, "cross-site", http.StatusForbidden},
		{operatorTLS, "POST", "v1/transactions/cancel", txn, "same-site", http.StatusForbidden},
		{operatorTLS, "GET", "v1/transactions/cancel", txn, "", http.StatusNotFound},
		{operatorTLS, "POST", "v1/transactions/cancel", `"17"`, "", http.StatusBadRequest},
		{operatorTLS, "POST", "v1/transactions/describe", `["ffffffffffffffffffffffff"]`, "", http.StatusOK},
		{operatorTLS, "POST", "v2/certificates/scan", `[{"start":9,"end":1,"scan_count":-1}]`, "", http.StatusOK},
	} {
		url := "https://" + cluster.Config.Nodes[0].AdminAddress + "/api/" + testCase.path
		request, err := http.NewRequestWithContext(t.Context(), testCase.method, url, strings.NewReader(testCase.body))
		require.NoError(t, err)
		request.Header.Set("Sec-Fetch-Site", testCase.fetchSite)
		response, err := (&http.Transport{TLSClientConfig: testCase.clientTLS, DisableKeepAlives: true}).RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, testCase.expectedStatus, response.StatusCode, "%v", testCase)
	}
}

func TestCertificateScanAnswersPrefixOfQueries(t *testing.T) {
	cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 3, ShardCount: 2})
	client, err := admin.NewClient(cluster.Config)
	require.NoError(t, err)
	defer client.Close()

	// JSON escapes each byte of the label, and all queries together exceed the request size limit.
	filter := admin.CertificateFilter{Key: make([]byte, 1024), Label: strings.Repeat("<", 256)}
	queries := slices.Repeat([]admin.CertificateQuery{{CertificateFilter: filter}}, 1000)
	queries[0].Shard = 2
	pages, err := client.ScanCertificates(t.Context(), 1, queries)
	require.NoError(t, err)
	require.Less(t, len(pages), len(queries))
	require.Contains(t, pages[0].Error, "shard 2 has no readable replica")
	require.Empty(t, pages[1].Error)
}

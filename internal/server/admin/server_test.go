package admin_test

import (
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/pki"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/server/admin"
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

// fetchPage returns the HTTP status text and the body of path on the admin port of node 1.
func fetchPage(cluster *localcluster.Cluster, clientTLS *tls.Config, path string) (string, error) {
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS, DisableKeepAlives: true}}
	response, err := httpClient.Get("https://" + cluster.Config.Nodes[0].AdminAddress + path)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response.Status + "\n" + string(body), err
}

func TestAdminPort(t *testing.T) {
	cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 3, ShardCount: 6, TLS: true})
	operatorTLS, err := pki.LoadClientTLS(cluster.Config, pki.RoleOperator)
	require.NoError(t, err)
	clientTLS, err := pki.LoadClientTLS(cluster.Config, pki.RoleClient)
	require.NoError(t, err)
	waitForPage := func(t *testing.T, path, expected string) (page string) {
		require.Eventually(t, func() bool {
			page, _ = fetchPage(cluster, operatorTLS, path)
			return strings.Contains(page, expected)
		}, 30*time.Second, 20*time.Millisecond, "%s lacks %q", path, expected)
		return page
	}

	t.Run("only health checks need no certificate", func(t *testing.T) {
		anonymousTLS := operatorTLS.Clone()
		anonymousTLS.Certificates = nil
		for _, path := range []string{"/healthz", "/readyz", "/", "/metrics", "/api/v1/node", "/debug/pprof/heap"} {
			waitForPage(t, path, "200 OK")
			_, err := fetchPage(cluster, clientTLS, path)
			require.Error(t, err)
			page, err := fetchPage(cluster, anonymousTLS, path)
			require.NoError(t, err)
			require.Equal(t, path == "/healthz" || path == "/readyz", strings.HasPrefix(page, "200 OK"), "%s: %s", path, page)
		}
	})

	t.Run("metrics", func(t *testing.T) {
		store, err := client.Connect(t.Context(), client.Options{Addresses: []string{cluster.Config.Nodes[0].ClientAddress}, TLS: clientTLS})
		require.NoError(t, err)
		defer store.Close()
		require.NoError(t, store.RunTransaction(t.Context(), client.TxnOptions{}, func(txn *client.Txn) error {
			return txn.Put(t.Context(), "key", []byte("value"))
		}))
		checkMetrics(t, waitForPage(t, "/metrics", "edgechase_transactions_total{outcome=\"COMMITTED\"} 1\n"))
		waitForPage(t, "/metrics", "edgechase_commit_seconds_count 1\n")

		holder, waiter, granted := store.Begin(client.TxnOptions{}), store.Begin(client.TxnOptions{}), make(chan error)
		require.NoError(t, holder.Delete(t.Context(), "key"))
		go func() { granted <- waiter.Delete(t.Context(), "key") }()
		require.Eventually(t, func() bool {
			page, _ := fetchPage(cluster, operatorTLS, "/metrics")
			return len(regexp.MustCompile(`\nedgechase_(oldest_lock_wait|longest_idle)_seconds [1-9][\d.]*\b`).FindAllString(page, -1)) == 2
		}, 30*time.Second, 20*time.Millisecond)
		holder.Rollback(t.Context())
		require.NoError(t, <-granted)
		waiter.Rollback(t.Context())
		waitForPage(t, "/metrics", "edgechase_oldest_lock_wait_seconds 0\n")
		waitForPage(t, "/metrics", "edgechase_longest_idle_seconds 0\n")
	})

	t.Run("node without peers is healthy but not ready", func(t *testing.T) {
		require.NoError(t, cluster.KillNodes(1, 2, 3))
		require.NoError(t, cluster.StartNodes(1))
		waitForPage(t, "/readyz", "503 Service Unavailable\n6 replicas are recovering")
		waitForPage(t, "/healthz", "200 OK")

		adminClient, err := admin.NewClient(cluster.Config)
		require.NoError(t, err)
		defer adminClient.Close()
		status, err := adminClient.GetNodeStatus(t.Context(), 1)
		require.NoError(t, err)
		require.Equal(t, 6, status.RecoveringReplicas)
		require.Positive(t, status.ResidentBytes)
		_, err = adminClient.GetNodeStatus(t.Context(), 4)
		require.ErrorContains(t, err, "node 4 is not in the configuration")
	})
}

// checkMetrics lints the exported metrics, and compares their names with the manual and the alert rules.
func checkMetrics(t *testing.T, page string) {
	problems, err := promlint.New(strings.NewReader(strings.TrimPrefix(page, "200 OK\n"))).Lint()
	require.NoError(t, err)
	require.Empty(t, problems)
	reference, err := os.ReadFile("../../../docs/reference/metrics.md")
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`# TYPE edgechase_(\w+)`).FindAllStringSubmatch(page, -1) {
		require.Contains(t, string(reference), "`"+match[1]+"`")
	}
	manual, err := os.ReadFile("../../../docs/monitoring.md")
	require.NoError(t, err)
	alerts, err := os.ReadFile("../../../deploy/alerts.yaml")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`edgechase_\w+`).FindAllString(string(alerts)+string(manual), -1) {
		require.Regexp(t, "\n"+name+"[ {]", page)
	}
}

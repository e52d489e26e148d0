//go:build browser

package dashboard_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/operator/explain/explaintest"
	"github.com/edgechase/edgechase/internal/server/admin"
)

func TestBrowserSearchesAndFollowsLinks(t *testing.T) {
	t.Parallel()
	f, cycle := startContendedCluster(t, false)
	b := startBrowser(t)
	b.runActions(chromedp.Navigate(getBaseURL(f)))
	checkDocument(t, b.evaluateScript("document.documentElement.outerHTML"))
	require.Equal(t, "edgechase", b.evaluateScript("document.title"))
	b.waitForText("#trends", `Waiting transactions\s+9 now`)
	b.checkLayout("overview")

	b.runActions(chromedp.SendKeys("input[type=search]", "link\r", chromedp.ByQuery))
	b.waitForText("#transactions", `link-3 \(locking`)
	b.checkLayout("search")
	b.evaluateScript("document.querySelector('#transactions tbody tr:last-child a').click()")
	b.waitForText("#transaction", `Root blockers\s+\w+ link-0 \(idle`)
	b.checkLayout("transaction")

	b.runActions(chromedp.Navigate(getBaseURL(f)), chromedp.Click("article h3 a", chromedp.ByQuery))
	b.waitForText("#members", cycle.Cycle[11].TxnID)
	require.Equal(t, getBaseURL(f)+"deadlock?id="+cycle.CertificateID, b.evaluateScript("location"))
	b.checkLayout("deadlock")
}

func TestBrowserShowsOutageAndKeepsLists(t *testing.T) {
	t.Parallel()
	f, cycle := startContendedCluster(t, false)
	b := startBrowser(t)
	b.runActions(chromedp.Navigate(getBaseURL(f) + "#deadlocks"))
	b.evaluateScript("getSelection().selectAllChildren(document.querySelector('article h3 code'))")
	const positionScript = "document.querySelector('article').getBoundingClientRect().top"
	var initialPosition, position float64
	b.runActions(chromedp.Evaluate(positionScript, &initialPosition))
	_ = f.MakeDeadlock(t, []string{"newer", "newer"}, []string{"a", "b"})

	require.NoError(t, f.KillNodes(2, 3))
	b.waitForText("#health", "unhealthy: 0 of 6")
	require.Equal(t, cycle.CertificateID, b.evaluateScript("getSelection()"))
	b.runActions(chromedp.Evaluate(positionScript, &position))
	require.InDelta(t, initialPosition, position, 2)
	require.Equal(t, "0", b.evaluateScript("document.querySelector('#health').getBoundingClientRect().top"))

	require.NoError(t, f.PauseNodes(1))
	b.waitForText("#health", "health unknown")
	b.checkLayout("server-paused")
	require.NoError(t, f.KillNodes(1))
	require.NoError(t, f.StartNodes(1))
	b.waitForText("#nodes", `1\s+recovering`)
	b.evaluateScript("document.querySelector('a.reload').click()")
	b.waitForText("#locks", "Waiting transactions: unknown")
	b.checkLayout("recovering")
}

func TestBrowserShowsNodeStates(t *testing.T) {
	t.Parallel()
	f, b := explaintest.StartFixture(t, false), startBrowser(t)
	for state, editStatus := range map[string]func(*admin.NodeStatus){
		"disk-full":    func(status *admin.NodeStatus) { status.RaftLog.IsFull = true },
		"disk-stalled": func(status *admin.NodeStatus) { status.Replication.StalledLoops = 1 },
		"disk-slow": func(status *admin.NodeStatus) {
			status.Stats.Health = health.Status{Level: health.Avoided, Reason: health.SyncLatency}
		},
		"damaged": func(status *admin.NodeStatus) { status.Replication.DamagedReplicas = 1 },
	} {
		b.runActions(chromedp.Navigate(startDashboardCommand(t, startStatusEditor(t, f, editStatus))))
		b.waitForText("#health .problem", "unhealthy")
		b.waitForText("#nodes tbody tr", `^2\s+`+state)
		b.checkLayout(state)
	}

	store, err := client.Connect(t.Context(), client.Options{Addresses: []string{f.Config.Nodes[2].ClientAddress}})
	require.NoError(t, err)
	require.NoError(t, store.Begin(client.TxnOptions{}).Delete(t.Context(), "key"))
	stopped := make(chan error, 1)
	go func() { stopped <- f.StopNodes(3) }()
	f.WaitForOutput(t, "node 3: draining", "status")
	b.runActions(chromedp.Navigate(getBaseURL(f)))
	b.waitForText("#problems", "node 3: draining")
	b.checkLayout("draining")
	store.Close()
	require.NoError(t, <-stopped)
}

// startStatusEditor returns a configuration in which a proxy applies editStatus to the status of node 2.
func startStatusEditor(t *testing.T, f *explaintest.Fixture, editStatus func(*admin.NodeStatus)) (configPath string) {
	adminClient, err := admin.NewClient(f.Config)
	require.NoError(t, err)
	router := http.NewServeMux()
	router.Handle("/", httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: f.Config.Nodes[1].AdminAddress}))
	router.HandleFunc("/api/v1/report", func(writer http.ResponseWriter, request *http.Request) {
		if report, err := adminClient.GetNodeReport(request.Context(), 2); request.Context().Err() == nil && assert.NoError(t, err) {
			editStatus(&report.Status)
			assert.NoError(t, json.NewEncoder(writer).Encode(&report))
		}
	})
	proxy := httptest.NewServer(router)
	t.Cleanup(proxy.Close)
	edited := *f.Config
	edited.Nodes = slices.Clone(edited.Nodes)
	edited.Nodes[1].AdminAddress = proxy.Listener.Addr().String()
	configPath = filepath.Join(t.TempDir(), config.FileName)
	require.NoError(t, edited.Save(configPath))
	return configPath
}

func TestBrowserUpdatesNodesBesideASelectionAndMarksPartialTrends(t *testing.T) {
	t.Parallel()
	f, b := explaintest.StartFixture(t, false), startBrowser(t)
	b.runActions(chromedp.Navigate(getBaseURL(f)))
	b.waitForText("#trends", `Commits per second\s+0 now`)
	b.evaluateScript("getSelection().selectAllChildren(document.querySelector('#nodes h2'))")
	require.NoError(t, f.KillNodes(3))
	b.waitForText("#nodes tbody tr", `^3\s+unreachable`)
	b.waitForText("#health", "node 3: unreachable")
	b.waitForText("#problems", "stopping or restarting any of these nodes stops shards: 1-2")
	b.checkLayout("node-killed")
	require.NoError(t, f.StartNodes(3))
	b.waitForText("#trends", "dashed parts omit the nodes that have started since")
	b.waitForText("#nodes", `3\s+ok`)
	b.waitForText("#health", `^\s*healthy: 6 of 6 shards serve\s+as of`)
	require.Equal(t, "Nodes", b.evaluateScript("getSelection()"))

	b.runActions(chromedp.Navigate(getBaseURL(f) + "search?q=absent"))
	b.waitForText("#result-time", "Results as of")
	require.NoError(t, f.KillNodes(2))
	b.waitForText("#health", "node 2: unreachable")
}

func TestBrowserDrawsAConstantQueueFlatThroughFaults(t *testing.T) {
	t.Parallel()
	f, b := explaintest.StartFixture(t, false), startBrowser(t)
	f.MakeQueue(t, "holder", "{1}row", 20)
	b.runActions(chromedp.Navigate(getBaseURL(f)))
	const constantQueue = `Waiting transactions\s+20 now, at most 20`
	b.waitForText("#trends", constantQueue)
	startTime := time.Now()
	for _, node := range f.ListNodeIDs()[1:] {
		require.NoError(t, f.PauseNodes(node))
		time.Sleep(admin.ActivityInterval + time.Second)
		require.NoError(t, f.ResumeNodes(node))
		require.NoError(t, f.WaitUntilReady(t.Context()))
	}
	time.Sleep(2 * admin.ActivityInterval)
	b.waitForText("#trends", constantQueue)
	b.checkLayout("constant-queue")
	minWait := time.Since(startTime)
	contention := explaintest.RunJSON[explain.Contention](t, f, "locks", "top")
	require.Greater(t, contention.HotRows[0].LongestWaitSeconds, minWait.Seconds())
}

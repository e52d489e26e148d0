package dashboard_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/html"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/pki"
	"github.com/edgechase/edgechase/internal/operator/explain/explaintest"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

var longKey = strings.Repeat("k", client.MaxKeyBytes)

// startContendedCluster returns a cluster with cycles of 2, 3 and 12 members, two queues and a chain, and the last cycle.
func startContendedCluster(t *testing.T, hasTLS bool) (f *explaintest.Fixture, longCycle *client.DeadlockError) {
	f = explaintest.StartFixture(t, hasTLS)
	_ = f.MakeDeadlock(t, []string{explaintest.MarkupLabel, "settlement"}, []string{explaintest.MarkupKey, "{2}account"})
	for _, memberCount := range []int{3, 12} {
		var keys []string
		for index := range memberCount {
			keys = append(keys, fmt.Sprint("account/", index))
		}
		keys[1] = longKey
		longCycle = f.MakeDeadlock(t, slices.Repeat([]string{"booking"}, memberCount), keys)
	}
	f.MakeQueue(t, explaintest.MarkupLabel, explaintest.MarkupKey, 5)
	f.MakeQueue(t, strings.Repeat("L", client.MaxLabelBytes), longKey, 1)
	f.MakeChain(t, 3)
	f.WaitForOutput(t, "Waiting transactions: 9.", "locks", "top")
	f.WaitForOutput(t, "\nhealthy", "status")
	return f, longCycle
}

// parseDocument returns the text of page, with single spaces, and the number of elements with each name.
func parseDocument(t *testing.T, page string) (text string, elementCounts map[string]int) {
	document, err := html.Parse(strings.NewReader(page))
	require.NoError(t, err)
	var builder strings.Builder
	elementCounts = map[string]int{}
	for node := range document.Descendants() {
		if node.Type == html.TextNode {
			builder.WriteString(node.Data)
		} else {
			elementCounts[node.Data]++
		}
	}
	return strings.Join(strings.Fields(builder.String()), " "), elementCounts
}

// checkDocument requires the content that startContendedCluster creates, with all markup as text.
func checkDocument(t *testing.T, page string) {
	text, elementCounts := parseDocument(t, page)
	key, labelStart := strconv.Quote(explaintest.MarkupKey), strconv.Quote(explaintest.MarkupLabel)[:30]
	for _, expected := range []string{"6 of 6 shards serve", "Root blockers", labelStart, "waited for " + key, "link-0 (idle", "+6 members"} {
		require.Contains(t, text, expected)
	}
	require.Equal(t, 2, strings.Count(text, key), "once as a hot row and once in a cycle")
	require.NotContains(t, text, longKey)
	for element, expectedCount := range map[string]int{"script": 1, "img": 0, "article": 3, "circle": 2 + 3 + 7, "path": 2 + 3 + 7} {
		require.Equal(t, expectedCount, elementCounts[element], element)
	}
}

func fetchPage(t *testing.T, url string, clientTLS *tls.Config) string {
	return fetchResponse(t, url, clientTLS, http.StatusOK)
}

func fetchResponse(t *testing.T, url string, clientTLS *tls.Config, expectedStatus int) string {
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS, DisableKeepAlives: true}}
	response, err := httpClient.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, expectedStatus, response.StatusCode, "%s", body)
	require.Contains(t, response.Header.Get("Content-Security-Policy"), "default-src 'none'")
	return string(body)
}

// startDashboardCommand returns the URL that the dashboard command prints.
func startDashboardCommand(t *testing.T, configPath string) string {
	command := exec.Command(clustertest.BuildBinary(t), "dashboard", "--config", configPath)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Signal(os.Interrupt))
		require.NoError(t, command.Wait())
	})
	url, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	return strings.TrimSpace(url)
}

func TestPageWithTLS(t *testing.T) {
	f, _ := startContendedCluster(t, true)
	operatorTLS, err := pki.LoadClientTLS(f.Config, pki.RoleOperator)
	require.NoError(t, err)
	checkDocument(t, fetchPage(t, "https://"+f.Config.Nodes[0].AdminAddress, operatorTLS))
	pageURL := startDashboardCommand(t, f.ConfigPath)
	checkDocument(t, fetchPage(t, pageURL, nil))
	for _, path := range []string{"/", "/live", "/search?q=a", "/WRONGTOKEN/"} {
		response, err := http.Get("http://" + strings.Split(pageURL, "/")[2] + path)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusNotFound, response.StatusCode, path)
	}

	require.NoError(t, f.KillNodes(1, 3))
	f.WaitForOutput(t, "unavailable shards: 0-5", "status")
	page := fetchPage(t, "https://"+f.Config.Nodes[1].AdminAddress, operatorTLS)
	for _, expected := range []string{"unhealthy: 0 of 6", "unreachable", "could not read the locks of shards: 0-5", "certificates may be missing"} {
		require.Contains(t, page, expected)
	}
	require.Contains(t, page, "Waiting transactions: unknown")
	require.Equal(t, 2, strings.Count(page, `<td data-title="Waiters">-</td>`))
}

func TestDashboardCommandFollowsAddedNode(t *testing.T) {
	t.Parallel()
	f := explaintest.StartFixture(t, false)
	outdatedPath := filepath.Join(t.TempDir(), "outdated.yaml")
	require.NoError(t, f.Config.Save(outdatedPath))
	url := startDashboardCommand(t, f.ConfigPath)
	added, err := f.PrepareNode()
	require.NoError(t, err)
	f.RunCommand(t, 0, "cluster", "add-node", "--host", added.PeerAddress)
	require.NoError(t, f.StartNodes(added.ID))
	f.RunCommand(t, 0, "cluster", "rebalance")
	page := fetchPage(t, url, nil)
	require.Contains(t, page, ">healthy: 6 of 6 shards serve")
	require.Contains(t, page, added.AdminAddress)
	require.Contains(t, fetchPage(t, startDashboardCommand(t, outdatedPath), nil), "this report may omit nodes")
}

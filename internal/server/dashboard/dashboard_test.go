package dashboard_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/html"

	"github.com/edgechase/edgechase/internal/base/pki"
	"github.com/edgechase/edgechase/internal/operator/explain/explaintest"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

// startContendedCluster returns a cluster with cycles of 2, 3 and 12 members, a queue and a chain.
func startContendedCluster(t *testing.T, hasTLS bool) *explaintest.Fixture {
	f := explaintest.StartFixture(t, hasTLS)
	_ = f.MakeDeadlock(t, []string{explaintest.MarkupLabel, "settlement"}, []string{explaintest.MarkupKey, "{2}account"})
	for _, memberCount := range []int{3, 12} {
		var keys []string
		for index := range memberCount {
			keys = append(keys, fmt.Sprint("account/", index))
		}
		_ = f.MakeDeadlock(t, slices.Repeat([]string{"booking"}, memberCount), keys)
	}
	f.MakeQueue(t, explaintest.MarkupLabel, explaintest.MarkupKey, 5)
	f.MakeChain(t, 3)
	f.WaitForOutput(t, "Waiting transactions: 8.", "locks", "top")
	f.WaitForOutput(t, "\nhealthy", "status")
	return f
}

// checkDocument requires the content that startContendedCluster creates, with all markup as text.
func checkDocument(t *testing.T, page string) {
	document, err := html.Parse(strings.NewReader(page))
	require.NoError(t, err)
	var text strings.Builder
	elementCounts := map[string]int{}
	for node := range document.Descendants() {
		if node.Type == html.TextNode {
			text.WriteString(node.Data)
		} else {
			elementCounts[node.Data]++
		}
	}
	key, label := strconv.Quote(explaintest.MarkupKey), strconv.Quote(explaintest.MarkupLabel)
	for _, expected := range []string{"6 of 6 shards serve", label + " (idle", label + " waited for " + key, "link-0 (idle", "+6 members"} {
		require.Contains(t, text.String(), expected)
	}
	require.Equal(t, 2, strings.Count(text.String(), key), "once as a hot row and once in a cycle")
	for element, expectedCount := range map[string]int{"script": 0, "img": 0, "svg": 3, "circle": 2 + 3 + 7, "path": 2 + 3 + 7} {
		require.Equal(t, expectedCount, elementCounts[element], element)
	}
}

func fetchPage(t *testing.T, url string, clientTLS *tls.Config) string {
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS, DisableKeepAlives: true}}
	response, err := httpClient.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s", body)
	require.Contains(t, response.Header.Get("Content-Security-Policy"), "default-src 'none'")
	return string(body)
}

// startDashboardCommand returns the URL that the dashboard command prints.
func startDashboardCommand(t *testing.T, f *explaintest.Fixture) string {
	command := exec.Command(clustertest.BuildBinary(t), "dashboard", "--config", f.ConfigPath)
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
	f := startContendedCluster(t, true)
	operatorTLS, err := pki.LoadClientTLS(f.Config, pki.RoleOperator)
	require.NoError(t, err)
	checkDocument(t, fetchPage(t, "https://"+f.Config.Nodes[0].AdminAddress, operatorTLS))
	checkDocument(t, fetchPage(t, startDashboardCommand(t, f), nil))

	require.NoError(t, f.KillNodes(1, 3))
	f.WaitForOutput(t, "unavailable shards: 0-5", "status")
	page := fetchPage(t, "https://"+f.Config.Nodes[1].AdminAddress, operatorTLS)
	for _, expected := range []string{"unhealthy: 0 of 6", "unreachable", "could not read the locks of shards: 0-5", "certificates may be missing"} {
		require.Contains(t, page, expected)
	}
}

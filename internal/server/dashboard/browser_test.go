//go:build browser

package dashboard_test

import (
	"flag"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	browserPath    = flag.String("browser", "chromium", "Chromium or Chrome executable")
	screenshotPath = flag.String("screenshot", "", "write a PNG of the page to this file")
)

// runBrowser returns the output of a headless browser, and requires an empty
// console, which is where it reports policy violations and malformed SVG.
func runBrowser(t *testing.T, arguments ...string) string {
	arguments = append(arguments, "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--enable-logging=stderr", "--user-data-dir="+t.TempDir())
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium refuses to start its sandbox as root.
	}
	var log strings.Builder
	command := exec.CommandContext(t.Context(), *browserPath, arguments...)
	command.Stderr = &log
	output, err := command.Output()
	require.NoError(t, err, log.String())
	require.NotContains(t, log.String(), ":CONSOLE")
	return string(output)
}

func TestPageInBrowser(t *testing.T) {
	url := "http://" + startContendedCluster(t, false).Config.Nodes[0].AdminAddress
	document := runBrowser(t, "--dump-dom", url)
	checkDocument(t, document)
	require.Contains(t, document, "<title>edgechase</title>")
	if *screenshotPath != "" {
		runBrowser(t, "--screenshot="+*screenshotPath, "--window-size=1280,1300", url)
	}
}

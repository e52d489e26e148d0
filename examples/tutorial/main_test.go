package main

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

const tutorialPath = "../../docs/tutorial.md"

func TestMain(m *testing.M) { clustertest.RunTests(m) }

func readText(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// extractBlocks joins the rest of each fenced block of the tutorial that starts with prefix.
func extractBlocks(t *testing.T, prefix string) string {
	t.Helper()
	pattern := regexp.MustCompile("(?s)```" + regexp.QuoteMeta(prefix) + "(.*?)```")
	var blocks []string
	for _, match := range pattern.FindAllStringSubmatch(readText(t, tutorialPath), -1) {
		blocks = append(blocks, match[1])
	}
	require.NotEmpty(t, blocks, "no block of %s starts with %q", tutorialPath, prefix)
	return strings.Join(blocks, "\n")
}

func TestTutorialBlocksEqualSource(t *testing.T) {
	require.Equal(t, readText(t, "main.go"), extractBlocks(t, "go\n"))
}

func TestEachRunPrintsDocumentedReport(t *testing.T) {
	cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 3, ShardCount: 16})
	expected := extractBlocks(t, "console\n$ go mod tidy && go run .\n")
	for range 2 {
		output, err := exec.CommandContext(t.Context(), "go", "run", ".", "--config", cluster.ConfigPath).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, expected, string(output))
	}
}

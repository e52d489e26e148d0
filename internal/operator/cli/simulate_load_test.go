package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/sim"
)

func TestSimulateLoadPrintsItsCaseAndFigures(t *testing.T) {
	const flags = "--limit row --reads --row-bytes 100 --seconds 2"
	exitStatus, stdout, stderr := runSimulateCommand(t, strings.Fields("load --json --timeline "+flags)...)
	require.Equal(t, exitSuccess, exitStatus, stderr)
	var result sim.LoadResult
	require.NoError(t, json.Unmarshal([]byte(stdout), &result))
	require.Equal(t, flags, result.Case)
	require.InEpsilon(t, 2*result.Capacity, result.Offered, 0.001)
	require.NotZero(t, result.Cycles.Count)
	require.Contains(t, stderr, "commits")
}

func TestSimulateLoadRefusesBadFlags(t *testing.T) {
	for expected, arguments := range map[string][]string{
		`--limit is "memory"`:           {"load", "--limit", "memory"},
		"--row-bytes is 8; expected 16": {"load", "--row-bytes", "8"},
		"--runs is 0":                   {"load", "search", "--runs", "0"},
	} {
		exitStatus, _, stderr := runSimulateCommand(t, arguments...)
		require.Equal(t, exitUsage, exitStatus)
		require.Contains(t, stderr, expected)
	}
}

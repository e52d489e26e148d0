package cli

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/sim"
)

func runSimulateCommand(t *testing.T, arguments ...string) (exitStatus int, stdout, stderr string) {
	var output, errorOutput bytes.Buffer
	exitStatus = Run(t.Context(), append([]string{"simulate"}, arguments...), nil, &output, &errorOutput)
	return exitStatus, output.String(), errorOutput.String()
}

func TestSimulatePrintsASummary(t *testing.T) {
	exitStatus, stdout, stderr := runSimulateCommand(t, "--runs", "6", "--json")
	require.Equal(t, exitSuccess, exitStatus, stderr)
	var summary sim.Summary
	require.NoError(t, json.Unmarshal([]byte(stdout), &summary))
	require.EqualValues(t, 6, summary.Runs)
	require.NotZero(t, summary.DeadlockAborts)
}

func TestSimulateTracesOneSeed(t *testing.T) {
	exitStatus, stdout, stderr := runSimulateCommand(t, "--seed", "3", "--trace")
	require.Equal(t, exitSuccess, exitStatus, stderr)
	require.Contains(t, stdout, "ends as COMMITTED")
}

func TestSimulateRefusesBadFlags(t *testing.T) {
	for _, arguments := range [][]string{{"--runs", "0"}, {"--workers", "0"}, {"--seed", "-1"}, {"--runs", "2", "--trace"}} {
		exitStatus, _, stderr := runSimulateCommand(t, arguments...)
		require.Equal(t, exitUsage, exitStatus)
		require.Contains(t, stderr, arguments[0][2:])
	}
}

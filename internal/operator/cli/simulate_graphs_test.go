package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSimulateGraphsReplaysAPrintedCase(t *testing.T) {
	exitStatus, searchOutput, stderr := runSimulateCommand(t, "graphs", "--runs", "1")
	require.Equal(t, exitSuccess, exitStatus, stderr)
	exitStatus, replayOutput, stderr := runSimulateCommand(t, "graphs", "--replay", strings.Split(searchOutput, "\n")[1])
	require.Equal(t, exitSuccess, exitStatus, stderr)
	require.Contains(t, replayOutput, "messages per edge")
	require.Contains(t, searchOutput, replayOutput)
}

func TestSimulateGraphsRefusesBadFlags(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"--runs is 0":                  {"graphs", "--runs", "0"},
		"--trace requires --replay":    {"graphs", "--trace"},
		"size is 1; expected 2 to":     {"graphs", "--replay", `{"size":1}`},
		`unknown field "member_count"`: {"graphs", "--replay", `{"member_count":1}`},
	} {
		exitStatus, _, stderr := runSimulateCommand(t, arguments...)
		require.Equal(t, exitUsage, exitStatus)
		require.Contains(t, stderr, expected)
	}
}

package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSimulateScalePrintsPhasesTrafficAndReport(t *testing.T) {
	const flags = "--faults= --nodes 8 --shards 8 --rate 50"
	exitStatus, stdout, stderr := runSimulateCommand(t, strings.Fields("scale --timeline "+flags)...)
	require.Equal(t, exitSuccess, exitStatus, stderr)
	for _, expected := range []string{flags, "cold start", "LockRequest", "PASS"} {
		require.Contains(t, stdout, expected)
	}
	require.Contains(t, stderr, "commits/s")
}

func TestSimulateScaleRefusesBadFlags(t *testing.T) {
	for expected, flags := range map[string]string{
		`--faults has "fire"`: "--faults pause,fire", "--row-bytes is 8": "--row-bytes 8", "--nodes is 2": "--nodes 2",
	} {
		exitStatus, _, stderr := runSimulateCommand(t, strings.Fields("scale "+flags)...)
		require.Equal(t, exitUsage, exitStatus)
		require.Contains(t, stderr, expected)
	}
}

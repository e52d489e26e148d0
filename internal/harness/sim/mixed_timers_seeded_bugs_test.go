//go:build seededbugs

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/verify"
)

func TestSeededBugsAreDetectedWithMixedTimers(t *testing.T) {
	result := findScriptViolation(t, seededbug.WaitForOwnLease, runPauseUnderALongLease, useTimersOnNode1(longLeaseTimers))
	require.Equal(t, verify.P6, result.Violations[0].Promise, result.Violations[0].Message)
}

//go:build seededbugs

package sim

import (
	"testing"

	"github.com/edgechase/edgechase/internal/base/seededbug"

	"github.com/stretchr/testify/require"
)

// Package verify does not follow dependencies through reads, so only the oracle detects this bug.
func TestSeededBugsAreDetectedByTheSnapshotOracle(t *testing.T) {
	result := findScriptViolation(t, seededbug.ReclaimAfterCut, runClaimAfterSnapshot)
	require.ErrorContains(t, result.Err(), "must both precede and follow")
}

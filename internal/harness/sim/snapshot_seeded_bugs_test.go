//go:build seededbugs

package sim

import (
	"testing"

	"github.com/edgechase/edgechase/internal/base/seededbug"

	"github.com/stretchr/testify/require"
)

// Package verify does not follow dependencies through reads, so only the oracle detects this bug.
func TestSeededBugsAreDetectedByTheSnapshotOracle(t *testing.T) {
	seededbug.SetActive(seededbug.ReclaimAfterCut)
	defer seededbug.SetActive("")
	result := collectScriptResult(t, 0, func(s *script) {
		s.hasSeededBug = true
		runClaimAfterSnapshot(s)
	})
	require.ErrorContains(t, result.Err(), "must both precede and follow")
}

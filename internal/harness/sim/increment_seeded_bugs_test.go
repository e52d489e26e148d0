//go:build seededbugs

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/verify"
)

func TestSeededBugsOfIncrementsAreDetected(t *testing.T) {
	for bug, body := range map[seededbug.Bug]func(*script){
		seededbug.IgnorePendingDeltas: runOverdraft,
		seededbug.LostDelta:           runReadOfUnappliedSums,
		seededbug.DoubledDelta:        runReadOfUnappliedSums,
		seededbug.HiddenDelta:         runReadOfUnappliedSums,
		seededbug.SnapshotTakesSum:    runSnapshotAmongIncrements,
	} {
		t.Run(string(bug), func(t *testing.T) {
			result := findScriptViolation(t, bug, body)
			require.Positive(t, result.Report.ViolationCounts[verify.P5], "verify reports %v", result.Report.ViolationCounts)
		})
	}
}

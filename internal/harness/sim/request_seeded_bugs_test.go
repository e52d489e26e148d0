//go:build seededbugs

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/verify"
)

func TestSeededBugsOfIdempotentCallsAreDetected(t *testing.T) {
	for bug, body := range map[seededbug.Bug]func(*script){
		seededbug.IgnoreRequestRecord: runRepetitionAfterLostReply,
		seededbug.UnrecordedFailure:   runRepetitionOfFailedCondition,
		seededbug.EarlyRecordExpiry:   runExpiry,
	} {
		t.Run(string(bug), func(t *testing.T) {
			result := findScriptViolation(t, bug, body)
			require.Equal(t, verify.P5, result.Violations[0].Promise)
			require.Positive(t, result.Report.ViolationCounts[verify.P5], "verify reports %v", result.Report.ViolationCounts)
		})
	}
	t.Run(string(seededbug.StageEmptyRecord), func(t *testing.T) {
		findScriptViolation(t, seededbug.StageEmptyRecord, runDuplicatesOfDelegatedCalls)
	})
}

//go:build seededbugs

package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/verify"
)

func TestSeededBugsOfRecoveriesAreDetected(t *testing.T) {
	for bug, test := range map[seededbug.Bug]struct {
		promise verify.Promise
		body    func(*script)
	}{
		seededbug.AbortForgottenCommit: {verify.P5, runRecoveryOfAForgottenCommit},
		seededbug.ReclaimAfterRecovery: {verify.P6, runClaimAfterARecovery},
	} {
		t.Run(string(bug), func(t *testing.T) {
			result := findScriptViolation(t, bug, test.body)
			require.Positive(t, result.Report.ViolationCounts[test.promise], "verify reports %v", result.Report.ViolationCounts)
		})
	}
}

func TestSeededBugsOfPlansAreDetectedInRandomRuns(t *testing.T) {
	const maxSeed = 1000
	for _, bug := range []seededbug.Bug{seededbug.HideLoss, seededbug.SealOnlySource} {
		t.Run(string(bug), func(t *testing.T) {
			defer seededbug.SetActive("")
			for seed := range uint64(maxSeed) {
				seededbug.SetActive(bug)
				result := runWithRecoveries(seed, Options{Verify: true})
				if slices.ContainsFunc(result.Violations, func(found Violation) bool { return found.Promise == verify.P5 && found.isNew() }) {
					t.Logf("seed %d: the oracle reports %s", seed, result.Violations[0].Message)
					seededbug.SetActive("")
					checkRandomRun(t, new(runWithRecoveries(seed, Options{Verify: true})).Err())
					return
				}
			}
			t.Fatalf("none of %d runs has a violation of P5", maxSeed)
		})
	}
}

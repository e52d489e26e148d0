//go:build seededbugs

package sim

import (
	"slices"
	"testing"

	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/verify"
)

// The oracle and package verify must report the same promise in one random run, which passes without the bug.
func TestSeededBugsOfScansAreDetected(t *testing.T) {
	const maxSeed = 3000
	for _, testCase := range []struct {
		bug     seededbug.Bug
		promise verify.Promise
		mode    Mode
	}{
		{seededbug.UnconvertedWriter, verify.P6, ModeHealthy},
		{seededbug.QueuedWriterStays, verify.P6, ModeHealthy},
		{seededbug.ScanBeforeApply, verify.P5, ModeHealthy},
		{seededbug.ReclaimUnderPrefix, verify.P6, ModeFaults},
	} {
		t.Run(string(testCase.bug), func(t *testing.T) {
			defer seededbug.SetActive("")
			for seed := uint64(1); seed <= maxSeed; seed++ {
				if p := drawPlan(newRandomSource(seed)); p.mode != testCase.mode || !p.features.contains(featureScans) {
					continue
				}
				seededbug.SetActive(testCase.bug)
				result := Run(seed, Options{Verify: true})
				isFound := slices.ContainsFunc(result.Violations, func(v Violation) bool { return v.Promise == testCase.promise })
				if isFound && result.Report != nil && result.Report.ViolationCounts[testCase.promise] > 0 {
					t.Logf("seed %d: %s", seed, result.Violations[0].Message)
					seededbug.SetActive("")
					checkRandomRun(t, new(Run(seed, Options{Verify: true})).Err())
					return
				}
			}
			t.Fatalf("no run up to seed %d has a finding of both under %s", maxSeed, testCase.promise)
		})
	}
}

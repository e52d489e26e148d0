//go:build seededbugs

package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/verify"
)

// Package verify does not follow dependencies through reads, so only the oracle detects this bug.
func TestSeededBugsAreDetectedByTheSnapshotOracle(t *testing.T) {
	result := findScriptViolation(t, seededbug.ReclaimAfterCut, runClaimAfterSnapshot)
	require.ErrorContains(t, result.Err(), "must both precede and follow")
}

func TestSeededBugsOfDelegationAreDetectedByTheSnapshotOracle(t *testing.T) {
	for bug, body := range map[seededbug.Bug]func(*script){
		seededbug.HoldWithoutRecall: runSnapshotOfDelegatedCall, seededbug.AcceptLateDelegation: runDelegationAfterItsRecall,
	} {
		require.Equal(t, verify.P5, findScriptViolation(t, bug, body).Violations[0].Promise, bug)
	}
}

func TestSeededBugsOfStagingAreDetectedByTheOracle(t *testing.T) {
	require.Equal(t, verify.P9, findScriptViolation(t, seededbug.UnboundedStagingDepth, runLostChain).Violations[0].Promise)
}

// Random runs must find these without a script. Package verify sees neither probes nor which caller accepts provisional values.
func TestSeededBugsAreDetectedByTheOracleInRandomRuns(t *testing.T) {
	const maxSeed = 5000
	// The search continues after these violations, once their run has passed without the bug. A transaction that
	// survives its confirmed cancel can also cause an abort, or get LOCK_LOST.
	sideEffects := map[seededbug.Bug][]verify.Promise{seededbug.UnconfirmedCancel: {verify.P1, verify.P9}}
	for _, testCase := range []struct {
		bug      seededbug.Bug
		promise  verify.Promise
		mode     Mode
		features featureSet
	}{
		{seededbug.NoProbe, EdgeChasing, ModeHealthy, nil},
		{seededbug.ProvisionalForAll, verify.P5, ModeFaults, featureSet{featureCommittedReads}},
		{seededbug.LookupAbortsStaged, verify.P9, ModeHealthy, featureSet{featureOpenLookups}},
		{seededbug.UnconfirmedCancel, verify.P5, ModePlanned, featureSet{featureOperatorCancels, featureResumes, featureEarlyResumes}},
		{seededbug.LoadCanceledRestore, RestoreAtomicity, ModeUnreliable, featureSet{featureRestores}},
		{seededbug.ReplacedResumeReleases, verify.P9, ModePlanned, featureSet{featureResumes, featureEarlyResumes}},
		{seededbug.FenceRevokesSurvivor, verify.P9, ModePlanned, featureSet{featureSharedLocks, featureResumes, featureEarlyResumes}},
	} {
		t.Run(string(testCase.bug), func(t *testing.T) {
			seededbug.SetActive(testCase.bug)
			defer seededbug.SetActive("")
			runCount := 0
			for seed := uint64(1); seed <= maxSeed; seed++ {
				if p := drawPlan(newRandomSource(seed)); p.mode != testCase.mode || !containsAllFeatures(p.features, testCase.features) {
					continue
				}
				runCount++
				violations := slices.DeleteFunc(Run(seed, Options{}).Violations, func(v Violation) bool { return v.MatchesKnownIssue })
				if len(violations) > 0 {
					t.Logf("run %d, seed %d: %s", runCount, seed, violations[0].Message)
					seededbug.SetActive("")
					checkRandomRun(t, new(Run(seed, Options{})).Err())
					seededbug.SetActive(testCase.bug)
					if !slices.Contains(sideEffects[testCase.bug], violations[0].Promise) {
						require.Equal(t, testCase.promise, violations[0].Promise)
						return
					}
				}
			}
			t.Fatalf("none of %d runs has a finding", runCount)
		})
	}
}

func containsAllFeatures(selected, required featureSet) bool {
	return !slices.ContainsFunc(required, func(f feature) bool { return !selected.contains(f) })
}

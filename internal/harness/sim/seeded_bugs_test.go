//go:build seededbugs

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/verify"
)

// findScriptViolation returns the first run of body in which the oracle detects bug, and requires that it passes without the bug.
// Each run starts later, because an interleaving can depend on the phase of periodic timers, which any change to the start-up shifts.
func findScriptViolation(t *testing.T, bug seededbug.Bug, body func(*script), configurations ...func(*world)) Result {
	const maxRunCount, delayStep = 20, 13 * time.Millisecond
	defer seededbug.SetActive("")
	for seed := range uint64(maxRunCount) {
		runWith := func(active seededbug.Bug) Result {
			seededbug.SetActive(active)
			return collectScriptResult(t, seed, func(s *script) {
				s.hasSeededBug = active != ""
				s.runFor(time.Duration(seed) * delayStep)
				body(s)
			}, configurations...)
		}
		result := runWith(bug)
		if len(result.Violations) == 0 {
			continue
		}
		t.Logf("seed %d: the oracle reports %s", seed, result.Violations[0].Promise)
		require.NoError(t, new(runWith("")).Err())
		// A script that has missed its interleaving may leave a node down, which is no finding of bug.
		if result.Violations[0].Promise != Liveness {
			return result
		}
	}
	require.FailNow(t, "the script no longer reaches its interleaving", "%d runs have no violation", maxRunCount)
	return Result{}
}

// These bugs need a rare interleaving, so each has a script. Another test runs it without the bug.
func TestSeededBugsAreDetectedInScripts(t *testing.T) {
	for _, testCase := range []struct {
		bug     seededbug.Bug
		promise verify.Promise
		body    func(*script)
	}{
		{seededbug.TwoVictims, verify.P4, runOverlappingResolutions},
		{seededbug.TrustRestartedWitness, verify.P4, runWitnessRestart},
		{seededbug.EarlyReadOnlyVote, verify.P5, runReadOfLostCommit},
		{seededbug.CommitBeforePredecessor, verify.P5, runLostStagedCommit},
		{seededbug.ReclaimStagedRead, verify.P5, runFailoverAfterStaging},
		{seededbug.ResumeSkipsVote, verify.P5, runResumedReaderOfLostCommit},
		{seededbug.IgnoreProposedWitnesses, verify.P4, runIntentDuringWitnessListClear},
		{seededbug.LookupAbortsStaged, verify.P9, runLookupOfStagedCommit},
		{seededbug.ReplacedResumeReleases, verify.P9, runReplacedResume},
		{seededbug.FenceRevokesSurvivor, verify.P9, runResumeOfFencedSurvivor},
		{seededbug.UnconfirmedCancel, verify.P5, runResumeAfterCancel},
		{seededbug.NoRefusal, verify.P5, runLastLockAfterPresumedAbort},
		{seededbug.RepeatCommittedSteps, verify.P5, runCommitDuringClaim},
		{seededbug.ResumeReleasedRead, verify.P5, runResumeAfterVote},
		{seededbug.IgnoreLeaseExtension, verify.P1, runFailoverDuringExtendedPin},
		{seededbug.NoIntent, verify.P4, runResolverCrashAfterDecision},
		{seededbug.ReclaimGrantedRow, verify.P6, runLateClaimAfterAnotherCommit},
		{seededbug.ReclaimFromAnyEpoch, verify.P6, runClaimAfterTwoFailovers},
		{seededbug.ReclaimRevoked, verify.P6, runClaimOfExpiredLock},
		{seededbug.ReclaimAfterLookup, verify.P5, runClaimAfterLookup},
		{seededbug.ReclaimAfterCommit, verify.P5, runFailoverAfterCommit},
		{seededbug.ObeyOldOwner, verify.P5, runReleaseAfterResumedPrepare},
		{seededbug.PassBehindLaterHolder, verify.P9, runReaderBehindPassingHolder},
		{seededbug.PassWithoutFloor, verify.P3, runCycleThroughPasser},
		{seededbug.CancelDelegatedCall, verify.P9, runCancelOfDelegatedCall},
		{seededbug.UnconsumedToken, verify.P5, runRollbackToCleanStop},
		{seededbug.TokenWithOldLog, verify.P5, runCleanRestartWithOldDisk},
	} {
		t.Run(string(testCase.bug), func(t *testing.T) {
			result := findScriptViolation(t, testCase.bug, testCase.body)
			require.Positive(t, result.Report.ViolationCounts[testCase.promise], "verify reports %v", result.Report.ViolationCounts)
		})
	}
}

func TestSeededBugsAreDetectedWithFiveReplicas(t *testing.T) {
	result := findScriptViolation(t, seededbug.NoRelay, runRestartBesideCutOffLeader, useFiveReplicas)
	require.Positive(t, result.Report.ViolationCounts[verify.P5], "verify reports %v", result.Report.ViolationCounts)
}

// TestSeededBugsAreDetected searches for a run in which verify reports the bug's promise and the
// oracle also fails, and requires that the same seed passes without the bug.
func TestSeededBugsAreDetected(t *testing.T) {
	const maxSeed = 2000
	for _, testCase := range []struct {
		bug     seededbug.Bug
		promise verify.Promise
		mode    Mode
	}{
		{seededbug.NoPin, verify.P1, ModeHealthy},
		{seededbug.MissingRecord, verify.P2, ModeHealthy},
		{seededbug.DroppedProbes, verify.P3, ModeHealthy},
		{seededbug.AckBeforeSync, verify.P5, ModeFaults},
		{seededbug.LostWrite, verify.P5, ModeHealthy},
		{seededbug.SkipCopyChunk, verify.P5, ModeFaults},
		{seededbug.TornSnapshot, verify.P5, ModeHealthy},
		{seededbug.NoCommitHold, verify.P5, ModeHealthy},
		{seededbug.HiddenEarlyWrite, verify.P5, ModeHealthy},
		{seededbug.ReclaimLostRead, verify.P5, ModeFaults},
		{seededbug.ConflictingGrant, verify.P6, ModeHealthy},
		{seededbug.EarlyRegrant, verify.P7, ModeHealthy},
		{seededbug.TimeoutAsDeadlock, verify.P8, ModeHealthy},
		{seededbug.UnavailableAsDeadlock, verify.P8, ModeFaults},
		{seededbug.KeepTriedLocks, verify.P9, ModeHealthy},
		{seededbug.SlowTxnKilled, verify.P9, ModeHealthy},
	} {
		t.Run(string(testCase.bug), func(t *testing.T) {
			seededbug.SetActive(testCase.bug)
			defer seededbug.SetActive("")
			runCount := 0
			for seed := uint64(1); seed <= maxSeed; seed++ {
				if p := drawPlan(newRandomSource(seed)); p.mode != testCase.mode || p.keepsClockSteps {
					continue
				}
				runCount++
				result := Run(seed, Options{Verify: true})
				if count := result.Report.ViolationCounts[testCase.promise]; count > 0 && slices.ContainsFunc(result.Violations, Violation.isNew) {
					t.Logf("run %d, seed %d: verify reports %v, the oracle %s", runCount, seed, result.Report.ViolationCounts, result.Violations[0].Promise)
					seededbug.SetActive("")
					checkRandomRun(t, new(Run(seed, Options{Verify: true})).Err())
					return
				}
			}
			t.Fatalf("none of %d runs has a violation of %s from verify and a finding from the oracle", runCount, testCase.promise)
		})
	}
}

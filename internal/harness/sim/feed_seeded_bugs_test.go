//go:build seededbugs

package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/verify"
)

func hasFinding(result Result, promise verify.Promise) bool {
	return slices.ContainsFunc(result.Violations, func(found Violation) bool { return found.Promise == promise })
}

func TestSeededBugsOfTheFeedAreDetectedInScripts(t *testing.T) {
	runWaitingPrepare := func(s *script) { runPrepareAcrossACut(s, func() {}) }
	for _, testCase := range []struct {
		bug     seededbug.Bug
		promise verify.Promise
		body    func(*script)
	}{
		{seededbug.NoPromise, FeedProgress, runWaitingPrepare},
		{seededbug.NoRestatement, FeedProgress, runWaitingPrepare},
		{seededbug.SingleIndex, FeedProgress, runWaitingPrepare},
		{seededbug.RestartAfterCut, FeedProgress, runExcludedIncrementFirst},
		{seededbug.PromiseAfterCommit, FeedSafety, runDecisionAfterLinkReset},
		{seededbug.UnstoredDecisionTimestamp, FeedSafety, runDecisionAfterLinkReset},
		{seededbug.PromiseFromClock, FeedSafety, runPromiseDuringCommit},
		{seededbug.UncorrectedSum, FeedSafety, runExcludedIncrementFirst},
		{seededbug.IgnoreRecovery, FeedProgress, runLossAfterARead},
		{seededbug.SkipMissingEntries, FeedSafety, runRebuiltReplicas},
		{seededbug.NoRetainedChanges, FeedProgress, runRebuiltReplicas},
	} {
		t.Run(string(testCase.bug), func(t *testing.T) {
			result := findScriptViolation(t, testCase.bug, testCase.body, useShortLogs)
			require.True(t, hasFinding(result, testCase.promise), result.Violations)
		})
	}
}

// The same seed must pass without the bug.
func TestSeededBugsOfTheFeedAreDetectedInRandomRuns(t *testing.T) {
	const maxSeed = 3000
	for _, testCase := range []struct {
		bug     seededbug.Bug
		promise verify.Promise
	}{
		{seededbug.ParticipantTimestamp, FeedSafety},
		{seededbug.ResolvePastPrepare, FeedSafety},
		{seededbug.ReplayIncluded, FeedSafety},
		{seededbug.RestateAppliedPrepares, FeedProgress},
		{seededbug.NoFeedHeartbeat, FeedProgress},
	} {
		t.Run(string(testCase.bug), func(t *testing.T) {
			defer seededbug.SetActive("")
			for seed := uint64(1); seed <= maxSeed; seed++ {
				if !drawPlan(newRandomSource(seed)).features.contains(featureFeeds) {
					continue
				}
				seededbug.SetActive(testCase.bug)
				if result := Run(seed, Options{}); hasFinding(result, testCase.promise) {
					t.Logf("seed %d: %v", seed, result.Violations)
					seededbug.SetActive("")
					checkRandomRun(t, new(Run(seed, Options{})).Err())
					return
				}
			}
			t.Fatalf("no run up to seed %d has a finding of %s", maxSeed, testCase.promise)
		})
	}
}

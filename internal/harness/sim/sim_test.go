package sim

import (
	"bytes"
	"errors"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/knownissue"
	"github.com/edgechase/edgechase/internal/verify"
)

func TestSeededRunsKeepAllPromisesAndReachAllRaces(t *testing.T) {
	// Any change to the engine changes what each seed does, so a fixed range could miss a rare race by chance.
	const minRunCount, maxRunCount = 200, 3000
	suite := Suite{FirstSeed: 1, RunCount: 40, WorkerCount: min(runtime.GOMAXPROCS(0), 8), OnFailure: func(err error) { checkRandomRun(t, err) }}
	coverage := Coverage{}
	for ; suite.FirstSeed <= minRunCount || suite.FirstSeed <= maxRunCount && len(coverage.ListUnreached()) > 0; suite.FirstSeed += suite.RunCount {
		coverage.addCounts(RunSuite(t.Context(), suite).Coverage)
	}
	require.Empty(t, coverage.ListUnreached())
}

// checkRandomRun takes Result.Err. A random run that meets a known issue is an expected failure, in a subtest of its own.
func checkRandomRun(t *testing.T, err error) {
	if !errors.Is(err, ErrKnownIssue) {
		assert.NoError(t, err)
		return
	}
	t.Run("known issue", func(t *testing.T) {
		knownissue.ExpectFailure(t, "see the finding", func(t require.TestingT) { require.NoError(t, err) })
	})
}

// In this seed, a victim's shard loses a paused leader and then its successor's disk. A change of the schedule can hide that.
func TestVerifyAcceptsAReleaseThatTheOracleHasSeen(t *testing.T) {
	result := Run(801024, Options{Verify: true})
	require.Empty(t, result.Violations)
	knownissue.ExpectIntermittentFailure(t, "verify reports a false P7", func(t require.TestingT) { require.NoError(t, result.Err()) })
}

func TestKnownIssueFailsARunAndHidesNoOtherFinding(t *testing.T) {
	w := newWorld(makeLocalNetworkPlan(3, 3), newRandomSource(0), Options{})
	w.reportClassifiedViolation(verify.P9, true, "known")
	require.ErrorIs(t, new(w.collectResult()).Err(), ErrKnownIssue)
	w.reportViolation(verify.P9, "other")
	err := new(w.collectResult()).Err()
	require.ErrorContains(t, err, "other")
	require.NotErrorIs(t, err, ErrKnownIssue)
}

func TestRunIsDeterministic(t *testing.T) {
	t.Parallel()
	digests := map[uint64]bool{}
	for seed := range uint64(20) {
		first := Run(seed, Options{})
		require.Equal(t, first, Run(seed, Options{}))
		require.NotContains(t, digests, first.Digest)
		digests[first.Digest] = true
	}
}

func TestTraceAndVerifyDoNotChangeTheRun(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		var trace bytes.Buffer
		require.Equal(t, Run(seed, Options{}).Digest, Run(seed, Options{Verify: true, Trace: &trace}).Digest)
		require.Contains(t, trace.String(), "LockRequest")
	}
}

func TestFailureNamesItsReplayCommand(t *testing.T) {
	result := Result{Seed: 42, Violations: []Violation{{Promise: verify.P1, Time: time.Second, Message: "example"}}}
	require.ErrorContains(t, result.Err(), "P1 at 1s: example")
	require.ErrorContains(t, result.Err(), "simulate --seed 42 --trace")
}

func BenchmarkRun(b *testing.B) {
	var seed, abortCount uint64
	for ; b.Loop(); seed++ {
		abortCount += Run(seed, Options{}).Coverage[counterAborts]
	}
	b.ReportMetric(float64(abortCount)/b.Elapsed().Seconds(), "aborts/s")
}

package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// proposeAtRate proposes commits for 2 s from start, each after voteLatency, and returns the time of the last.
func proposeAtRate(limit *stagingLimit, start time.Duration, rate int, voteLatency time.Duration) (now time.Duration) {
	for index := range 2 * rate {
		now = start + time.Duration(index)*time.Second/time.Duration(rate)
		limit.addProposal(now-voteLatency, now)
	}
	return now
}

func TestStagingLimitFollowsRateAndVoteLatency(t *testing.T) {
	for _, test := range []struct {
		rate          int
		voteLatency   time.Duration
		expectedCount int
	}{
		{100, 6 * time.Millisecond, minStagedCommits},
		{20_000, 6 * time.Millisecond, 360},
		{1000, 90 * time.Millisecond, 270},
		{20_000, 90 * time.Millisecond, maxStagedCommits},
	} {
		var limit stagingLimit
		now := proposeAtRate(&limit, time.Minute, test.rate, test.voteLatency)
		require.InDelta(t, test.expectedCount, limit.getMaxCount(now), 1)
		require.InDelta(t, test.expectedCount, limit.getMaxCount(now+stagingLimitLifetime/2), 1, "the limit changed while a vote was late")
		require.Equal(t, minStagedCommits, limit.getMaxCount(now+2*stagingLimitLifetime))
	}
}

func TestLateVoteRaisesTheStagingLimitByOneStep(t *testing.T) {
	var limit stagingLimit
	stagedAt := proposeAtRate(&limit, time.Minute, 100, 6*time.Millisecond)
	now := stagedAt + 700*time.Millisecond
	for range minStagedCommits {
		limit.addProposal(stagedAt, now)
	}
	limit.addProposal(now, now+stagingSampleInterval)
	require.LessOrEqual(t, limit.getMaxCount(now+stagingSampleInterval), stagingHeadroom*minStagedCommits)
}

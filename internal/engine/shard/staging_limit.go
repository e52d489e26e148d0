package shard

import "time"

const (
	// minStagedCommits is the limit of a shard that has proposed no staged commit for stagingLimitLifetime.
	minStagedCommits = 16
	// maxStagedCommits bounds the writers that one late vote can take with it, at any rate.
	maxStagedCommits = 1024
	// maxStagedBytes bounds the staged keys and values of a shard, which it proposes without waiting for credit.
	maxStagedBytes = 1 << 20
	// stagingHeadroom covers the bursts in which votes arrive, and lets a limit that is reached grow.
	stagingHeadroom = 3

	stagingSampleInterval = 25 * time.Millisecond
	stagingLimitLifetime  = time.Second
)

// stagingLimit bounds the staged commits of a table by a multiple of their rate times their wait for votes, which is
// their mean number (Little's law). Only proposed commits count, so the limit does not grow while a vote is late.
// The zero value allows minStagedCommits. See journal/staging-limit.md.
type stagingLimit struct {
	// measuredCount is the limit that the sample before sampleStart implies.
	measuredCount int
	sampleStart   time.Duration
	// totalWait is the time for which the commits that were proposed since sampleStart had been staged.
	totalWait time.Duration
}

func (l *stagingLimit) getMaxCount(now time.Duration) int {
	if now-l.sampleStart > stagingLimitLifetime {
		return minStagedCommits
	}
	return min(max(l.measuredCount, minStagedCommits), maxStagedCommits)
}

// addProposal counts a commit that was staged at stagedAt, and is proposed now.
func (l *stagingLimit) addProposal(stagedAt, now time.Duration) {
	l.totalWait += now - stagedAt
	if elapsed := now - l.sampleStart; elapsed >= stagingSampleInterval {
		// After a late vote, totalWait includes time from before the sample.
		meanCount := min(float64(l.totalWait)/float64(elapsed), float64(l.getMaxCount(now)))
		*l = stagingLimit{measuredCount: int(stagingHeadroom * meanCount), sampleStart: now}
	}
}

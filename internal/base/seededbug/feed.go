package seededbug

// Bugs of the change feed. Most are variants of spec/commit_timestamps.pml and spec/feed_cursors.pml.
const (
	ParticipantTimestamp      Bug = "participant-timestamp"       // P5: a participant's changes have a timestamp of its own clock
	UnstoredDecisionTimestamp Bug = "unstored-decision-timestamp" // P5: a repeated decision has the primary's current clock
	PromiseFromClock          Bug = "promise-from-clock"          // P5: a primary promises its clock, which no entry has yet
	PromiseAfterCommit        Bug = "promise-after-commit"        // P5: a primary gives a promise although it has the decision
	NoRestatement             Bug = "no-restatement"              // P5: a cut does not repeat the open prepares
	RestateAppliedPrepares    Bug = "restate-applied-prepares"    // P5: a cut repeats the prepares of the applied log, not of the proposed one
	NoFeedHeartbeat           Bug = "no-feed-heartbeat"           // liveness: an idle shard resolves no later timestamp
	NoPromise                 Bug = "no-promise"                  // liveness: a prepare stops the resolved timestamp until it ends

	SingleIndex        Bug = "single-index"         // P5: a cursor omits the entries of the open prepares
	RestartAfterCut    Bug = "restart-after-cut"    // liveness: a cursor forgets that it is before the seal, and is refused
	ReplayIncluded     Bug = "replay-included"      // P5: a commit between the cut and the seal is both in the snapshot and in the feed
	UncorrectedSum     Bug = "uncorrected-sum"      // P5: a sum before the seal lacks the included deltas that follow it
	ResolvePastPrepare Bug = "resolve-past-prepare" // P5: the resolved timestamp ignores the open prepares
	IgnoreRecovery     Bug = "ignore-recovery"      // P5: a cursor continues after a recovery that has lost entries
	NoRetainedChanges  Bug = "no-retained-changes"  // liveness: a replica keeps no entries for the feed, so cursors expire early
	SkipMissingEntries Bug = "skip-missing-entries" // P5: a replica skips the entries that it has not retained
)

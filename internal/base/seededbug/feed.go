package seededbug

// Bugs of the change feed. Most are variants of spec/commit_timestamps.pml and spec/feed_cursors.pml.
const (
	ParticipantTimestamp      Bug = "participant-timestamp"       // P5: a participant's changes have the bound of its own entry
	UnstoredDecisionTimestamp Bug = "unstored-decision-timestamp" // P5: a repeated decision has the primary's current clock
	PromiseFromClock          Bug = "promise-from-clock"          // P5: a primary promises its clock, which no entry has yet
	PromiseAfterCommit        Bug = "promise-after-commit"        // P5: a primary gives a promise although it has the decision
	NoRestatement             Bug = "no-restatement"              // P5: a cut does not repeat the open prepares
	RestateAppliedPrepares    Bug = "restate-applied-prepares"    // P5: a cut repeats the prepares of the applied log, not of the proposed one
	NoFeedHeartbeat           Bug = "no-feed-heartbeat"           // liveness: an idle shard resolves no later timestamp
	NoPromise                 Bug = "no-promise"                  // liveness: a prepare stops the resolved timestamp until it ends
)

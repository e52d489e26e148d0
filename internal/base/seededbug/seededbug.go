// Package seededbug names deliberate bugs, which show that the checkers can fail.
// They exist only in builds with the tag "seededbugs". In all others IsActive is
// the constant false, and the compiler removes each hook.
package seededbug

// Bug names one deliberate bug.
type Bug string

// The bugs. Each comment starts with the promise that the bug breaks.
const (
	NoPin                 Bug = "no-pin"                  // P1: pins defer no cancel, timeout or release
	MissingRecord         Bug = "missing-record"          // P2: waits are not recorded
	DroppedProbes         Bug = "dropped-probes"          // P3: coordinators forward no probe
	NoProbe               Bug = "no-probe"                // edge chasing: a suspected cycle is declared without a probe
	TwoVictims            Bug = "two-victims"             // P4: a resolver ignores pins for other victims
	AckBeforeSync         Bug = "ack-before-sync"         // P5: replicas acknowledge unsynced entries
	LostWrite             Bug = "lost-write"              // P5: a commit writes only one row per shard
	ConflictingGrant      Bug = "conflicting-grant"       // P6: a shared lock is granted over an exclusive one
	EarlyRegrant          Bug = "early-regrant"           // P7: a fence does not keep released rows closed
	TimeoutAsDeadlock     Bug = "timeout-as-deadlock"     // P8: LOCK_TIMEOUT is reported as DEADLOCK
	UnavailableAsDeadlock Bug = "unavailable-as-deadlock" // P8: UNAVAILABLE is reported as DEADLOCK
	SlowTxnKilled         Bug = "slow-txn-killed"         // P9: shards expire locks of live coordinators

	NoIntent              Bug = "no-intent"               // P4: a victim whose resolver failed may wait again
	TrustRestartedWitness Bug = "trust-restarted-witness" // P4: a replica that may have forgotten an intent lets a victim wait again
	ReclaimGrantedRow     Bug = "reclaim-granted-row"     // P6: a lock is reclaimed after another transaction has held the row
	ReclaimFromAnyEpoch   Bug = "reclaim-from-any-epoch"  // P6: a lock is reclaimed after two leader changes
	ReclaimRevoked        Bug = "reclaim-revoked"         // P6: a lock that the previous leader released is reclaimed
	ReclaimAfterLookup    Bug = "reclaim-after-lookup"    // P5: a lock is reclaimed after a lookup answered "not committed"
	ReclaimAfterCommit    Bug = "reclaim-after-commit"    // P5: a committed transaction reclaims its locks, and commits again
	ObeyOldOwner          Bug = "obey-old-owner"          // P5: a replaced coordinator can release locks

	TornSnapshot      Bug = "torn-snapshot"        // P5: a snapshot omits the commits that were in progress at its cut
	NoCommitHold      Bug = "no-commit-hold"       // P5: a commit starts although a snapshot has been told that it waits
	ReclaimAfterCut   Bug = "reclaim-after-cut"    // P5: a lock is reclaimed after a snapshot that did not know of it
	HiddenEarlyWrite  Bug = "hidden-early-write"   // P5: after an early release, the next holder reads the previous value
	EarlyReadOnlyVote Bug = "early-read-only-vote" // P5: reads are confirmed before their values are durable
	ReclaimLostRead   Bug = "reclaim-lost-read"    // P5: a lock is reclaimed although the value that was read is lost
	KeepTriedLocks    Bug = "keep-tried-locks"     // P9: a parallel call waits without returning its later locks
	NoRefusal         Bug = "no-refusal"           // P5: a pipelined call commits after a lookup answered "not committed"

	IgnoreLeaseExtension    Bug = "ignore-lease-extension"    // P1: a new leader waits only for the configured lease
	CommitBeforePredecessor Bug = "commit-before-predecessor" // P5: the reader of a staged write commits without waiting for it
	ReclaimStagedRead       Bug = "reclaim-staged-read"       // P5: a lock is reclaimed although the value that was read was only staged
	UnboundedStagingDepth   Bug = "unbounded-staging-depth"   // P9: one lost commit ends any number of the members of a chain

	ResumeSkipsVote         Bug = "resume-skips-vote"         // P5: a resumed commit confirms its reads before their values are durable
	LookupAbortsStaged      Bug = "lookup-aborts-staged"      // P9: a lookup ends a lock without its coordinator, and so aborts a staged commit
	IgnoreProposedWitnesses Bug = "ignore-proposed-witnesses" // P4: an intent counts although the proposed witness list does not cover it
	ReplacedResumeReleases  Bug = "replaced-resume-releases"  // P9: a replaced resume releases the locks of its successor
	FenceRevokesSurvivor    Bug = "fence-revokes-survivor"    // P9: a transaction that was fenced but not aborted cannot resume its commit
	UnconfirmedCancel       Bug = "unconfirmed-cancel"        // P5: an operator's cancel succeeds before it is replicated
	ProvisionalForAll       Bug = "provisional-for-all"       // P5: a value that is not durable goes to a caller that did not ask for it

	RepeatCommittedSteps Bug = "repeat-committed-steps" // P5: a pipelined call that commits during its resume runs again
	ResumeReleasedRead   Bug = "resume-released-read"   // P5: a pipelined call is resumed after its vote has released a row that it had read

	PassBehindLaterHolder Bug = "pass-behind-later-holder" // P9: readers pass a writer because of a holder that has itself passed it
	PassWithoutFloor      Bug = "pass-without-floor"       // P3: a reader that passes a writer does not learn the lock's rank

	LostDelta           Bug = "lost-delta"            // P5: a sum omits the increments that are proposed but not applied
	DoubledDelta        Bug = "doubled-delta"         // P5: a prepared increment is added twice
	IgnorePendingDeltas Bug = "ignore-pending-deltas" // P5: an increment is tested without the other pending ones
	HiddenDelta         Bug = "hidden-delta"          // P5: a reader does not see the increments that are not applied
	SnapshotTakesSum    Bug = "snapshot-takes-sum"    // P5: a snapshot has the deltas of transactions that it excludes

	AcceptLateDelegation Bug = "accept-late-delegation" // P5: a request that its recall has overtaken still stages its commit
	HoldWithoutRecall    Bug = "hold-without-recall"    // P5: a snapshot is told that a call waits although its primary may have staged it
	CancelDelegatedCall  Bug = "cancel-delegated-call"  // P9: a cancel aborts a call that its primary has staged

	IgnoreRequestRecord Bug = "ignore-request-record" // P5: a repeated idempotent call runs again
	UnrecordedFailure   Bug = "unrecorded-failure"    // P5: an idempotent call whose condition has failed can succeed when it is repeated
	StageEmptyRecord    Bug = "stage-empty-record"    // P5: a delegated add stages a request record without its result
	EarlyRecordExpiry   Bug = "early-record-expiry"   // P5: a request record is deleted within its retention

	LoadCanceledRestore Bug = "load-canceled-restore" // restore atomicity: a late request overrules the decision to cancel

	UnconsumedToken Bug = "unconsumed-token"   // P5: a restart token is valid for every later start
	TokenWithOldLog Bug = "token-with-old-log" // P5: a restart token is valid with any log
)

// SelectValue returns wrong if bug is active, and otherwise correct.
func SelectValue[T any](bug Bug, correct, wrong T) T {
	if IsActive(bug) {
		return wrong
	}
	return correct
}

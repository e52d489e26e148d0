package wire

// Kinds of messages to shards.
const (
	KindLockRequest Kind = iota + 1
	KindWithdrawal
	KindRelease
	KindLivenessReply
	KindCommitRequest
	KindDecision
	KindDecisionAck
	KindDecisionQuery
	KindOutcomeQuery
	KindShardDetection
	KindLeaderQuery
	KindBlockerReply
	KindClaim
	KindIntent
	KindIntentAck
	KindIntentReportRequest
	KindIntentReport
	KindSnapshotControl
	KindCommitHoldReply
	KindSnapshotRead
	KindRestoreRequest
	KindFailureQuery
	KindExpediteRequest
	KindRevocationRequest
	KindLivenessPong
	KindAbandonNotice
)

// Kinds of messages to coordinators.
const (
	KindLockReply Kind = iota + FirstCoordinatorKind
	KindCommitReply
	KindOutcomeReply
	KindLivenessQuery
	KindCoordinatorDetection
	KindRepeatRequest
	KindBlockerQuery
	KindWaitNotice
	KindClaimReply
	KindCommitHold
	KindFailureReply
	KindStallNotice
	KindMark
	KindWaiterNotice
	KindRevocationReply
	KindLivenessPing
	KindStagingCheck
)

// Kinds of messages to routers, and to the engine itself.
const (
	KindLeaderInfo Kind = iota + FirstRouterKind
	KindRedirect
	KindClockReading
	KindCallReply
	KindCreditMarker
	KindFragment
	KindLateLoopNotice
)

// The first kind of each range.
const (
	FirstCoordinatorKind Kind = 64
	FirstRouterKind      Kind = 96
	FirstHealthKind      Kind = 112
)

// IsHealth reports whether package health defines the messages of this kind.
func (k Kind) IsHealth() bool { return k >= FirstHealthKind && k < FirstReplicationKind }

// Kind implements Message.
func (*LockRequest) Kind() Kind { return KindLockRequest }

// Kind implements Message.
func (*Withdrawal) Kind() Kind { return KindWithdrawal }

// Kind implements Message.
func (*Release) Kind() Kind { return KindRelease }

// Kind implements Message.
func (*LivenessReply) Kind() Kind { return KindLivenessReply }

// Kind implements Message.
func (*CommitRequest) Kind() Kind { return KindCommitRequest }

// Kind implements Message.
func (*Decision) Kind() Kind { return KindDecision }

// Kind implements Message.
func (*DecisionAck) Kind() Kind { return KindDecisionAck }

// Kind implements Message.
func (*DecisionQuery) Kind() Kind { return KindDecisionQuery }

// Kind implements Message.
func (*OutcomeQuery) Kind() Kind { return KindOutcomeQuery }

// Kind implements Message.
func (*ShardDetection) Kind() Kind { return KindShardDetection }

// Kind implements Message.
func (*LeaderQuery) Kind() Kind { return KindLeaderQuery }

// Kind implements Message.
func (*LockReply) Kind() Kind { return KindLockReply }

// Kind implements Message.
func (*CommitReply) Kind() Kind { return KindCommitReply }

// Kind implements Message.
func (*OutcomeReply) Kind() Kind { return KindOutcomeReply }

// Kind implements Message.
func (*LivenessQuery) Kind() Kind { return KindLivenessQuery }

// Kind implements Message.
func (*CoordinatorDetection) Kind() Kind { return KindCoordinatorDetection }

// Kind implements Message.
func (*LeaderInfo) Kind() Kind { return KindLeaderInfo }

// Kind implements Message.
func (*Redirect) Kind() Kind { return KindRedirect }

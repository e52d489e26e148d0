package coordinator

import (
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/admission"
)

// transaction is one attempt. state.go has its lifecycle.
type transaction struct {
	id    model.TxnID
	owner model.Owner
	state state
	// outcome is OutcomeOpen until stateEnded.
	outcome model.Outcome
	// endDetail explains outcome.
	endDetail string
	// listIndex is the index in txnTable.list, until stateEnded.
	listIndex int32
	// begin is the time of the first call, which a reserved ID predates. After a resume it is a lower bound.
	begin model.Timestamp

	clientLink
	txnProfile
	callerLimits
	retryCounters
	lockProgress
	heldLocks
	commitProgress

	detection deadlock.Transaction
	ticket    admission.Ticket[*transaction]
	// resumption is valid while isResuming.
	resumption *resumption
	// failureLookup is set from a resume during a lock call until that call is granted.
	failureLookup *failureLookup
}

// clientLink connects a transaction to the session that gets its replies.
type clientLink struct {
	session *Session
	handle  uint64
	// sessionBacklog, unless it is nil, counts the transaction.
	sessionBacklog *sessionBacklog
	// isIDSent is set once a reply has carried the ID.
	isIDSent bool
	// isResumable means that the client keeps a copy of grants, and may resume the transaction on another node.
	isResumable bool
	// isSuspended means that the pipelined call has been answered without an outcome, and must not commit here.
	isSuspended bool
	// overlappingCallCount is the number of calls that the client made, wrongly, during the pending one.
	overlappingCallCount uint32
	// isReplaced is set once a later owner is known to have the transaction.
	isReplaced bool
}

// txnProfile describes a transaction to shards, which use it to order waits and to choose and report victims.
type txnProfile struct {
	label    string
	age      model.Timestamp
	priority uint8
}

// retryCounters counts the periodic checks at which a transaction's requests made no progress.
type retryCounters struct {
	// unreachableChecks counts the consecutive checks at which the pending call had no route.
	unreachableChecks int32
	// claimChecks counts the consecutive checks at which a claim was unanswered.
	claimChecks uint16
}

// lockProgress has the pending lock call, and what outlasts each call.
type lockProgress struct {
	// nextRequest numbers the pending lock request, or the next one. It never decreases, so
	// a late reply cannot match a later request.
	nextRequest uint32
	lockCount   int32
	// acceptsProvisional is pb.Call.AcceptsProvisional.
	acceptsProvisional bool
	// mayHaveLostWait is set until the next grant if an earlier request for the pending key may have been queued.
	mayHaveLostWait bool
	// call is valid while hasLockCall.
	call lockCall
	// inlineKeys and inlineKeyBytes back the keys of a short call.
	inlineKeys     [1]callKey
	inlineKeyBytes [24]byte
}

// commitProgress is the state of a commit, besides that of each participant.
type commitProgress struct {
	order orderPoint
	// commitDeadline, unless it is 0, is the time of the limit that the commit call has set.
	commitDeadline time.Duration
	// isStaged means that others may have read the writes of the pending commit. See stageCommit.
	isStaged bool
	// program is set for a pipelined call, and lockPoint once that has all its locks.
	program   *stepProgram
	lockPoint model.Timestamp
	// backlogBytes is the transaction's share of backlog, which is that of the Input of its last call.
	backlog      *commitBacklog
	backlogBytes int
	// primary is valid while isCommitting, and during a pipelined call.
	primary model.ShardID
}

package coordinator

import (
	"slices"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/admission"
)

// transaction is one attempt. It composes parts that keep their own invariants. Its methods are
// the queries below and the transitions in transitions.go, which involve several parts.
type transaction struct {
	id        model.TxnID
	owner     model.Owner
	lifecycle lifecycle
	client    clientLink
	profile   txnProfile
	limits    callerLimits
	retries   retryCounters
	requests  lockRequests
	// listIndex is the index in txnTable.list, until stateEnded.
	listIndex int32
	// isParked means that the periodic check skips the transaction; see parkedTxn.
	isParked bool
	// isShared is set by share.
	isShared bool
	// call is valid while hasLockCall.
	call         lockCall
	held         heldLocks
	commit       commitProgress
	pipeline     pipelinedCall
	backlogShare backlogShare
	detection    deadlock.Transaction
	ticket       admission.Ticket[*transaction]
	// resumption is valid while isResuming.
	resumption *resumption
	// failureLookup is set from a resume during a lock call until that call is granted.
	failureLookup *failureLookup
}

// share leaves the transaction to the garbage collector, so that the caller may keep it beyond its end. It accepts nil, and returns t.
// The memory of any other is reused once it has committed. txnTable.find and the lists of transactions call it.
func (t *transaction) share() *transaction {
	if t != nil {
		t.isShared = true
	}
	return t
}

// hasPendingCall reports whether the client waits for a reply.
func (t *transaction) hasPendingCall() bool {
	if t.lifecycle.isResuming() {
		return t.resumption.call != nil
	}
	return t.lifecycle.isDelayed() || t.lifecycle.hasLockCall() || t.lifecycle.hasCommitRequests()
}

// isTrying reports whether the lock call is in a tryRound. It is then queued nowhere.
func (t *transaction) isTrying() bool { return t.lifecycle.isLocking() && t.call.round != nil }

// mayBeQueued reports whether a shard may have received the pending lock request.
func (t *transaction) mayBeQueued() bool {
	return t.lifecycle.hasLockCall() && t.call.delivery != deliveryUnsent
}

// mayBeInCycle reports whether the transaction holds locks, and any epoch of a shard may have queued its pending key.
func (t *transaction) mayBeInCycle() bool {
	return (t.mayBeQueued() || t.requests.mayHaveLostWait && !t.isTrying()) && !t.held.isEmpty()
}

// listAwaitedShards yields the shards that have not answered the resume or the lock call.
func (t *transaction) listAwaitedShards(yield func(model.ShardID) bool) {
	if t.lifecycle.isResuming() {
		slices.Values(t.resumption.pendingShards)(yield)
	} else {
		t.call.listAwaitedShards(yield)
	}
}

// mayHaveCommitted reports whether the primary may have received the commit request, and has not answered it.
func (t *transaction) mayHaveCommitted() bool {
	if !t.lifecycle.isDeciding() {
		return false
	}
	primary := t.held.findParticipant(t.commit.primary)
	return primary.isCommitSent && !primary.hasAnswered()
}

func (t *transaction) isAwaitingRoute() bool {
	return t.lifecycle.isDelayed() && t.call.isAwaitingRoute
}

// isAwaited reports whether the current step of the commit waits for held.
func (t *transaction) isAwaited(held *participant) bool {
	if held.shard == t.commit.primary {
		return t.lifecycle.isDeciding() && !held.hasAnswered()
	}
	return (t.lifecycle.isPreparing() || t.lifecycle.isPreparingAhead()) && !held.hasAnswered()
}

func (t *transaction) hasAwaitedParticipant() bool {
	for index := range t.held.participants {
		if t.isAwaited(&t.held.participants[index]) {
			return true
		}
	}
	return false
}

// canExtendGracePeriod excludes a timeout or a cancel before the first lock, which ends with the outcome that its caller has requested.
func (t *transaction) canExtendGracePeriod() bool {
	return t.limits.expiry != 0 &&
		(t.lifecycle.isLocking() && t.call.noWait || t.lifecycle.hasLockCall() && !t.held.isEmpty() || t.lifecycle.isResuming() && !t.resumption.isCommit)
}

package coordinator

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/model"
)

// state is a transaction's position in its lifecycle. Only the become methods assign it.
//
//	              lock call             cancel
//	begin --> idle ---------> locking ---------> withdrawing
//	           |   <---------
//	           |   last grant
//	           |
//	           | commit              all but the primary have answered
//	           +--------> preparing -----------------------------------> deciding
//
// A pipelined call goes from locking to preparing. Before its last lock, it may pass through preparingAhead.
// A resumed transaction passes through resuming on its way to idle.
// A first lock call may pass through delayed on its way to locking. Every state leads to ended, which is final.
type state uint8

const (
	// stateIdle waits for the client's next call.
	stateIdle state = iota
	// stateDelayed waits for admission control, before the first lock request.
	stateDelayed
	// stateLocking waits for a shard to grant a lock request.
	stateLocking
	// stateWithdrawing waits for a shard to end a lock request. Only that shard knows whether
	// the transaction is already a deadlock victim, so its answer is the outcome.
	stateWithdrawing
	// statePreparing waits for every participant except the primary.
	statePreparing
	// stateDeciding waits for the primary, whose Raft entry is the decision.
	stateDeciding
	// stateResuming waits for the shards to accept this coordinator as the owner.
	stateResuming
	// statePreparingAhead waits for the prepares of a pipelined call that has yet to lock its last rows.
	statePreparingAhead
	// stateEnded has an outcome, which the client may not have read yet.
	stateEnded
)

func (s state) String() string {
	return [...]string{"idle", "delayed", "locking", "withdrawing", "preparing", "deciding", "resuming", "preparingAhead", "ended"}[s]
}

func (t *transaction) isIdle() bool        { return t.state == stateIdle }
func (t *transaction) isDelayed() bool     { return t.state == stateDelayed }
func (t *transaction) isLocking() bool     { return t.state == stateLocking }
func (t *transaction) isWithdrawing() bool { return t.state == stateWithdrawing }
func (t *transaction) isPreparing() bool   { return t.state == statePreparing }
func (t *transaction) isDeciding() bool    { return t.state == stateDeciding }
func (t *transaction) isResuming() bool    { return t.state == stateResuming }
func (t *transaction) hasEnded() bool      { return t.state == stateEnded }
func (t *transaction) hasLockCall() bool   { return t.isLocking() || t.isWithdrawing() }
func (t *transaction) isCommitting() bool  { return t.isPreparing() || t.isDeciding() }

func (t *transaction) isPreparingAhead() bool { return t.state == statePreparingAhead }

// hasCommitRequests reports whether the transaction waits for replies to commit requests.
func (t *transaction) hasCommitRequests() bool { return t.isCommitting() || t.isPreparingAhead() }

// hasPendingCall reports whether the client waits for a reply.
func (t *transaction) hasPendingCall() bool {
	return t.isDelayed() || t.hasLockCall() || t.hasCommitRequests() || t.isResuming() && t.resumption.call != nil
}

// isTrying reports whether the lock call is in a tryRound. It is then queued nowhere.
func (t *transaction) isTrying() bool { return t.isLocking() && t.call.round != nil }

// mayBeQueued reports whether a shard may have received the pending lock request.
func (t *transaction) mayBeQueued() bool { return t.hasLockCall() && t.call.delivery != deliveryUnsent }

// mayHaveCommitted reports whether the primary may have received the commit request, and has not answered it.
func (t *transaction) mayHaveCommitted() bool {
	if !t.isDeciding() {
		return false
	}
	primary := t.findParticipant(t.primary)
	return primary.isCommitSent && !primary.hasAnswered()
}

// becomeDelayed requires that the transaction holds no lock, so that it blocks nobody (P9).
func (t *transaction) becomeDelayed() {
	t.setState(stateDelayed, (t.isIdle() || t.isDelayed()) && len(t.participants) == 0)
}

func (t *transaction) becomeLocking() {
	t.setState(stateLocking, t.isIdle() || t.isDelayed() || t.isPreparingAhead() && !t.hasAwaitedParticipant())
}

func (t *transaction) becomeIdle() { t.setState(stateIdle, t.isLocking() || t.isResuming()) }

func (t *transaction) becomeResuming(progress *resumption) {
	t.resumption = progress
	t.setState(stateResuming, t.isIdle() && t.owner.Generation > 0)
}

func (t *transaction) becomeWithdrawing(requested model.Outcome) {
	t.setState(stateWithdrawing, t.isLocking() && t.mayBeQueued())
	t.call.withdrawalOutcome = requested
}

func (t *transaction) becomePreparing() {
	t.setState(statePreparing, (t.isIdle() || t.isLocking() && t.program != nil) && len(t.participants) > 0)
	t.expiry = 0 // The limit of a pipelined call applies to its locks.
}

func (t *transaction) becomePreparingAhead() {
	t.setState(statePreparingAhead, t.isLocking() && t.program != nil)
	t.expiry = 0
}

// becomeDeciding requires every other participant's answer. Without it, the primary could commit
// writes that another shard has not prepared, or reads whose locks were lost.
func (t *transaction) becomeDeciding() {
	t.setState(stateDeciding, t.isPreparing() && t.primary != noPrimary && !t.hasAwaitedParticipant())
}

func (t *transaction) becomeEnded(outcome model.Outcome) {
	isValid := !t.hasEnded() && outcome != model.OutcomeOpen
	if outcome == model.OutcomeCommitted {
		isValid = t.isCommitComplete()
	}
	t.setState(stateEnded, isValid)
	t.outcome = outcome
}

// isCommitComplete reports whether no shard remains to be asked before the transaction is committed.
func (t *transaction) isCommitComplete() bool {
	if t.isResuming() {
		return t.resumption.primary != noPrimary
	}
	if t.isIdle() {
		return len(t.participants) == 0
	}
	isLastStep := t.isDeciding() || t.isPreparing() && t.primary == noPrimary
	return isLastStep && !t.hasAwaitedParticipant()
}

func (t *transaction) setState(next state, isValid bool) {
	if !isValid {
		panic(fmt.Sprintf("transaction %s: invalid transition from %s to %s", t.id, t.state, next))
	}
	wasInCall := t.hasPendingCall()
	t.state = next
	if next != stateDelayed {
		t.leaveSessionBacklog()
	}
	if isSameCall := wasInCall && t.hasPendingCall(); !isSameCall {
		t.expiry = 0
	}
}

package coordinator

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/model"
)

// The become methods are the transitions of the diagram in state.go. Each asserts its precondition on all parts of the transaction.

// becomeDelayed requires that the transaction holds no lock, so that it blocks nobody (P9).
func (t *transaction) becomeDelayed() {
	t.setState(stateDelayed, (t.lifecycle.isIdle() || t.lifecycle.isDelayed()) && len(t.held.participants) == 0)
}

func (t *transaction) becomeLocking() {
	t.setState(stateLocking, t.lifecycle.isIdle() || t.lifecycle.isDelayed() || t.lifecycle.isPreparingAhead() && !t.hasAwaitedParticipant())
}

func (t *transaction) becomeIdle() {
	t.setState(stateIdle, t.lifecycle.isLocking() || t.lifecycle.isResuming())
}

func (t *transaction) becomeResuming(progress *resumption) {
	t.resumption = progress
	t.setState(stateResuming, t.lifecycle.isIdle() && t.owner.Generation > 0)
}

func (t *transaction) becomeWithdrawing(requested model.Outcome) {
	t.setState(stateWithdrawing, t.lifecycle.isLocking() && t.mayBeQueued())
	t.call.withdrawalOutcome = requested
}

func (t *transaction) becomePreparing() {
	t.setState(statePreparing, (t.lifecycle.isIdle() || t.lifecycle.isLocking() && t.pipeline.program != nil) && len(t.held.participants) > 0)
	t.limits.expiry = 0 // The limit of a pipelined call applies to its locks.
}

func (t *transaction) becomePreparingAhead() {
	t.setState(statePreparingAhead, t.lifecycle.isLocking() && t.pipeline.program != nil)
	t.limits.expiry = 0
}

// becomeDeciding requires every other participant's answer. Without it, the primary could commit
// writes that another shard has not prepared, or reads whose locks were lost.
func (t *transaction) becomeDeciding() {
	t.setState(stateDeciding, t.lifecycle.isPreparing() && t.commit.primary != noPrimary && !t.hasAwaitedParticipant())
}

func (t *transaction) becomeEnded(outcome model.Outcome) {
	isValid := !t.lifecycle.hasEnded() && outcome != model.OutcomeOpen
	if outcome == model.OutcomeCommitted {
		isValid = t.isCommitComplete()
	}
	t.setState(stateEnded, isValid)
	t.lifecycle.outcome = outcome
}

// isCommitComplete reports whether no shard remains to be asked before the transaction is committed.
func (t *transaction) isCommitComplete() bool {
	if t.lifecycle.isResuming() {
		return t.resumption.primary != noPrimary
	}
	if t.lifecycle.isIdle() {
		return len(t.held.participants) == 0
	}
	isLastStep := t.lifecycle.isDeciding() || t.lifecycle.isPreparing() && t.commit.primary == noPrimary
	return isLastStep && !t.hasAwaitedParticipant()
}

func (t *transaction) setState(next state, isValid bool) {
	if !isValid {
		panic(fmt.Sprintf("transaction %s: invalid transition from %s to %s", t.id, t.lifecycle.state, next))
	}
	wasInCall := t.hasPendingCall()
	t.lifecycle.state = next
	if next != stateDelayed {
		t.quotaShare.leave()
	}
	if isSameCall := wasInCall && t.hasPendingCall(); !isSameCall {
		t.limits.expiry = 0
	}
}

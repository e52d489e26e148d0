package coordinator

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/model"
)

// The become methods are the transitions of the diagram in lifecycle.go. Each asserts its precondition on the parts other than the lifecycle.

// becomeDelayed requires that the transaction holds no lock, so that it blocks nobody (P9).
func (t *transaction) becomeDelayed() {
	t.setState(stateDelayed, t.held.isEmpty())
}

func (t *transaction) becomeLocking() {
	t.setState(stateLocking, (!t.lifecycle.isPreparingAhead() || !t.hasAwaitedParticipant()) && (!t.lifecycle.isWithdrawing() || t.commit.isStaged))
}

func (t *transaction) becomeIdle() {
	t.setState(stateIdle, true)
}

func (t *transaction) becomeResuming(progress *resumption) {
	t.resumption = progress
	t.setState(stateResuming, t.owner.Generation > 0)
}

func (t *transaction) becomeWithdrawing(requested model.Outcome) {
	t.setState(stateWithdrawing, t.mayBeQueued() || t.mayBeInCycle())
	t.call.withdrawalOutcome = requested
}

func (t *transaction) becomePreparing() {
	t.setState(statePreparing, (t.lifecycle.isIdle() || t.pipeline.isPending()) && !t.held.isEmpty())
	t.limits.clearExpiry() // The limit of a pipelined call applies to its locks.
}

func (t *transaction) becomePreparingAhead() {
	t.setState(statePreparingAhead, t.pipeline.isPending())
	t.limits.clearExpiry()
}

// becomeDeciding requires every other participant's answer. Without it, the primary could commit
// writes that another shard has not prepared, or reads whose locks were lost.
func (t *transaction) becomeDeciding() {
	t.setState(stateDeciding, t.commit.hasPrimary() && !t.hasAwaitedParticipant())
}

func (t *transaction) becomeEnded(end ending) {
	t.setState(stateEnded, end.outcome != model.OutcomeOpen && (end.outcome != model.OutcomeCommitted || t.isCommitComplete()))
	t.lifecycle.setEnding(end)
}

// isCommitComplete reports whether no shard remains to be asked before the transaction is committed.
func (t *transaction) isCommitComplete() bool {
	if t.lifecycle.isResuming() {
		return t.resumption.primary != noPrimary
	}
	if t.lifecycle.isIdle() {
		return t.held.isEmpty()
	}
	isLastStep := t.lifecycle.isDeciding() || t.lifecycle.isPreparing() && !t.commit.hasPrimary()
	return isLastStep && !t.hasAwaitedParticipant()
}

func (t *transaction) setState(next state, meetsPrecondition bool) {
	wasInCall := t.hasPendingCall()
	if !meetsPrecondition || !t.lifecycle.tryEnter(next) {
		panic(fmt.Sprintf("transaction %s: invalid transition from %s to %s", t.id, t.lifecycle.state, next))
	}
	if t.isParked {
		t.client.session.coordinator.txns.unparkTxn(t)
	}
	if isSameCall := wasInCall && t.hasPendingCall(); !isSameCall {
		t.limits.clearExpiry()
	}
}

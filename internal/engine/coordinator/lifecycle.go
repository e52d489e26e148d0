package coordinator

import (
	"github.com/edgechase/edgechase/internal/base/model"
)

// state is a transaction's position in its lifecycle. Only lifecycle.tryEnter assigns it.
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
// It returns from withdrawing to locking if its primary has staged it with the last grant.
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
	// stateRecycled marks the content of txnTable.pool in tests.
	stateRecycled
)

func (s state) String() string {
	return [...]string{"idle", "delayed", "locking", "withdrawing", "preparing", "deciding", "resuming", "preparingAhead", "ended"}[s]
}

// lifecycle is the state of a transaction, and the outcome that it has ended with.
type lifecycle struct {
	// endDetail explains outcome.
	endDetail string
	state     state
	// outcome is OutcomeOpen until stateEnded.
	outcome model.Outcome
}

func (l *lifecycle) getState() state {
	if l.state == stateRecycled {
		panic("a transaction was kept without a call of share")
	}
	return l.state
}

func (l *lifecycle) isIdle() bool        { return l.getState() == stateIdle }
func (l *lifecycle) isDelayed() bool     { return l.getState() == stateDelayed }
func (l *lifecycle) isLocking() bool     { return l.getState() == stateLocking }
func (l *lifecycle) isWithdrawing() bool { return l.getState() == stateWithdrawing }
func (l *lifecycle) isPreparing() bool   { return l.getState() == statePreparing }
func (l *lifecycle) isDeciding() bool    { return l.getState() == stateDeciding }
func (l *lifecycle) isResuming() bool    { return l.getState() == stateResuming }
func (l *lifecycle) hasEnded() bool      { return l.getState() == stateEnded }
func (l *lifecycle) hasLockCall() bool   { return l.isLocking() || l.isWithdrawing() }
func (l *lifecycle) isCommitting() bool  { return l.isPreparing() || l.isDeciding() }

func (l *lifecycle) isPreparingAhead() bool { return l.getState() == statePreparingAhead }

// hasCommitRequests reports whether the transaction waits for replies to commit requests.
func (l *lifecycle) hasCommitRequests() bool { return l.isCommitting() || l.isPreparingAhead() }

// canEnter reports whether the diagram has a transition from the current state to next.
func (l *lifecycle) canEnter(next state) bool {
	switch next {
	case stateIdle:
		return l.isLocking() || l.isResuming()
	case stateDelayed:
		return l.isIdle() || l.isDelayed()
	case stateLocking:
		return l.isIdle() || l.isDelayed() || l.isPreparingAhead() || l.isWithdrawing()
	case stateWithdrawing, statePreparingAhead:
		return l.isLocking()
	case statePreparing:
		return l.isIdle() || l.isLocking()
	case stateDeciding:
		return l.isPreparing()
	case stateResuming:
		return l.isIdle()
	default:
		return !l.hasEnded()
	}
}

// tryEnter changes the state to next, or returns false if that transition is invalid.
func (l *lifecycle) tryEnter(next state) bool {
	if !l.canEnter(next) {
		return false
	}
	l.state = next
	return true
}

func (l *lifecycle) setEnding(end ending) { l.outcome, l.endDetail = end.outcome, end.detail }

// getEnding requires hasEnded. It has only the outcome and the detail.
func (l *lifecycle) getEnding() ending { return ending{outcome: l.outcome, detail: l.endDetail} }

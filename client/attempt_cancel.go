package client

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// ErrCancelUnconfirmed accompanies ErrCanceled if a lock call returned before its node or shard confirmed the end of its wait.
// The transaction never commits. Until the cancel reaches the shard, a cycle through that wait still exists, and can get a victim.
var ErrCancelUnconfirmed = errors.New("the end of the lock wait is not confirmed")

// cancelConfirmationTimeout bounds the wait of a canceled lock call whose node responds. It exceeds the longest pin and its round trips.
const cancelConfirmationTimeout = 3 * time.Second

// makeCancelError returns the error of a canceled call whose reply is nil, or has an outcome for which mayFollowCancel.
func makeCancelError(canceledErr error, reply *pb.Reply) error {
	outcome := reply.GetOutcome()
	isUnconfirmed := reply == nil || outcome == pb.Outcome_OUTCOME_LOCK_LOST || outcome == pb.Outcome_OUTCOME_UNAVAILABLE || outcome == pb.Outcome_OUTCOME_UNKNOWN
	if isUnconfirmed && errors.Is(canceledErr, ErrCanceled) {
		return fmt.Errorf("%w: %w", canceledErr, ErrCancelUnconfirmed)
	}
	return canceledErr
}

// mayFollowCancel reports whether a cancel can cause outcome. A call that the cancel has overtaken is invalid,
// and one that its abandonment or lookup has overtaken has lost its locks. A cancel that no shard confirms ends as UNAVAILABLE.
func mayFollowCancel(outcome pb.Outcome) bool {
	return outcome == pb.Outcome_OUTCOME_CANCELED || outcome == pb.Outcome_OUTCOME_INVALID_ARGUMENT || outcome == pb.Outcome_OUTCOME_LOCK_LOST ||
		outcome == pb.Outcome_OUTCOME_UNAVAILABLE
}

// cancel makes the awaited call, or else the next, end with cause, unless the node has already ended the transaction. A call that takes locks
// still gets the node's answer, because its wait may be pinned, and the transaction may already be a victim. It waits for up to timeout.
func (a *attempt) cancel(cause error, timeout time.Duration) {
	if a.cancelErr != nil {
		return
	}
	switch a.cancelErr = cause; {
	case a.isAwaitingReply() && (a.isCallInactive || a.stopWait != nil):
		a.cancelCall()
		a.abandonCall()
	case a.isAwaitingGrant():
		a.waitForCancelReply(time.Now().Add(timeout))
	default:
		a.sendCancel()
	}
}

// interruptCall is cancel for a caller that must return soon. A commit or rollback that has been sent is not canceled.
// Its grace period keeps most deadlines from causing an unknown outcome.
func (a *attempt) interruptCall(cause error) {
	if !a.isAwaitingReply() || a.isAwaitingGrant() || a.isCallInactive {
		a.cancel(cause, cancelConfirmationTimeout)
		return
	}
	a.cancelErr = cmp.Or(a.cancelErr, cause)
	a.scheduleForCall(replyGracePeriod, a.abandonCall)
}

// waitForCancelReply abandons the call once its node is silent, or at deadline. Only the reply confirms the end of its wait.
// The lookup of a pipelined call would have to wait for the same commit, and could overtake the cancel and end the call as LOCK_LOST on that node.
func (a *attempt) waitForCancelReply(deadline time.Time) {
	a.cancelCall()
	a.scheduleForCall(min(a.stream.roundTrips.getSilenceTimeout(replyGracePeriod), time.Until(deadline)), func() {
		if a.hasNodeRespondedSinceCancel() && time.Now().Before(deadline) {
			a.waitForCancelReply(deadline)
		} else {
			a.abandonCall()
		}
	})
}

// postExpiry ends the call of expired, if it is still awaited. It is safe on any goroutine.
func (a *attempt) postExpiry(expired *watchdog) {
	a.executor.postCallback(func() {
		if a.watchdog == expired && a.isAwaitingReply() {
			a.cancelErr = cmp.Or(a.cancelErr, errNoAnswer)
			a.cancelCall()
			a.abandonCall()
		}
	})
}

// abandonCall completes the awaited call, if there is one, without a reply.
func (a *attempt) abandonCall() {
	switch a.stopWaiting(); {
	case !a.isAwaitingReply():
	case a.stream == nil:
		a.end(nil, a.cancelErr)
	case a.isCallInactive && a.awaited != pb.Operation_OPERATION_ROLLBACK: // A suspended call still waits, and its cancel gets no reply.
		a.abandon(makeCancelError(cmp.Or(a.cancelErr, a.stream.connection.makeLossError(ErrLockLost)), nil))
	default:
		if a.awaited != pb.Operation_OPERATION_COMMIT { // An evacuated node may still run it.
			a.sendCancel()
		}
		a.handleReply(nil)
	}
}

func (a *attempt) sendCancel() {
	if a.stream != nil {
		a.stream.sendCancel(a.handle)
	}
}

// cancelCall is sendCancel for an awaited call. Its ping shows whether the node runs, because the reply can wait behind values.
func (a *attempt) cancelCall() {
	if a.stream != nil {
		a.responseCountAtCancel = a.stream.connection.responseCount.Load()
		a.sendCancel()
		a.stream.sendPing()
	}
}

func (a *attempt) hasNodeRespondedSinceCancel() bool {
	return a.stream.connection.responseCount.Load() > a.responseCountAtCancel && a.stream.connection.ctx.Err() == nil
}

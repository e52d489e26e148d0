package client

import (
	"context"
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

// waitForCancelReply returns the reply to a call after cancelCall, or nil once the node is silent or cancelConfirmationTimeout has passed.
func (t *Txn) waitForCancelReply(ctx context.Context) *pb.Reply {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelConfirmationTimeout)
	defer cancel()
	for {
		period, cancelPeriod := context.WithTimeout(ctx, t.stream.roundTrips.getSilenceTimeout(replyGracePeriod))
		reply, isInterrupted := t.waitForReply(period.Done(), nil)
		cancelPeriod()
		if !isInterrupted || ctx.Err() != nil || !t.hasNodeRespondedSinceCancel() {
			return reply
		}
		t.cancelCall()
	}
}

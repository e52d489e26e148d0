package client

import (
	"cmp"
	"fmt"
	"strings"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/failover"
)

// queuedReply is on its way from a stream's receiver to the executor of its attempt.
type queuedReply struct {
	streamHandle
	attempt *attempt
	encoded []byte
}

// deliver does nothing if the attempt has left that handle. It decodes into reused, which then points into r.encoded.
func (r *queuedReply) deliver(reused *pb.Reply) {
	a, reply := r.attempt, reused
	if a.stream != r.stream || a.handle != r.handle || !a.isAwaitingReply() {
		return
	}
	reply.ResetVT()
	err := reply.UnmarshalVTUnsafe(r.encoded)
	if outcome := reply.Outcome; outcome != pb.Outcome_OUTCOME_UNSPECIFIED && outcome != pb.Outcome_OUTCOME_COMMITTED {
		reply = new(pb.Reply) // The error of a failure outlives r.encoded.
		err = reply.UnmarshalVT(r.encoded)
		failover.AcceptPresumedOutcome(reply)
	}
	if err != nil {
		r.stream.connection.close(fmt.Errorf("malformed reply: %w", err))
		return
	}
	a.handleReply(reply)
}

// handleReply completes the awaited call. reply is nil if it was lost, and the call cannot be repeated.
func (a *attempt) handleReply(reply *pb.Reply) {
	switch a.awaited {
	case pb.Operation_OPERATION_COMMIT:
		a.handleCommitReply(reply)
	case pb.Operation_OPERATION_COMMIT_STEPS:
		a.handleStepsReply(reply)
	case pb.Operation_OPERATION_ROLLBACK:
		a.recordOutcomeReply(reply)
		a.hasUnconfirmedRollback = reply.GetOutcome() != pb.Outcome_OUTCOME_ROLLED_BACK
		a.end(nil, nil)
	default:
		a.handleLockReply(reply)
	}
}

func (a *attempt) handleLockReply(reply *pb.Reply) {
	a.applyIdentity(reply)
	switch {
	case reply == nil || reply.Outcome != pb.Outcome_OUTCOME_UNSPECIFIED || a.cancelErr != nil:
		a.end(nil, a.convertFailure(reply))
	case len(reply.Rows) != a.keyCount && !hasKeyedRows(a.awaited):
		a.abandon(fmt.Errorf("%w: reply has %d rows for %d keys", ErrUnavailable, len(reply.Rows), a.keyCount))
	default:
		a.resume.AddGrant(reply.ResumeState)
		a.startIdlePeriod()
		a.cancelOnPreviousNodes()
		a.lockPoint, a.isProvisional, a.hasMoreRows = reply.LockPoint, a.isProvisional || reply.Provisional, reply.HasMore
		if len(reply.ContendedKey) > 0 {
			a.contendedKey = append(a.contendedKey[:0], reply.ContendedKey...)
			a.recordContention(reply)
		}
		a.finishCall(nil)
		a.receiver.handleResult(reply.Rows, nil)
	}
}

func (a *attempt) applyIdentity(reply *pb.Reply) {
	if reply.GetTxnId() != "" {
		a.setID(strings.Clone(reply.TxnId))
		a.options.Age = cmp.Or(reply.Age, a.options.Age)
		a.recordFirstReply(reply)
	}
}

// convertFailure returns the error of a call that has written nothing. reply is nil if it was lost, and is a grant only after a cancel.
func (a *attempt) convertFailure(reply *pb.Reply) error {
	a.recordOutcomeReply(reply)
	switch outcome := reply.GetOutcome(); {
	case a.cancelErr != nil && (outcome == pb.Outcome_OUTCOME_UNSPECIFIED || mayFollowCancel(outcome)):
		return makeCancelError(a.cancelErr, reply)
	case reply == nil:
		return makeCancelError(a.stream.connection.makeLossError(ErrUnavailable), nil)
	case outcome == pb.Outcome_OUTCOME_UNKNOWN:
		return ErrUnavailable
	default:
		return makeReplyError(reply)
	}
}

func (a *attempt) handleCommitReply(reply *pb.Reply) {
	switch {
	case reply.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED:
		a.end(nil, nil)
	case failover.NeedsLookup(reply, a.primaryKey):
		a.resolveCommit(func(err error) { a.end(nil, err) })
	default:
		a.end(nil, cmp.Or(a.cancelErr, a.convertFailure(reply)))
	}
}

func (a *attempt) handleStepsReply(reply *pb.Reply) {
	a.applyIdentity(reply)
	a.recordContention(reply)
	switch a.lockPoint = reply.GetLockPoint(); {
	case failover.IsSuspension(reply): // Its node never continues the call, even if that is no longer avoided.
		a.isCallInactive = true
		a.continueElsewhere()
	case reply.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED && len(reply.Rows) > 0:
		a.end(reply.Rows, nil)
	case reply.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED: // It repeats a call that its previous node had committed.
		a.end(a.inferRows())
	case failover.NeedsLookup(reply, a.primaryKey):
		a.resolveSteps(reply)
	default:
		a.failSteps(reply, a.convertFailure(reply))
	}
}

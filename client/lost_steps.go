package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/failover"
)

// ErrRowsLost means that a pipelined call has committed, but that the rows which it read or added to were lost with its
// reply. The error is also an *UnknownOutcomeError, so that a caller which handles only that does not repeat the call.
var ErrRowsLost = errors.New("the transaction committed, but the reply with its rows was lost")

type rowsLostError struct{ unknown UnknownOutcomeError }

func (e *rowsLostError) Error() string {
	return fmt.Sprintf("%v (transaction %s)", ErrRowsLost, e.unknown.TxnID)
}

func (e *rowsLostError) Unwrap() []error { return []error{ErrRowsLost, &e.unknown} }

// abandonSteps prepares the lookup of a pipelined call. That has no answer while the call still waits for a lock.
// If isNodeRunning, that node ends the call as CANCELED. A notice to the primary could overtake the cancel, and cause LOCK_LOST there.
func (t *Txn) abandonSteps(isNodeRunning bool, primaryKey string) {
	t.sendCancel()
	if t.id == "" {
		t.setID(t.getReservedID())
	}
	if isNodeRunning || primaryKey == "" || t.id == "" {
		return
	}
	if target := t.client.pool.routes.Load().chooseResumeStream(t.stream); target != nil {
		target.sendCall(failover.MakePrimaryAbandonCall(t.id, primaryKey))
	}
}

// resolveSteps returns the result of a pipelined call with writes whose outcome no reply has reported.
func (t *Txn) resolveSteps(ctx context.Context, failed *stream, primaryKey string, steps []*pb.Step) ([]Row, error) {
	if t.id == "" { // Each pipelined call that is sent has a reserved ID.
		return nil, fmt.Errorf("%w: the call ended before it was sent", ErrLockLost)
	}
	if err := t.resolveCommit(ctx, failed, primaryKey); err != nil {
		return nil, err
	}
	return t.inferRows(primaryKey, steps)
}

// isCommittedWithoutRows reports whether reply answers the repetition of a call that its previous node had committed.
func isCommittedWithoutRows(reply *pb.Reply) bool {
	return reply.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED && len(reply.Rows) == 0
}

// inferRows returns the result of a committed call, if its steps alone determine that.
func (t *Txn) inferRows(primaryKey string, steps []*pb.Step) ([]Row, error) {
	rows := make([]Row, len(steps))
	for index, step := range steps {
		switch StepKind(step.Kind) {
		case StepPut, StepExpect, StepExpectExists, StepIncrement:
			rows[index].Exists = true
		case StepDelete, StepExpectAbsent:
		default:
			return nil, &rowsLostError{UnknownOutcomeError{TxnID: t.id, FirstWriteKey: primaryKey}}
		}
	}
	return rows, nil
}

func (t *Txn) canBeginAgain() bool { return t.resume.CanBeginAgain() && t.stream.supportsResume() }

// prepareNewBegin makes the next call begin a transaction with a new ID.
func (t *Txn) prepareNewBegin() {
	t.resume.AddPreviousID(t.getKnownID())
	_ = t.end(nil)
	t.id = ""
	t.resume.BeginAgain()
}

// handleLostSteps resolves a pipelined call without a known outcome, and repeats it if canBeginAgain.
func (t *AsyncTxn) handleLostSteps(reply *pb.Reply) {
	call, limit, failed := t.decodeCall(), t.state.watchdog, t.state.stream
	canBeginAgain, lossErr := t.state.canBeginAgain(), t.state.makeCommitError(reply)
	t.state.stopWatchdog()
	t.state.abandonSteps(reply != nil, t.firstWriteKey)
	t.state.resume.Disable()
	go func() {
		rows, err := []Row(nil), lossErr
		if t.firstWriteKey != "" {
			rows, err = t.state.resolveSteps(context.Background(), failed, t.firstWriteKey, call.Steps)
		}
		t.pipeline.post(func() {
			if IsRetryable(err) && t.state.stream != nil {
				t.state.releaseAbandonedCall(call)
			}
			if IsRetryable(err) && t.isCanceled { // The lookup has ended it, which its caller asked for.
				err = makeCancelError(ErrCanceled, reply)
			}
			if !canBeginAgain || !IsRetryable(err) || limit.hasReachedLimit() {
				t.endWithRows(rows, err)
				return
			}
			t.beginStepsAgain(call, limit.getRemainingLimit())
		})
	}()
}

func (t *AsyncTxn) decodeCall() *pb.Call {
	call := new(pb.Call)
	_ = call.UnmarshalVT(t.encodedCall) // keepCall has encoded it.
	return call
}

func (t *AsyncTxn) beginStepsAgain(call *pb.Call, limit LockOption) {
	call.FirstSentAt = t.state.resume.CallTime
	t.pipeline.handles.freeHandle(t.state.handle)
	t.state.prepareNewBegin()
	t.startLockingCall(call, cmp.Or(t.firstWriteKey, string(call.Steps[0].Key)), limit)
}

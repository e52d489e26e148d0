package client

import (
	"cmp"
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

// resolveSteps looks up a pipelined call with writes whose outcome reply, which may be nil, does not report.
func (a *attempt) resolveSteps(reply *pb.Reply) {
	a.sendCancel()                           // The lookup has no answer while the call still waits for a lock.
	if a.setID(a.getKnownID()); a.id == "" { // Each pipelined call that is sent has a reserved ID.
		a.failSteps(reply, fmt.Errorf("%w: the call ended before it was sent", ErrLockLost))
		return
	}
	// A running node ends the call as CANCELED. A notice to the primary could overtake the cancel, and cause LOCK_LOST there.
	if isNodeRunning := reply != nil || a.cancelErr != nil && a.hasNodeRespondedSinceCancel(); !isNodeRunning {
		a.sendToOtherNode(failover.MakePrimaryAbandonCall(a.id, a.primaryKey))
	}
	a.resolveCommit(func(err error) {
		if err == nil {
			a.end(a.inferRows())
		} else {
			a.failSteps(reply, err)
		}
	})
}

// failSteps ends a pipelined call with err, unless a failure has caused that and the call can begin again. reply may be nil.
func (a *attempt) failSteps(reply *pb.Reply, err error) {
	if errors.Is(err, ErrLockLost) {
		err = cmp.Or(makeCancelError(a.cancelErr, reply), err)
	}
	isLost := failover.IsLoss(reply) && IsRetryable(err)
	if failover.IsOutcomeUnknown(reply) && (isLost || errors.Is(err, ErrCanceled) && !a.hasNodeRespondedSinceCancel()) {
		a.releaseAbandonedCall(a.decodeCall())
	}
	if !isLost || a.cancelErr != nil || !a.resume.CanBeginAgain() || a.watchdog.hasReachedLimit() {
		a.end(nil, err)
		return
	}
	a.resume.AddPreviousID(a.getKnownID())
	a.leaveStream()
	a.resume.BeginAgain()
	call := a.decodeCall()
	a.id, a.isResolving, call.FirstSentAt = "", false, a.resume.CallTime
	a.keepCall(call)
	a.sendLockingCall(call, cmp.Or(a.primaryKey, string(call.Steps[0].Key)))
}

// inferRows returns the result of the committed pipelined call, if its steps alone determine that.
func (a *attempt) inferRows() (rows []*pb.Row, err error) {
	for _, step := range a.decodeCall().Steps {
		switch StepKind(step.Kind) {
		case StepPut, StepExpect, StepExpectExists, StepIncrement:
			rows = append(rows, &pb.Row{Exists: true})
		case StepDelete, StepExpectAbsent:
			rows = append(rows, new(pb.Row))
		default:
			return nil, &rowsLostError{UnknownOutcomeError{TxnID: a.id, FirstWriteKey: a.primaryKey}}
		}
	}
	return rows, nil
}

package client

import (
	"cmp"
	"errors"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/failover"
	"github.com/edgechase/edgechase/internal/base/model"
)

// streamHandle names a transaction on one node.
type streamHandle struct {
	stream *stream
	handle uint64
}

func (a *attempt) getPendingCall() failover.PendingCall {
	return failover.PendingCall{Operation: a.awaited, IsInactive: a.isCallInactive && a.isAwaitingReply(), IsCanceled: a.cancelErr != nil}
}

// continueElsewhere follows the failure of the stream, or the suspension of the awaited call. It also moves
// an attempt between its calls, before the shards expire its failed coordinator.
func (a *attempt) continueElsewhere() {
	tryResume := func(current *routes) (isDone bool) {
		if a.resume.CanRepeat(a.getPendingCall()) {
			return a.sendResume(current)
		}
		a.abandonCall()
		return true
	}
	if tried := a.client.pool.routes.Load(); !a.isResolving && !tryResume(tried) && a.stopWait == nil {
		a.retryWithNextRoutes(tried, time.Now().Add(a.client.options.NodeTimeout), tryResume, a.abandonResume)
	}
}

// abandonResume takes the error that has ended the wait for a usable node.
func (a *attempt) abandonResume(waitErr error) {
	if errors.Is(waitErr, ErrClosed) {
		a.cancelErr = cmp.Or(a.cancelErr, waitErr)
	}
	a.abandonCall()
}

// startMove leaves a node that still answers, if that cannot fail.
func (a *attempt) startMove() {
	switch move := a.resume.SelectMove(a.getPendingCall()); {
	case a.isResolving:
	case move == failover.MoveByResume:
		a.sendResume(a.client.pool.routes.Load())
	case move == failover.MoveBySuspension:
		a.stream.sendCall(&pb.Call{Handle: a.handle, Operation: pb.Operation_OPERATION_SUSPEND})
	}
}

// sendResume repeats the awaited call, if there is one, on another stream. It returns false if none is usable.
func (a *attempt) sendResume(current *routes) (isSent bool) {
	target := current.chooseMoveTarget(a)
	if target == nil {
		return false
	}
	call, beginsAgain := &pb.Call{Operation: pb.Operation_OPERATION_RESUME}, a.resume.MustCancelOnPreviousNode()
	if a.isAwaitingReply() {
		call = a.decodeCall()
	}
	if beginsAgain {
		a.resume.AddPreviousID(a.getKnownID())
	}
	a.setBeginFields(call)
	if a.resume.SetResumeFields(call, a.id); !target.addAttempt(a, call) {
		return false
	}
	if beginsAgain {
		a.sendCancel()
		a.releaseAbandonedCall(call)
	} else {
		a.previousHandles = append(a.previousHandles, streamHandle{a.stream, a.handle})
		a.stream.connection.movedTxnCount.Add(1)
	}
	a.stopWaiting()
	a.stream.removeAttempt(a.handle)
	a.stream, a.handle, a.isCallInactive = target, call.Handle, false
	a.resumeNode, _ = model.SplitCoordinatorID(target.placement.Load().GetReservedIds().GetCoordinator())
	a.watchdog.setStream(target)
	return true
}

// cancelOnPreviousNodes ends the copies that resumes have left, of which no shard tells their nodes. It must follow a grant from
// the current node, or the attempt's end. Before that, a shard that the resume has not reached would obey their releases.
func (a *attempt) cancelOnPreviousNodes() {
	for _, previous := range a.previousHandles {
		previous.stream.sendCancel(previous.handle)
		previous.stream.connection.movedTxnCount.Add(-1)
	}
	a.previousHandles = nil
}

// releaseAbandonedCall has another node free the rows of call, which the attempt has sent and can never commit.
// They would otherwise stay locked for timers.coordinator if its node has failed.
func (a *attempt) releaseAbandonedCall(call *pb.Call) {
	if id := a.getKnownID(); id != "" {
		a.sendToOtherNode(a.resume.MakeAbandonCall(id, call))
	}
}

// sendToOtherNode sends a call without a handle, if any node is usable.
func (a *attempt) sendToOtherNode(call *pb.Call) {
	if target := a.client.pool.routes.Load().chooseResumeStream(a.stream); target != nil {
		target.sendCall(call)
	}
}

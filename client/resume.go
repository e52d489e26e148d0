package client

import (
	"context"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/failover"
	"github.com/edgechase/edgechase/internal/base/model"
)

func (t *Txn) canResume() bool { return t.canRepeat(failover.PendingCall{}) }

func (t *Txn) canRepeat(call failover.PendingCall) bool {
	return t.resume.CanRepeat(call) && t.stream.supportsResumeOf(call)
}

// setResumeFields makes call the first of the transaction on another stream.
func (t *Txn) setResumeFields(call *pb.Call) {
	if t.resume.MustCancelOnPreviousNode() {
		t.resume.AddPreviousID(t.getKnownID())
	}
	t.setBeginFields(call)
	if failover.TakesLocks(call) {
		t.setLimit(call)
	}
	t.resume.SetResumeFields(call, t.id)
}

// replaceStream binds the transaction to target, which has counted it and queued call.
func (t *Txn) replaceStream(target *stream, call *pb.Call) {
	if t.resume.MustCancelOnPreviousNode() {
		t.sendCancel()
		t.releaseAbandonedCall(call)
	} else {
		t.previousHandles = append(t.previousHandles, streamHandle{t.stream, t.handle})
		t.stream.connection.movedTxnCount.Add(1)
	}
	t.stream.removeTxn(t)
	t.stream, t.handle, t.reservedSequence = target, call.Handle, call.TxnSequence
	t.resumeNode, _ = model.SplitCoordinatorID(target.placement.Load().GetReservedIds().GetCoordinator())
	t.watchdog.setStream(target)
}

// streamHandle names a transaction on one node.
type streamHandle struct {
	stream *stream
	handle uint64
}

// cancelOnPreviousNodes ends the copies that resumes have left, of which no shard tells their nodes. It must follow a grant from
// the current node, or the transaction's end. Before that, a shard that the resume has not reached would obey their releases.
func (t *Txn) cancelOnPreviousNodes() {
	for _, previous := range t.previousHandles {
		previous.stream.sendCancel(previous.handle)
		previous.stream.connection.movedTxnCount.Add(-1)
	}
	t.previousHandles = nil
}

// resumeWith sends request as the first call on another node, and releases it. It returns false if no node becomes usable.
func (t *Txn) resumeWith(ctx context.Context, request *request) (isSent bool) {
	defer request.release()
	_ = t.waitForRoutes(ctx, func(routes *routes) bool {
		if !t.canResume() || t.getContextError(ctx) != nil {
			return true
		}
		isSent = t.sendResume(routes, &request.call)
		return isSent
	})
	return isSent
}

func (t *Txn) sendResume(routes *routes, call *pb.Call) (isSent bool) {
	target := routes.chooseMoveTarget(t)
	if target == nil {
		return false
	}
	t.setResumeFields(call)
	if !t.sendCall(target, call) {
		return false
	}
	t.replaceStream(target, call)
	if t.stopRelease != nil {
		t.stopRelease()
	}
	t.releaseWhenRunEnds()
	return true
}

// resumeBetweenCalls moves a transaction whose caller is busy elsewhere, before the shards expire its failed coordinator.
// It holds the mutex only briefly, so that a call of the transaction can always end with its own context.
func (t *Txn) resumeBetweenCalls(ctx context.Context, failed *stream) {
	_ = t.client.pool.waitForRoutes(ctx, func(routes *routes) bool {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return t.stream != failed || !t.canResume() || t.getContextError(ctx) != nil ||
			t.sendResume(routes, &pb.Call{Operation: pb.Operation_OPERATION_RESUME})
	})
}

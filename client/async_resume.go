package client

import (
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/failover"
)

// maxRetainedCallBytes is the largest copy of a call that an AsyncTxn reuses for its next attempt. The pool's buffers are more often cached.
const maxRetainedCallBytes = 128

// keepCall copies call for a resume, because the caller may reuse its keys and values.
func (t *AsyncTxn) keepCall(call *pb.Call) {
	size := call.SizeVT()
	t.encodedCall = bufferpool.Grow(t.encodedCall[:0], size)[:size]
	_, _ = call.MarshalToSizedBufferVT(t.encodedCall) // It cannot fail with a buffer of that size.
}

// resumeTxns moves the transactions of a failed stream, and waits for a usable node if there is none.
func (p *Pipeline) resumeTxns(failed *stream) {
	p.deliverReplies()
	pool := p.client.pool
	for txn := range p.handles.visitTxns {
		if txn.state.stream != failed || !txn.canResume() || txn.resume() {
			continue
		}
		go func() {
			if pool.waitForRoutes(pool.ctx, func(routes *routes) bool { return routes.chooseResumeStream(failed) != nil }) == nil {
				p.post(func() { p.resumeTxns(failed) })
			} else {
				p.post(func() { p.failCalls(failed) })
			}
		}()
		return
	}
	p.failCalls(failed)
}

func (t *AsyncTxn) getPendingCall() failover.PendingCall {
	return failover.PendingCall{Operation: t.awaited, IsInactive: t.isCallInactive, IsCanceled: t.isCanceled}
}

func (t *AsyncTxn) canResume() bool { return t.state.canRepeat(t.getPendingCall()) }

// resumeSuspendedCall tries until the call has left handle. Its node never continues it, even if that is no longer avoided.
func (t *AsyncTxn) resumeSuspendedCall(handle uint64) {
	if t.pipeline.handles.findTxn(handle) == t && t.canResume() && !t.resume() {
		time.AfterFunc(checkInterval, func() { t.pipeline.post(func() { t.resumeSuspendedCall(handle) }) })
	}
}

// resume repeats the call in progress, if there is one, on another node. It returns false if none is usable.
func (t *AsyncTxn) resume() (isSent bool) {
	target := t.state.client.pool.routes.Load().chooseMoveTarget(&t.state)
	if target == nil {
		return false
	}
	call := &pb.Call{Operation: pb.Operation_OPERATION_RESUME}
	if t.isAwaitingReply() {
		_ = call.UnmarshalVTUnsafe(t.encodedCall) // keepCall has encoded it.
	}
	t.state.setResumeFields(call)
	if !t.sendWithNewHandle(target, call) {
		return false
	}
	t.pipeline.handles.freeHandle(t.state.handle)
	t.state.replaceStream(target, call)
	t.isCallInactive = false
	return true
}

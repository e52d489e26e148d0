package client

import (
	"context"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// maxResumeCount limits how often one attempt moves to another node.
const maxResumeCount = 16

// resumeState is what a transaction needs to continue on another node.
type resumeState struct {
	// state is pb.Resume.State. While it is empty, the transaction holds nothing, and simply begins again.
	state       []byte
	inlineState [112]byte
	// callTime is pb.Call.FirstSentAt of the last lock call.
	callTime   uint64
	generation uint32
}

func (r *resumeState) addReply(reply *pb.Reply) {
	if r.state == nil {
		r.state = r.inlineState[:0]
	}
	r.state = append(r.state, reply.ResumeState...)
}

func (r *resumeState) disable() { r.generation = maxResumeCount }

func (t *Txn) canResume() bool {
	return t.resume.generation < maxResumeCount && t.stream.supportsResume()
}

// setResumeFields makes call the first of the transaction on another stream.
func (t *Txn) setResumeFields(call *pb.Call) {
	t.resume.generation++
	t.setBeginFields(call)
	if len(call.Keys) > 0 {
		call.FirstSentAt = t.resume.callTime
		t.setLimit(call)
	}
	if len(t.resume.state) > 0 {
		call.Resume = &pb.Resume{TxnId: t.id, Generation: t.resume.generation, State: t.resume.state}
	}
}

// replaceStream binds the transaction to target, which has counted it. A cancel for the previous
// node would release the locks of a resumed transaction, but is needed for one that began again.
func (t *Txn) replaceStream(target *stream, handle uint64) {
	if len(t.resume.state) == 0 {
		t.sendCancel()
	}
	t.stream.removeTxn(t)
	t.stream, t.handle = target, handle
	t.watchdog.setStream(target)
}

// resumeWith sends request as the first call on another node, and releases it. It returns false if no node becomes usable.
func (t *Txn) resumeWith(ctx context.Context, request *request) (isSent bool) {
	defer request.release()
	_ = t.client.pool.waitForRoutes(ctx, func(routes *routes) bool {
		if !t.canResume() || t.getContextError(ctx) != nil {
			return true
		}
		isSent = t.sendResume(routes, &request.call)
		return isSent
	})
	return isSent
}

func (t *Txn) sendResume(routes *routes, call *pb.Call) (isSent bool) {
	target := routes.chooseResumeStream()
	if target == nil {
		return false
	}
	t.setResumeFields(call)
	if !t.sendCall(target, call) {
		return false
	}
	t.replaceStream(target, call.Handle)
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

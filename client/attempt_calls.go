package client

import (
	"cmp"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/bufferpool"
)

// acceptCall makes call the awaited one, and keeps a copy, because its caller may reuse the keys and values.
// It returns false if the attempt has ended or is canceled, and has then reported that.
func (a *attempt) acceptCall(call *pb.Call, primaryKey string) (isAccepted bool) {
	if err := cmp.Or(a.err, a.cancelErr); err != nil {
		a.abandon(err)
		return false
	}
	a.callCount++
	a.keyCount, a.primaryKey = len(call.Keys), primaryKey
	a.keepCall(call)
	return true
}

func (a *attempt) keepCall(call *pb.Call) {
	size := call.SizeVT()
	a.awaited, a.isCallInactive, a.encodedCall = call.Operation, true, bufferpool.Grow(a.encodedCall[:0], size)[:size]
	_, _ = call.MarshalToSizedBufferVT(a.encodedCall) // It cannot fail with a buffer of that size.
}

func (a *attempt) decodeCall() *pb.Call {
	call := new(pb.Call)
	_ = call.UnmarshalVT(a.encodedCall) // keepCall has encoded it.
	return call
}

// startLock sends the lock call of request, and releases that. routingKey is its first key. A first call prefers
// the leader of a contended key, whose grant and commit would otherwise each pass through a second node.
func (a *attempt) startLock(request *request, routingKey string, limit LockOption) {
	defer request.release()
	if a.acceptCall(&request.call, "") {
		if a.stream == nil && len(request.call.Keys) > 1 {
			routingKey = a.client.contendedKeys.chooseLockedKey(&request.call, routingKey, time.Since(contentionStart))
		}
		a.startLockingCall(&request.call, routingKey, limit)
	}
}

// startSteps adds steps to the commit of request, sends that as a pipelined call, and releases it.
func (a *attempt) startSteps(request *request, steps []Step, limit LockOption) {
	defer request.release()
	defaultKey := cmp.Or(request.addSteps(steps), request.firstWriteKey)
	primaryKey := a.client.choosePrimaryKey(&request.call, defaultKey)
	if request.setPrimaryKey(primaryKey, defaultKey); a.acceptCall(&request.call, primaryKey) {
		a.startLockingCall(&request.call, cmp.Or(primaryKey, steps[0].Key), limit)
	}
}

// startCommit sends the commit of request, and releases that.
func (a *attempt) startCommit(request *request) {
	defer request.release()
	switch call := &request.call; {
	case !a.acceptCall(call, request.firstWriteKey):
	case a.stream == nil:
		a.end(nil, nil)
	default:
		a.upload = a.chargeCommit(countValueBytes(call))
		a.sendLaterCall(call)
	}
}

// startRollback also follows a cancel or the end. Its result is never an error.
func (a *attempt) startRollback() {
	if a.stream == nil {
		a.end(nil, nil)
		return
	}
	a.callCount++
	a.awaited, a.hasUnconfirmedRollback = pb.Operation_OPERATION_ROLLBACK, true
	a.sendLaterCall(&pb.Call{Operation: a.awaited})
}

// startLockingCall sends the awaited call, which takes locks, once its upload window allows. If it is the first, routingKey selects the node.
func (a *attempt) startLockingCall(call *pb.Call, routingKey string, limit LockOption) {
	if limit.isLimited() {
		a.watchdog = startWatchdog(limit, a.postExpiry)
	}
	if pending := a.requestUpload(call); pending != nil && pending.admitted != nil {
		a.waitForUpload(pending, routingKey)
	} else {
		a.useUpload(pending)
		a.sendLockingCall(call, routingKey)
	}
}

func (a *attempt) sendLockingCall(call *pb.Call, routingKey string) {
	if a.stream != nil {
		a.watchdog.setStream(a.stream)
		a.resume.CallTime = a.stream.clock.getTime()
		a.sendLaterCall(call)
		return
	}
	if a.startCancelCheck(call, routingKey) {
		return
	}
	if tried := a.client.pool.routes.Load(); !a.sendFirstCall(tried, call, routingKey) {
		a.retryWithNextRoutes(tried, time.Now().Add(a.client.options.NodeTimeout),
			func(next *routes) bool { return a.sendFirstCall(next, a.decodeCall(), routingKey) }, a.abandon)
	}
}

// sendFirstCall binds the attempt to a stream. It returns false if none is usable.
func (a *attempt) sendFirstCall(current *routes, call *pb.Call, routingKey string) (isSent bool) {
	target := current.chooseFirstStream(a, cmp.Or(a.options.RoutingKey, routingKey))
	if target == nil {
		return false
	}
	if a.setBeginFields(call); !target.addAttempt(a, call) {
		return false
	}
	a.stream, a.handle, a.isCallInactive = target, call.Handle, false
	a.firstCall.setCall(call, int(target.placement.Load().GetShardCount()))
	a.watchdog.setStream(target)
	a.resume.CallTime = cmp.Or(call.FirstSentAt, target.clock.getTime())
	return true
}

func (a *attempt) sendLaterCall(call *pb.Call) {
	a.endIdlePeriod()
	a.setLimit(call)
	call.Handle = a.handle
	if a.isCallInactive = !a.stream.sendCall(call); a.isCallInactive {
		a.continueElsewhere()
	} else if len(a.contendedKey) > 0 {
		a.stream.connection.pacer.expediteHolder()
	}
}

// setBeginFields makes call the first of the attempt on a stream.
func (a *attempt) setBeginFields(call *pb.Call) {
	call.Begin, call.Resumable = true, true
	call.Label, call.Class = a.options.Label, a.options.Class
	call.AcceptsProvisional = a.options.AcceptProvisional
	call.Priority = uint32(a.options.Priority)
	call.Age, call.PreviousTxnIds = a.options.Age, a.resume.GetPreviousIDs()
	call.IdleTimeoutUs = encodeTimeout(a.options.IdleTimeout)
	if hint := a.options.DeadlineHint; !hint.IsZero() {
		call.DeadlineUs = encodeTimeout(max(time.Until(hint), 1))
	}
	a.setLimit(call)
}

// setLimit copies to call what remains of its lock limit, or for a commit of the time until its caller's deadline.
func (a *attempt) setLimit(call *pb.Call) {
	if call.Operation != pb.Operation_OPERATION_COMMIT {
		limit := a.watchdog.getRemainingLimit()
		call.NoWait, call.TimeoutUs = limit.noWait, encodeTimeout(limit.timeout)
	} else if deadline, hasDeadline := a.callContext.Deadline(); hasDeadline {
		call.TimeoutUs = encodeTimeout(max(time.Until(deadline), 1))
	}
}

package client

import (
	"cmp"
	"context"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// Lock acquires or upgrades the locks on distinct keys, and reads their rows.
// The values are committed ones, unless TxnOptions.AcceptProvisional is set.
func (t *AsyncTxn) Lock(keys []string, mode LockMode, option LockOption) {
	t.startLock(keys, newLockRequest(keys, mode), option)
}

// LockInOrder is Lock with one mode for each key. It acquires the locks in the order of keys.
func (t *AsyncTxn) LockInOrder(keys []string, modes []LockMode, option LockOption) {
	request := newLockRequest(keys, Shared)
	request.call.Operation = pb.Operation_OPERATION_LOCK_IN_ORDER
	for _, mode := range modes {
		request.call.Exclusive = append(request.call.Exclusive, mode == Exclusive)
	}
	t.startLock(keys, request, option)
}

func (t *AsyncTxn) startLock(keys []string, request *request, option LockOption) {
	defer request.release()
	if err := cmp.Or(t.state.err, t.getCanceledError(), checkKeys(keys)); err != nil {
		t.postEnd(err)
		return
	}
	t.keyCount = len(keys)
	t.startLockingCall(&request.call, keys[0], option)
}

// startLockingCall sends a call that takes locks. If it is the first, routingKey selects the node.
func (t *AsyncTxn) startLockingCall(call *pb.Call, routingKey string, option LockOption) {
	t.state.options.setDefaultClass()
	if option.isLimited() {
		t.state.watchdog = startWatchdog(option, t.postExpiry)
	}
	t.sendPacedCall(call, cmp.Or(t.state.options.RoutingKey, routingKey))
}

func (t *AsyncTxn) sendLockingCall(call *pb.Call, routingKey string) {
	t.state.setLimit(call)
	if t.state.stream != nil {
		t.sendCall(call)
	} else if check := t.state.newCancelCheck(call); check != nil {
		t.waitForCancelCheck(check, call.CloneVT(), routingKey)
	} else if !t.sendFirstCall(call, routingKey) {
		t.waitForNode(call.CloneVT(), routingKey)
	}
	if bound := t.state.stream; bound != nil {
		t.state.watchdog.setStream(bound)
		t.state.resume.CallTime = bound.clock.getTime()
	}
}

func checkKeys(keys []string) error {
	if len(keys) == 0 {
		return &LimitError{"the call has no keys"}
	}
	err := checkLimit("key count", len(keys), MaxTxnLocks)
	for _, key := range keys {
		err = cmp.Or(err, checkKey(key))
	}
	return err
}

// sendFirstCall binds the transaction to a stream. It returns false if none is usable.
func (t *AsyncTxn) sendFirstCall(call *pb.Call, firstKey string) bool {
	chosen := t.state.client.pool.routes.Load().chooseFirstStream(&t.state, firstKey)
	if chosen == nil {
		return false
	}
	t.state.setBeginFields(call)
	if !t.sendWithNewHandle(chosen, call) {
		return false
	}
	t.keepCall(call)
	t.state.bindFirstCall(chosen, call)
	t.awaited = call.Operation
	return true
}

func (t *AsyncTxn) sendWithNewHandle(target *stream, call *pb.Call) (isSent bool) {
	call.Handle = t.pipeline.handles.allocateHandle(t)
	if !target.sendClassCall(call, t.state.options.Class) {
		t.pipeline.handles.freeHandle(call.Handle)
		return false
	}
	target.openCount.Add(1)
	return true
}

// waitForNode starts a goroutine, and repeats the first call once that has found a usable node.
func (t *AsyncTxn) waitForNode(call *pb.Call, routingKey string) {
	t.deferFirstCall(func(ctx context.Context) error {
		return t.pipeline.client.pool.waitForRoutes(ctx, func(routes *routes) bool {
			chosen := routes.chooseStream(routingKey)
			return chosen != nil && chosen.connection.ctx.Err() == nil
		})
	}, func() { t.sendLockingCall(call, routingKey) })
}

// deferFirstCall runs wait on a new goroutine, and then send on the loop. An error of wait ends the transaction instead.
func (t *AsyncTxn) deferFirstCall(wait func(context.Context) error, send func()) {
	ctx, cancel := context.WithCancel(context.Background())
	t.stopWaiting = cancel
	go func() {
		err := wait(ctx)
		t.pipeline.post(func() {
			if ctx.Err() != nil {
				return // The Lock has ended otherwise.
			}
			t.stopWaitingForNode()
			if err != nil {
				t.end(err)
			} else {
				send()
			}
		})
	}()
}

func (t *AsyncTxn) stopWaitingForNode() {
	if t.stopWaiting != nil {
		t.stopWaiting()
		t.stopWaiting = nil
	}
}

// Cancel makes the Lock in progress, or else the next Lock or Commit, end with ErrCanceled,
// unless the node has already ended the transaction. It has no result of its own.
func (t *AsyncTxn) Cancel() {
	t.isCanceled = true
	switch {
	case t.stopWaiting != nil:
		t.stopWaitingForNode()
		t.postEnd(ErrCanceled)
	case t.isCallInactive && t.isAwaitingGrant():
		t.cancelInactiveCall()
	case t.mayCommitSteps():
		t.cancelAwaitedCall(time.Now().Add(t.state.client.options.OutcomeTimeout))
	case t.isAwaitingGrant():
		t.cancelAwaitedCall(time.Now().Add(cancelConfirmationTimeout))
	default:
		t.state.sendCancel()
	}
}

// cancelInactiveCall ends a suspended or unsent call, which cannot commit, and gets no reply.
func (t *AsyncTxn) cancelInactiveCall() {
	handle := t.state.handle
	t.pipeline.post(func() {
		if t.isAwaitingGrant() && t.state.handle == handle {
			t.abandon(makeCancelError(ErrCanceled, nil))
		}
	})
}

// cancelAwaitedCall abandons the call once its node is silent, or at waitDeadline. Only the reply confirms the end of its wait.
// The lookup of a pipelined call would have to wait for the same commit, and could overtake the cancel and end the call as LOCK_LOST on that node.
func (t *AsyncTxn) cancelAwaitedCall(waitDeadline time.Time) {
	handle := t.state.handle
	t.state.cancelCall()
	time.AfterFunc(t.state.stream.roundTrips.getSilenceTimeout(replyGracePeriod), func() {
		t.pipeline.post(func() {
			switch {
			case !t.isAwaitingGrant() || t.state.handle != handle:
			case t.state.hasNodeRespondedSinceCancel() && time.Now().Before(waitDeadline):
				t.cancelAwaitedCall(waitDeadline)
			default:
				t.abandonCall(makeCancelError(ErrCanceled, nil))
			}
		})
	})
}

func (t *AsyncTxn) mayCommitSteps() bool {
	return t.awaited == pb.Operation_OPERATION_COMMIT_STEPS && t.firstWriteKey != ""
}

// postExpiry ends the Lock of expired, if it is still in progress. It is safe on any goroutine.
func (t *AsyncTxn) postExpiry(expired *watchdog) {
	t.pipeline.post(func() {
		if t.state.watchdog == expired && (t.isAwaitingGrant() || t.stopWaiting != nil) {
			t.abandonCall(errNoAnswer)
		}
	})
}

// abandonCall ends an unanswered call with err, unless it may have committed.
func (t *AsyncTxn) abandonCall(err error) {
	if t.mayCommitSteps() {
		t.handleReply(nil)
	} else {
		t.abandon(err)
	}
}

func (t *AsyncTxn) isAwaitingGrant() bool {
	return t.awaited == pb.Operation_OPERATION_LOCK_SHARED || t.awaited == pb.Operation_OPERATION_LOCK_EXCLUSIVE ||
		t.awaited == pb.Operation_OPERATION_LOCK_IN_ORDER || t.awaited == pb.Operation_OPERATION_COMMIT_STEPS
}

func (t *AsyncTxn) handleLockReply(reply *pb.Reply) {
	t.state.stopWatchdog()
	if err := t.state.applyLockReply(reply, t.keyCount, t.getCanceledError()); err != nil {
		t.end(err)
		return
	}
	t.finishUpload(nil)
	t.handler(t.pipeline.convertRows(reply), nil)
}

// convertRows returns the rows of reply in a reused slice, or nil if it has none.
func (p *Pipeline) convertRows(reply *pb.Reply) []Row {
	if len(reply.Rows) == 0 {
		return nil
	}
	rows := p.rows[:0]
	for _, row := range reply.Rows {
		rows = append(rows, Row{Value: row.Value, Exists: row.Exists})
	}
	p.rows = rows
	return rows
}

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// acquireLocks makes one lock call for distinct, valid keys, and adds their rows to t.held.
func (t *Txn) acquireLocks(ctx context.Context, keys []string, mode LockMode, options []LockOption) error {
	if err := cmp.Or(
		t.options.validate(),
		checkLimit("transaction lock count", t.lockCount+len(keys), MaxTxnLocks),
	); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if mode == Exclusive {
		t.held.markUpgrades(keys)
	}
	byteCount := 0
	for _, key := range keys {
		byteCount += len(key)
	}
	return t.runWithLimit(ctx, options, func(limited context.Context) error {
		err := t.paceFirstCall(limited, byteCount, func() error { return t.runLockCall(limited, keys, mode) })
		if err != nil && t.err == nil { // The call was not sent.
			return t.end(err)
		}
		return err
	})
}

// runWithLimit runs a call that takes locks, with a context that ends if the node is silent after the call's limit.
func (t *Txn) runWithLimit(ctx context.Context, options []LockOption, runCall func(context.Context) error) error {
	limit := mergeLockOptions(options)
	if !limit.isLimited() {
		return runCall(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	t.watchdog = startWatchdog(limit, func(*watchdog) { cancel(errWatchdogExpired) })
	err := runCall(ctx)
	isOverdue := t.stopWatchdog()
	t.hasReachedLockLimit = isConflict(err) || isOverdue && errors.Is(err, ErrUnavailable)
	return err
}

func (t *Txn) stopWatchdog() (isOverdue bool) {
	isOverdue = t.watchdog.stop()
	t.watchdog = nil
	return isOverdue
}

func (t *Txn) runLockCall(ctx context.Context, keys []string, mode LockMode) error {
	if err := t.sendLockRequest(ctx, newLockRequest(keys, mode), keys[0]); err != nil {
		return t.end(err)
	}
	t.watchdog.setStream(t.stream)
	t.resume.CallTime = t.stream.clock.getTime()
	reply, canceledErr := t.waitForLockReply(ctx)
	for reply == nil && canceledErr == nil {
		if !t.resumeWith(ctx, newLockRequest(keys, mode)) {
			t.sendCancel() // A move has interrupted the call, which its node still runs.
			canceledErr = t.getContextError(ctx)
			break
		}
		reply, canceledErr = t.waitForLockReply(ctx)
	}
	defer reply.ReturnToVTPool()
	if err := t.applyLockReply(reply, len(keys), canceledErr); err != nil {
		return t.end(err)
	}
	rows := reply.Rows
	for index, key := range keys {
		t.held.addGrant(key, mode, Row{Value: rows[index].Value, Exists: rows[index].Exists})
	}
	t.lockCount += len(keys)
	return nil
}

func newLockRequest(keys []string, mode LockMode) *request {
	request := newRequest(pb.Operation_OPERATION_LOCK_SHARED)
	call := &request.call
	if mode == Exclusive {
		call.Operation = pb.Operation_OPERATION_LOCK_EXCLUSIVE
	}
	for _, key := range keys {
		call.Keys = append(call.Keys, request.copyKey(key))
	}
	return request
}

// setLimit copies to call what remains of the limit of the pending lock call.
func (t *Txn) setLimit(call *pb.Call) {
	limit := t.watchdog.getRemainingLimit()
	call.NoWait, call.TimeoutUs = limit.noWait, encodeTimeout(limit.timeout)
}

// waitForLockReply cancels the call if a context ends, and still takes the node's answer,
// because the wait may be pinned, and the transaction may already have been chosen as a victim.
func (t *Txn) waitForLockReply(ctx context.Context) (reply *pb.Reply, canceledErr error) {
	if reply, isInterrupted := t.waitForReply(ctx.Done(), t.getRunDone()); !isInterrupted {
		return reply, t.explainRefusal(ctx, reply)
	}
	t.cancelCall()
	if canceledErr = t.getContextError(ctx); !errors.Is(canceledErr, errNoAnswer) {
		reply = t.waitForCancelReply(ctx)
	}
	return reply, canceledErr
}

// applyLockReply returns the result of a call for keyCount keys. reply is nil if it was
// lost, and canceledErr is nil unless a cancel has been sent.
func (t *Txn) applyLockReply(reply *pb.Reply, keyCount int, canceledErr error) error {
	t.applyIdentity(reply)
	outcome := reply.GetOutcome()
	switch {
	case canceledErr != nil && (outcome == pb.Outcome_OUTCOME_UNSPECIFIED || mayFollowCancel(outcome)):
		t.recordOutcomeReply(reply)
		return makeCancelError(canceledErr, reply)
	case reply == nil:
		return makeCancelError(t.stream.connection.makeLossError(ErrUnavailable), nil)
	case outcome != pb.Outcome_OUTCOME_UNSPECIFIED:
		t.recordOutcomeReply(reply)
		return makeReplyError(reply)
	case len(reply.Rows) != keyCount:
		t.stream.sendCancel(t.handle)
		return fmt.Errorf("%w: reply has %d rows for %d keys", ErrUnavailable, len(reply.Rows), keyCount)
	default:
		t.resume.AddGrant(reply.ResumeState)
		t.startIdlePeriod()
		t.cancelOnPreviousNodes()
		t.lockPoint, t.isProvisional = reply.LockPoint, t.isProvisional || reply.Provisional
		if len(reply.ContendedKey) > 0 {
			t.contendedKey = append(t.contendedKey[:0], reply.ContendedKey...)
			t.recordContention(reply)
		}
		return nil
	}
}

func (t *Txn) applyIdentity(reply *pb.Reply) {
	if reply.GetTxnId() != "" {
		t.setID(strings.Clone(reply.TxnId))
		t.options.Age = cmp.Or(reply.Age, t.options.Age)
		t.recordFirstReply(reply)
	}
}

func (t *Txn) sendLockRequest(ctx context.Context, request *request, firstKey string) error {
	if t.stream == nil {
		return t.sendFirstRequest(ctx, request, firstKey)
	}
	t.setLimit(&request.call)
	return t.sendRequest(ctx, request)
}

// sendFirstRequest binds the transaction to a stream, and releases request.
func (t *Txn) sendFirstRequest(ctx context.Context, request *request, firstKey string) error {
	defer request.release()
	call := &request.call
	if t.options.DeadlineHint.IsZero() {
		t.options.DeadlineHint, _ = ctx.Deadline()
	}
	t.options.setDefaultClass()
	if err := t.checkPreviousCancels(ctx, call); err != nil {
		return err
	}
	t.setBeginFields(call)
	return t.waitForRoutes(ctx, func(routes *routes) bool {
		t.setLimit(call)
		if stream := routes.chooseFirstStream(t, cmp.Or(t.options.RoutingKey, firstKey)); stream != nil && t.sendCall(stream, call) {
			t.bindFirstCall(stream, call)
			t.releaseWhenRunEnds()
		}
		return t.stream != nil
	})
}

func (t *Txn) setBeginFields(call *pb.Call) {
	call.Begin, call.Resumable = true, true
	call.Label, call.Class = t.options.Label, t.options.Class
	call.AcceptsProvisional = t.options.AcceptProvisional
	call.Priority = uint32(t.options.Priority)
	call.Age, call.PreviousTxnIds = t.options.Age, t.resume.GetPreviousIDs()
	call.IdleTimeoutUs = encodeTimeout(t.options.IdleTimeout)
	if hint := t.options.DeadlineHint; !hint.IsZero() {
		call.DeadlineUs = encodeTimeout(max(time.Until(hint), 1))
	}
}

// sendRequest sends a later call, and releases request. An error means that it was not sent.
func (t *Txn) sendRequest(ctx context.Context, request *request) error {
	defer request.release()
	t.endIdlePeriod()
	for request.call.Handle = t.handle; !t.sendCall(t.stream, &request.call); request.call.Handle = t.handle {
		if !t.resumeWith(ctx, newRequest(pb.Operation_OPERATION_RESUME)) {
			return cmp.Or(t.getContextError(ctx), t.stream.connection.makeLossError(ErrLockLost))
		}
	}
	return nil
}

func (t *Txn) sendCall(stream *stream, call *pb.Call) (isSent bool) {
	t.replies, _ = replyChannelPool.Get().(replyChannel)
	return stream.sendAwaitedCall(call, t)
}

package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// Lock acquires or upgrades the locks on distinct keys, and reads their committed rows.
func (t *AsyncTxn) Lock(keys []string, mode LockMode, option LockOption) {
	if option.isLimited() {
		t.state.watchdog = startWatchdog(option, t.postExpiry)
	}
	t.sendLock(keys, mode)
}

func (t *AsyncTxn) sendLock(keys []string, mode LockMode) {
	if err := cmp.Or(t.state.err, t.getCanceledError(), checkKeys(keys)); err != nil {
		t.postEnd(err)
		return
	}
	request := newLockRequest(keys, mode)
	defer request.release()
	t.state.setLimit(&request.call)
	t.keyCount = len(keys)
	if t.state.stream != nil {
		t.sendCall(&request.call)
	} else if !t.sendFirstCall(&request.call, keys[0]) {
		t.waitForNode(slices.Clone(keys), mode)
	}
	if bound := t.state.stream; bound != nil {
		t.state.watchdog.setStream(bound)
		t.state.resume.callTime = bound.clock.getTime()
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
	chosen := t.state.client.pool.routes.Load().chooseStream(firstKey)
	if chosen == nil {
		return false
	}
	t.state.setBeginFields(call)
	if !t.sendWithNewHandle(chosen, call) {
		return false
	}
	t.keepCall(call)
	t.state.stream = chosen
	t.state.handle = call.Handle
	t.awaited = call.Operation
	return true
}

func (t *AsyncTxn) sendWithNewHandle(target *stream, call *pb.Call) (isSent bool) {
	call.Handle = t.pipeline.allocateHandle(t)
	if !target.sendCall(call) {
		t.pipeline.freeHandle(call.Handle)
		return false
	}
	target.openCount.Add(1)
	return true
}

// waitForNode starts a goroutine, and repeats the first Lock once that has found a usable node.
func (t *AsyncTxn) waitForNode(keys []string, mode LockMode) {
	ctx, cancel := context.WithCancel(context.Background())
	t.stopWaiting = cancel
	go func() {
		err := t.pipeline.client.pool.waitForRoutes(ctx, func(routes *routes) bool {
			chosen := routes.chooseStream(keys[0])
			return chosen != nil && chosen.connection.ctx.Err() == nil
		})
		t.pipeline.post(func() {
			if ctx.Err() != nil {
				return // The Lock has ended otherwise.
			}
			t.stopWaitingForNode()
			if err != nil {
				t.end(err)
			} else {
				t.sendLock(keys, mode)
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
	t.state.sendCancel()
	if t.stopWaiting != nil {
		t.stopWaitingForNode()
		t.postEnd(ErrCanceled)
	} else if handle := t.state.handle; t.isAwaitingGrant() {
		time.AfterFunc(replyGracePeriod, func() {
			t.pipeline.post(func() {
				if t.isAwaitingGrant() && t.state.handle == handle {
					t.abandon(ErrCanceled)
				}
			})
		})
	}
}

// postExpiry ends the Lock of expired, if it is still in progress. It is safe on any goroutine.
func (t *AsyncTxn) postExpiry(expired *watchdog) {
	t.pipeline.post(func() {
		if t.state.watchdog == expired && (t.isAwaitingGrant() || t.stopWaiting != nil) {
			t.abandon(errNoAnswer)
		}
	})
}

func (t *AsyncTxn) isAwaitingGrant() bool {
	return t.awaited == pb.Operation_OPERATION_LOCK_SHARED || t.awaited == pb.Operation_OPERATION_LOCK_EXCLUSIVE
}

func (t *AsyncTxn) handleLockReply(reply *pb.Reply) {
	t.state.stopWatchdog()
	if err := t.state.applyLockReply(reply, t.keyCount, t.getCanceledError()); err != nil {
		t.end(err)
		return
	}
	rows := t.pipeline.rows[:0]
	for _, row := range reply.Rows {
		rows = append(rows, Row{Value: row.Value, Exists: row.Exists})
	}
	t.pipeline.rows = rows
	t.handler(rows, nil)
}

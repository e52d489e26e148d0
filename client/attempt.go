package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/failover"
	"github.com/edgechase/edgechase/internal/base/model"
)

// maxRetainedCallBytes is the largest copy of a call that an attempt keeps for reuse. The pool's buffers are more often cached.
const maxRetainedCallBytes = 128

// executor serializes all access to its attempts. A Pipeline does that on the application's event loop, and a Txn with
// a mutex. Its methods are safe on any goroutine, and do not block.
type executor interface {
	// queueReply copies reply.encoded.
	queueReply(reply queuedReply)
	// postCallback runs callback later, after the replies that have been queued.
	postCallback(callback func())
}

// resultReceiver gets one result for each call of an attempt, possibly before the call returns.
type resultReceiver interface {
	// handleResult must copy what it keeps of rows.
	handleResult(rows []*pb.Row, err error)
}

// attempt is the client's side of the transaction protocol, under both Txn and AsyncTxn. It has one call at a time,
// and never blocks: replies, timers and the ends of waits reach it through its executor.
type attempt struct {
	client   *Client
	executor executor
	receiver resultReceiver
	// stream and handle are set once the first call is sent.
	stream *stream
	handle uint64

	// awaited is the operation whose reply is due, or unspecified. callCount numbers the calls of all attempts.
	awaited   pb.Operation
	callCount uint32
	keyCount  int
	// hasMoreRows is Reply.has_more of the last grant.
	hasMoreRows bool
	// isCallInactive is failover.PendingCall.IsInactive. isResolving is set during the lookup of a lost commit.
	isCallInactive, isResolving bool
	// encodedCall is the awaited call, without the fields that depend on its stream. primaryKey is "" unless that call commits writes.
	encodedCall []byte
	primaryKey  string
	// callContext bounds the commit of the awaited call and its lookup.
	callContext context.Context
	// stopWait ends the wait for a usable node, the upload window or a cancelCheck. It is nil without one.
	stopWait func()
	// watchdog is set while a call with a limit is pending.
	watchdog *watchdog
	// upload is the awaited call's share of an upload window, and commitReservation keeps one for the commit. Either may be nil.
	upload, commitReservation *upload

	// err is set when the attempt ends, and is the result of all later calls.
	err error
	// cancelErr is set once the caller has canceled, or the watchdog has expired.
	cancelErr error
	// responseCountAtCancel is connection.responseCount when cancelCall last ran.
	responseCountAtCancel uint64

	id      string
	options TxnOptions
	// lockPoint, contendedKey and isProvisional are the latest values of those fields of pb.Reply.
	lockPoint     uint64
	contendedKey  []byte
	isProvisional bool
	idle          idlePeriod

	// isBlocking means that a goroutine waits for each result. Otherwise results wait for a callback.
	isBlocking bool
	// isCancelCheck means that the watchdog belongs to another attempt.
	isCancelCheck bool
	// isRetriedByClient keeps previous out of Client.failedAttempts, where another transaction with the same age could take it.
	isRetriedByClient bool
	// hasPanicked means that the body of RunTransaction has not returned, so that its caller does not get err.
	hasPanicked bool
	// hasReachedLockLimit means that the limit of a lock call caused err.
	hasReachedLockLimit bool
	// hasOutcomeReply means that a reply has reported the failure that ended the attempt, and that it is no cancel.
	hasOutcomeReply bool
	// hasUnconfirmedRollback means that no ROLLED_BACK has answered the rollback of an attempt that has sent a call.
	hasUnconfirmedRollback bool

	// routingShard is the shard whose leader the first call prefers.
	routingShard model.ShardID
	// resumeNode has got the last resume, or is 0.
	resumeNode model.NodeID
	firstCall  callShards
	// previous has the attempts that the first call must name, and after the end those that a retry must.
	previous previousAttempts
	// previousHandles has the streams that the attempt has left with locks, and on which it is not yet canceled.
	previousHandles []streamHandle
	resume          failover.State
}

// begin prepares a new or ended attempt for its first call.
func (a *attempt) begin(options TxnOptions, previous previousAttempts) {
	a.options, a.id, a.err, a.cancelErr = options, "", nil, nil
	a.lockPoint, a.contendedKey, a.isProvisional, a.idle = 0, a.contendedKey[:0], false, idlePeriod{}
	a.hasReachedLockLimit, a.hasOutcomeReply, a.hasUnconfirmedRollback = false, false, false
	a.resumeNode, a.firstCall = 0, callShards{}
	a.resume.Reset()
	a.inheritAttempts(previous)
}

func (a *attempt) isAwaitingReply() bool { return a.awaited != pb.Operation_OPERATION_UNSPECIFIED }

// isAwaitingGrant reports whether the awaited call takes locks.
func (a *attempt) isAwaitingGrant() bool {
	return a.isAwaitingReply() && a.awaited != pb.Operation_OPERATION_COMMIT && a.awaited != pb.Operation_OPERATION_ROLLBACK
}

// finishCall frees what only the last call needs. err is its result.
func (a *attempt) finishCall(err error) {
	if a.watchdog != nil && !a.isCancelCheck {
		isOverdue := a.watchdog.stop()
		a.hasReachedLockLimit = isConflict(err) || isOverdue && errors.Is(err, ErrUnavailable)
	}
	a.upload.finishCall(err)
	a.awaited, a.isResolving, a.watchdog, a.upload = pb.Operation_OPERATION_UNSPECIFIED, false, nil, nil
	a.encodedCall = bufferpool.Reset(a.encodedCall, maxRetainedCallBytes)
}

// abandon ends the attempt, on its node too, without waiting for a reply.
func (a *attempt) abandon(err error) {
	a.sendCancel()
	a.end(nil, err)
}

// end ends the attempt with the result of its last call.
func (a *attempt) end(rows []*pb.Row, err error) {
	if err != nil {
		if errors.Is(a.cancelErr, ErrCanceled) && isFault(err) {
			err = makeCancelError(a.cancelErr, nil)
		}
		err = a.applyIdleTimeout(err)
	}
	a.finishCall(err)
	if a.err == nil {
		if a.err = cmp.Or(err, ErrTxnDone); errors.Is(err, ErrRowsLost) {
			a.err = ErrTxnDone
		}
		a.recordFailedAttempt()
	}
	a.leaveStream()
	a.receiver.handleResult(rows, err)
}

// leaveStream ends all that the attempt has in the client, except its call.
func (a *attempt) leaveStream() {
	a.stopWaiting()
	if a.stream != nil {
		a.stream.removeAttempt(a.handle)
		a.stream = nil
	}
	a.cancelOnPreviousNodes()
	a.releaseCommitReservation()
}

// scheduleForCall runs callback after delay, if the same call is still awaited.
func (a *attempt) scheduleForCall(delay time.Duration, callback func()) {
	callCount := a.callCount
	time.AfterFunc(delay, func() {
		a.executor.postCallback(func() {
			if a.callCount == callCount && a.isAwaitingReply() {
				callback()
			}
		})
	})
}

// startWait runs wait on a new goroutine, and then done on the executor. After stopWaiting, it runs discard instead, unless that is nil.
func (a *attempt) startWait(wait func(context.Context) error, done, discard func(error)) {
	ctx, cancel := context.WithCancel(context.Background())
	a.stopWait = cancel
	go func() {
		err := wait(ctx)
		a.executor.postCallback(func() {
			if ctx.Err() == nil {
				a.stopWaiting()
				done(err)
			} else if discard != nil {
				discard(err)
			}
		})
	}()
}

func (a *attempt) stopWaiting() {
	if stop := a.stopWait; stop != nil {
		a.stopWait = nil
		stop()
	}
}

// retryWithNextRoutes calls try with each version of the routes after tried, until it returns true. It calls fail at deadline, or once the client is closed.
func (a *attempt) retryWithNextRoutes(tried *routes, deadline time.Time, try func(*routes) bool, fail func(error)) {
	pool := a.client.pool
	a.startWait(func(ctx context.Context) error { return pool.waitForNextRoutes(ctx, tried, deadline) }, func(err error) {
		if current := pool.routes.Load(); err != nil {
			fail(err)
		} else if !try(current) {
			a.retryWithNextRoutes(current, deadline, try, fail)
		}
	}, nil)
}

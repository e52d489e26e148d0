package client

import (
	"cmp"
	"context"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/failover"
)

// LockMode is Shared or Exclusive.
type LockMode uint8

// Lock modes, in order of strength.
const (
	Shared LockMode = iota + 1
	Exclusive
)

// Write replaces a row, or deletes it if Row.Exists is false.
type Write struct {
	Key string
	Row Row
}

// ResultHandler receives the result of each Lock, Commit and Rollback of an AsyncTxn, on the
// pipeline's loop and never during the call itself. Any error ends the transaction. rows
// answers a Lock or CommitSteps in the order of its keys or steps, and is valid only until the handler returns.
type ResultHandler func(rows []Row, err error)

// AsyncTxn runs one transaction attempt after another, without blocking. It has one call in
// progress at a time. Unlike Txn, it neither caches rows nor buffers writes.
type AsyncTxn struct {
	pipeline *Pipeline
	handler  ResultHandler
	// awaited is the operation whose reply is due, or unspecified.
	awaited       pb.Operation
	isCanceled    bool
	keyCount      int
	firstWriteKey string
	// stopWaiting is set while the first call waits for a usable node, the upload window or a cancelCheck.
	stopWaiting context.CancelFunc
	// upload is the share of the upload window that the commit in progress has.
	upload *upload
	// encodedCall is the awaited call. isCallInactive is failover.PendingCall.IsInactive.
	encodedCall    []byte
	isCallInactive bool
	state          Txn
}

// NewTxn returns a reusable transaction. Call Begin before each attempt.
func (p *Pipeline) NewTxn(handler ResultHandler) *AsyncTxn {
	return &AsyncTxn{pipeline: p, handler: handler, state: Txn{client: p.client, err: ErrTxnDone}}
}

// Begin starts an attempt. It panics if the previous attempt is still open on a node.
func (t *AsyncTxn) Begin(options TxnOptions) {
	if t.state.stream != nil {
		panic("client: AsyncTxn.Begin called before the previous attempt ended")
	}
	previous := t.state.client.failedAttempts.takeAttempts(options.Age)
	if options.Age != 0 && options.Age == t.Age() { // Another transaction with that age may have taken the entry.
		previous = t.state.previous.mergeAttempts(previous)
	}
	t.state.options, t.state.id, t.state.err, t.isCanceled = options, "", options.validate(), false
	t.state.resume.Reset()
	t.state.inheritAttempts(previous)
	t.state.firstCall, t.state.hasOutcomeReply, t.state.hasUnconfirmedRollback = callShards{}, false, false
	t.isCallInactive, t.state.idle, t.state.resumeNode = false, idlePeriod{}, 0
	t.state.lockPoint, t.state.contendedKey, t.state.isProvisional = 0, t.state.contendedKey[:0], false
}

// ID is as for Txn.
func (t *AsyncTxn) ID() string { return t.state.ID() }

// Age is as for Txn.
func (t *AsyncTxn) Age() uint64 { return t.state.Age() }

// LockPoint returns a cluster time at which the attempt held all its locks. Conflicting transactions
// that commit are serialized in that order. It is 0 after a CommitSteps that returned no rows.
func (t *AsyncTxn) LockPoint() uint64 { return t.state.lockPoint }

// GetResumeNode returns the ID of the node to which the attempt was last moved, or 0 if it never was.
func (t *AsyncTxn) GetResumeNode() int { return int(t.state.resumeNode) }

// Commit applies writes, whose keys must be locked exclusively. A lost reply is resolved as by Txn.Commit.
// Without writes, it validates the reads like Txn.ValidateAndRollback.
func (t *AsyncTxn) Commit(writes []Write) {
	if err := cmp.Or(t.state.err, t.getCanceledError(), t.checkWrites(writes)); err != nil || t.state.stream == nil {
		t.postEnd(err)
		return
	}
	request := t.newCommitRequest(writes)
	defer request.release()
	t.chargeCommit(&request.call)
	t.sendCall(&request.call)
}

func (t *AsyncTxn) newCommitRequest(writes []Write) *request {
	request := newRequest(pb.Operation_OPERATION_COMMIT)
	t.firstWriteKey = ""
	for _, write := range writes {
		t.firstWriteKey = request.addCommitWrite(write.Key, write.Row, t.firstWriteKey, t.state.contendedKey)
	}
	return request
}

// Rollback releases the locks. Its result is never an error, and does not show that the rows
// read were consistent. Before reporting an error that depends on them, call Commit(nil) instead.
func (t *AsyncTxn) Rollback() {
	call := &pb.Call{Handle: t.state.handle, Operation: pb.Operation_OPERATION_ROLLBACK}
	t.state.endIdlePeriod()
	t.state.hasUnconfirmedRollback = t.state.stream != nil
	if t.state.stream != nil && t.state.stream.sendClassCall(call, t.state.options.Class) {
		t.awaited = call.Operation
	} else {
		t.postEnd(nil)
	}
}

func (t *AsyncTxn) getCanceledError() error {
	if t.isCanceled {
		return ErrCanceled
	}
	return nil
}

func (t *AsyncTxn) checkWrites(writes []Write) error {
	if len(writes) > 0 && t.state.stream == nil {
		return &LimitError{"the transaction writes but holds no lock"}
	}
	writeBytes := 0
	for _, write := range writes {
		writeBytes += len(write.Key) + len(write.Row.Value)
	}
	return cmp.Or(
		checkLimit("write count", len(writes), MaxTxnLocks),
		checkLimit("transaction write size in bytes", writeBytes, MaxTxnWriteBytes),
	)
}

func (t *AsyncTxn) sendCall(call *pb.Call) {
	call.Handle = t.state.handle
	t.state.endIdlePeriod()
	t.keepCall(call)
	t.isCallInactive = !t.state.stream.sendClassCall(call, t.state.options.Class)
	t.state.stream.connection.pacer.expediteHolder(&t.state)
	if !t.isCallInactive || t.canResume() {
		t.awaited = call.Operation
	} else {
		t.postEnd(t.state.stream.connection.makeLossError(ErrLockLost))
	}
}

func (t *AsyncTxn) isAwaitingReply() bool {
	return t != nil && t.awaited != pb.Operation_OPERATION_UNSPECIFIED
}

// handleReply completes the awaited call. reply is nil if it was lost.
func (t *AsyncTxn) handleReply(reply *pb.Reply) {
	operation := t.awaited
	t.awaited = pb.Operation_OPERATION_UNSPECIFIED
	switch operation {
	case pb.Operation_OPERATION_COMMIT:
		t.handleCommitReply(reply)
	case pb.Operation_OPERATION_COMMIT_STEPS:
		t.handleStepsReply(reply)
	case pb.Operation_OPERATION_ROLLBACK:
		t.state.recordRollbackReply(reply)
		t.end(nil)
	default:
		t.handleLockReply(reply)
	}
}

func (t *AsyncTxn) handleCommitReply(reply *pb.Reply) {
	switch {
	case reply.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED:
		t.endWithRows(t.pipeline.convertRows(reply), nil)
	case failover.NeedsLookup(reply, t.firstWriteKey):
		t.state.resume.Disable()
		failed := t.state.stream
		go func() { t.postEnd(t.state.resolveCommit(context.Background(), failed, t.firstWriteKey)) }()
	default:
		t.end(t.state.makeCommitError(reply))
	}
}

// postEnd calls abandon in a later callback. It is safe on any goroutine.
func (t *AsyncTxn) postEnd(err error) {
	t.pipeline.post(func() { t.abandon(err) })
}

// abandon ends the transaction, on the node too, without waiting for a reply.
func (t *AsyncTxn) abandon(err error) {
	t.awaited = pb.Operation_OPERATION_UNSPECIFIED
	t.stopWaitingForNode()
	t.state.sendCancel()
	t.end(err)
}

func (t *AsyncTxn) end(err error) { t.endWithRows(nil, err) }

func (t *AsyncTxn) endWithRows(rows []Row, err error) {
	if t.isCanceled && isFault(err) {
		err = makeCancelError(ErrCanceled, nil)
	}
	err = t.state.applyIdleTimeout(err)
	t.state.stopWatchdog()
	t.finishUpload(err)
	if t.state.stream != nil {
		t.pipeline.handles.freeHandle(t.state.handle)
	}
	t.encodedCall = bufferpool.Reset(t.encodedCall, maxRetainedCallBytes)
	t.state.hasAsyncCancel = t.isCanceled
	_ = t.state.end(cmp.Or(err, ErrTxnDone))
	t.handler(rows, err)
}

package client

import (
	"cmp"
	"context"
	"slices"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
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
// answers a Lock in the order of its keys, and is valid only until the handler returns.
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
	state         Txn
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
	t.state.options, t.state.id, t.state.err, t.isCanceled = options, "", checkLabel(options.Label), false
}

// ID is as for Txn.
func (t *AsyncTxn) ID() string { return t.state.ID() }

// Age is as for Txn.
func (t *AsyncTxn) Age() uint64 { return t.state.Age() }

// Lock acquires or upgrades the locks on distinct keys, and reads their committed rows.
func (t *AsyncTxn) Lock(keys []string, mode LockMode, option LockOption) {
	if err := cmp.Or(t.state.err, t.getCanceledError(), checkKeys(keys)); err != nil {
		t.postEnd(err)
		return
	}
	request := newLockRequest(keys, mode, []LockOption{option})
	defer request.release()
	t.keyCount = len(keys)
	if t.state.stream != nil {
		t.sendCall(&request.call)
	} else if !t.sendFirstCall(&request.call, keys[0]) {
		go t.waitForNode(slices.Clone(keys), mode, option)
	}
}

// Commit applies writes, whose keys must be locked exclusively. A lost reply is resolved as by Txn.Commit.
func (t *AsyncTxn) Commit(writes []Write) {
	if err := cmp.Or(t.state.err, t.getCanceledError(), t.checkWrites(writes)); err != nil || t.state.stream == nil {
		t.postEnd(err)
		return
	}
	request := newRequest(pb.Operation_OPERATION_COMMIT)
	defer request.release()
	t.firstWriteKey = ""
	for _, write := range writes {
		t.firstWriteKey = cmp.Or(t.firstWriteKey, write.Key)
		request.addWrite(write.Key, write.Row)
	}
	t.sendCall(&request.call)
}

// Rollback releases the locks. Its result is never an error.
func (t *AsyncTxn) Rollback() {
	call := &pb.Call{Handle: t.state.handle, Operation: pb.Operation_OPERATION_ROLLBACK}
	if t.state.stream != nil && t.state.stream.sendCall(call) {
		t.awaited = call.Operation
	} else {
		t.postEnd(nil)
	}
}

// Cancel makes the Lock in progress, or else the next Lock or Commit, end with ErrCanceled,
// unless the node has already ended the transaction. It has no result of its own.
func (t *AsyncTxn) Cancel() {
	t.isCanceled = true
	if t.state.stream != nil {
		t.state.stream.sendCancel(t.state.handle)
	}
}

func (t *AsyncTxn) getCanceledError() error {
	if t.isCanceled {
		return ErrCanceled
	}
	return nil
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

// sendFirstCall binds the transaction to a stream. It returns false if none is usable.
func (t *AsyncTxn) sendFirstCall(call *pb.Call, firstKey string) bool {
	chosen := t.state.client.pool.routes.Load().chooseStream(firstKey)
	if chosen == nil {
		return false
	}
	t.state.setBeginFields(call)
	call.Handle = t.pipeline.allocateHandle(t)
	if !chosen.sendCall(call) {
		t.pipeline.freeHandle(call.Handle)
		return false
	}
	chosen.openCount.Add(1)
	t.state.stream = chosen
	t.state.handle = call.Handle
	t.awaited = call.Operation
	return true
}

// waitForNode runs on its own goroutine, and repeats the first Lock once a node is usable.
func (t *AsyncTxn) waitForNode(keys []string, mode LockMode, option LockOption) {
	err := t.state.client.pool.waitForRoutes(context.Background(), func(routes *routes) bool {
		chosen := routes.chooseStream(keys[0])
		return chosen != nil && chosen.connection.ctx.Err() == nil
	})
	if err != nil {
		t.postEnd(err)
		return
	}
	t.pipeline.post(func() { t.Lock(keys, mode, option) })
}

func (t *AsyncTxn) sendCall(call *pb.Call) {
	call.Handle = t.state.handle
	if t.state.stream.sendCall(call) {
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
	case pb.Operation_OPERATION_ROLLBACK:
		t.end(nil)
	default:
		t.handleLockReply(reply)
	}
}

func (t *AsyncTxn) handleLockReply(reply *pb.Reply) {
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

func (t *AsyncTxn) handleCommitReply(reply *pb.Reply) {
	switch {
	case reply.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED:
		t.end(nil)
	case reply != nil && reply.Outcome != pb.Outcome_OUTCOME_UNKNOWN:
		t.end(makeReplyError(reply))
	case t.firstWriteKey != "":
		go func() { t.postEnd(t.state.resolveCommit(context.Background(), t.firstWriteKey)) }()
	default: // Without writes, there is no effect to look up.
		t.end(ErrUnavailable)
	}
}

// postEnd ends the transaction, on the node too, in a later callback. It is safe on any goroutine.
func (t *AsyncTxn) postEnd(err error) {
	t.pipeline.post(func() {
		t.Cancel()
		t.end(err)
	})
}

func (t *AsyncTxn) end(err error) {
	if t.state.stream != nil {
		t.pipeline.freeHandle(t.state.handle)
	}
	_ = t.state.end(cmp.Or(err, ErrTxnDone))
	t.handler(nil, err)
}

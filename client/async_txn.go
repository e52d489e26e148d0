package client

import (
	"cmp"
	"context"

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
// answers a Lock or CommitSteps in the order of its keys or steps, and is valid only until the handler returns.
type ResultHandler func(rows []Row, err error)

// AsyncTxn runs one transaction attempt after another, without blocking. It has one call in
// progress at a time. Unlike Txn, it neither caches rows nor buffers writes.
type AsyncTxn struct {
	pipeline *Pipeline
	handler  ResultHandler
	// isInCall is set while a method runs. Its result must wait for a later callback.
	isInCall bool
	attempt  attempt
}

// NewTxn returns a reusable transaction. Call Begin before each attempt.
func (p *Pipeline) NewTxn(handler ResultHandler) *AsyncTxn {
	t := &AsyncTxn{pipeline: p, handler: handler}
	t.attempt = attempt{client: p.client, executor: p, receiver: t, callContext: context.Background(), err: ErrTxnDone}
	return t
}

// Begin starts an attempt. It panics if the previous attempt is still open on a node.
func (t *AsyncTxn) Begin(options TxnOptions) {
	a := &t.attempt
	if a.stream != nil {
		panic("client: AsyncTxn.Begin called before the previous attempt ended")
	}
	previous := a.client.failedAttempts.takeAttempts(options.Age)
	if options.Age != 0 && options.Age == t.Age() { // Another transaction with that age may have taken the entry.
		previous = a.previous.mergeAttempts(previous)
	}
	a.begin(options, previous)
	a.err = options.validate()
}

// ID is as for Txn.
func (t *AsyncTxn) ID() string { return t.attempt.id }

// Age is as for Txn.
func (t *AsyncTxn) Age() uint64 { return t.attempt.options.Age }

// LockPoint returns a cluster time at which the attempt held all its locks. Conflicting transactions
// that commit are serialized in that order. It is 0 after a CommitSteps that returned no rows.
func (t *AsyncTxn) LockPoint() uint64 { return t.attempt.lockPoint }

// GetResumeNode returns the ID of the node to which the attempt was last moved, or 0 if it never was.
func (t *AsyncTxn) GetResumeNode() int { return int(t.attempt.resumeNode) }

// Lock acquires or upgrades the locks on distinct keys, and reads their rows.
// The values are committed ones, unless TxnOptions.AcceptProvisional is set.
func (t *AsyncTxn) Lock(keys []string, mode LockMode, option LockOption) {
	t.attempt.options.setDefaultClass()
	t.runCall(cmp.Or(checkKeys(keys), option.checkBlocking()), func() { t.attempt.startLock(newLockRequest(keys, mode), keys[0], option) })
}

// LockInOrder is Lock with one mode for each key. It acquires the locks in the order of keys.
func (t *AsyncTxn) LockInOrder(keys []string, modes []LockMode, option LockOption) {
	t.attempt.options.setDefaultClass()
	t.runCall(cmp.Or(checkKeys(keys), option.checkBlocking()), func() {
		request := newLockRequest(keys, Shared)
		request.call.Operation = pb.Operation_OPERATION_LOCK_IN_ORDER
		for _, mode := range modes {
			request.call.Exclusive = append(request.call.Exclusive, mode == Exclusive)
		}
		t.attempt.startLock(request, keys[0], option)
	})
}

// Commit applies writes, whose keys must be locked exclusively. A lost reply is resolved as by Txn.Commit.
// Without writes, it validates the reads like Txn.ValidateAndRollback.
func (t *AsyncTxn) Commit(writes []Write) {
	t.runCall(t.checkWrites(writes), func() { t.attempt.startCommit(t.newCommitRequest(writes)) })
}

// CommitSteps is Txn.CommitSteps, with writes as for Commit. Its result ends the transaction.
func (t *AsyncTxn) CommitSteps(writes []Write, steps []Step, option LockOption) {
	t.attempt.options.setDefaultClass()
	t.runCall(cmp.Or(t.checkWrites(writes), checkSteps(steps), option.checkBlocking()), func() { t.attempt.startSteps(t.newCommitRequest(writes), steps, option) })
}

// Rollback releases the locks. Its result is never an error, and does not show that the rows
// read were consistent. Before reporting an error that depends on them, call Commit(nil) instead.
func (t *AsyncTxn) Rollback() { t.runCall(nil, t.attempt.startRollback) }

// Cancel makes the Lock in progress, or else the next Lock or Commit, end with ErrCanceled,
// unless the node has already ended the transaction. It has no result of its own.
func (t *AsyncTxn) Cancel() {
	a, timeout := &t.attempt, cancelConfirmationTimeout
	if a.primaryKey != "" {
		timeout = a.client.options.OutcomeTimeout
	}
	t.runCall(nil, func() { a.cancel(ErrCanceled, timeout) })
}

// runCall ends the attempt if argumentErr is not nil, and otherwise runs start.
func (t *AsyncTxn) runCall(argumentErr error, start func()) {
	if t.isInCall = true; argumentErr != nil {
		t.attempt.abandon(cmp.Or(t.attempt.err, t.attempt.cancelErr, argumentErr))
	} else {
		start()
	}
	t.isInCall = false
}

func (t *AsyncTxn) handleResult(rows []*pb.Row, err error) {
	if t.isInCall { // No reply has arrived, so there are no rows.
		t.pipeline.post(func() { t.handler(nil, err) })
	} else {
		t.handler(t.pipeline.convertRows(rows), err)
	}
}

func (t *AsyncTxn) newCommitRequest(writes []Write) *request {
	request := newRequest(pb.Operation_OPERATION_COMMIT)
	for _, write := range writes {
		request.addWrite(write.Key, write.Row, t.attempt.contendedKey)
	}
	return request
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
	if len(writes) > 0 && t.attempt.stream == nil {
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

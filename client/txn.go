package client

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/edgechase/edgechase/internal/base/failover"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Txn is one attempt of a transaction. It is not safe for concurrent use: to
// interrupt a blocked call, cancel its context. It holds its locks until Commit,
// Rollback or an error, so always defer Rollback.
type Txn struct {
	client  *Client
	options TxnOptions
	// mutex excludes resumeBetweenCalls. Each method that uses stream or writes options holds it until it returns.
	mutex  sync.Mutex
	resume failover.State
	// stream and handle are set by the first call that is sent.
	stream *stream
	handle uint64
	id     string
	// previousHandles has the streams that the transaction has left with locks, and on which it is not yet canceled.
	previousHandles []streamHandle
	// routingShard is the shard whose leader the first call prefers.
	routingShard model.ShardID
	// reservedSequence is pb.Call.TxnSequence of the first call.
	reservedSequence uint64
	// commitReservation, unless it is nil, keeps room in an upload window for the commit.
	commitReservation *upload
	// lockPoint, contendedKey and isProvisional are the latest values of those fields of pb.Reply.
	lockPoint         uint64
	contendedKey      []byte
	isProvisional     bool
	hasCommittedSteps bool
	// resumeNode has got the last resume, or is 0.
	resumeNode model.NodeID
	// replies is set while a call is pending.
	replies replyChannel
	// pendingMove is how the pending call can leave a draining node. The mutex of its stream guards it.
	pendingMove failover.Move
	// err is set when the transaction ends, and is returned by all later calls.
	err error
	// watchdog is set while a lock call with a limit is pending.
	watchdog *watchdog
	// responseCountAtCancel is connection.responseCount when cancelCall last ran.
	responseCountAtCancel uint64
	// hasReachedLockLimit means that the limit of a lock call caused err.
	hasReachedLockLimit bool
	idle                idlePeriod

	// previous has the attempts that the first call must name, and after the end those that a retry must.
	previous  previousAttempts
	firstCall callShards
	// hasOutcomeReply means that a reply has reported the failure that ended the transaction, and that it is no cancel.
	hasOutcomeReply bool
	// hasAsyncCancel means that AsyncTxn.Cancel has preceded the end.
	hasAsyncCancel bool
	// hasUnconfirmedRollback means that no ROLLED_BACK has answered the rollback of an attempt that has sent a call.
	hasUnconfirmedRollback bool
	// hasPanicked means that the body of RunTransaction has not returned, so that its caller does not get err.
	hasPanicked bool
	// isRetriedByClient keeps previous out of Client.failedAttempts, where another transaction with the same age could take it.
	isRetriedByClient bool

	// runContext is the context of RunTransaction, or nil. stopRelease undoes releaseWhenRunEnds.
	runContext  context.Context
	stopRelease func() bool
	// exclusiveKeys are read in exclusive mode, because an earlier attempt upgraded them.
	// Of the transactions that upgrade one row together, all but one are victims.
	exclusiveKeys map[string]bool

	held       rowSet
	lockCount  int
	writeBytes int
}

// Begin returns a new transaction. Nothing is sent until its first lock.
func (c *Client) Begin(options TxnOptions) *Txn {
	txn := &Txn{client: c, options: options}
	txn.inheritAttempts(c.failedAttempts.takeAttempts(options.Age))
	return txn
}

// ID returns the ID under which the cluster records this attempt. It is empty
// until the first call has been answered.
func (t *Txn) ID() string { return t.id }

// Age returns the value for TxnOptions.Age of a retry.
func (t *Txn) Age() uint64 { return t.options.Age }

// Err returns nil while the transaction is open as far as the client knows, and
// afterwards the error that all its calls return.
func (t *Txn) Err() error { return t.err }

// Get locks key in shared mode and returns its row, including this transaction's writes.
func (t *Txn) Get(ctx context.Context, key string, options ...LockOption) (Row, error) {
	return t.readRow(ctx, key, Shared, options)
}

// GetForUpdate is Get with an exclusive lock. It upgrades a shared lock.
func (t *Txn) GetForUpdate(ctx context.Context, key string, options ...LockOption) (Row, error) {
	return t.readRow(ctx, key, Exclusive, options)
}

// GetMany is Get for several keys in one round trip. The locks are acquired in
// order of shard and key; the rows are returned in the order of keys.
func (t *Txn) GetMany(ctx context.Context, keys []string, options ...LockOption) ([]Row, error) {
	return t.readRows(ctx, keys, Shared, options)
}

// GetManyForUpdate is GetMany with exclusive locks.
func (t *Txn) GetManyForUpdate(ctx context.Context, keys []string, options ...LockOption) ([]Row, error) {
	return t.readRows(ctx, keys, Exclusive, options)
}

// Put locks key in exclusive mode and buffers a copy of value until Commit.
func (t *Txn) Put(ctx context.Context, key string, value []byte, options ...LockOption) error {
	return t.writeRow(ctx, key, Row{Value: value, Exists: true}, options)
}

// Delete locks key in exclusive mode and buffers its deletion until Commit.
func (t *Txn) Delete(ctx context.Context, key string, options ...LockOption) error {
	return t.writeRow(ctx, key, Row{}, options)
}

func (t *Txn) readRow(ctx context.Context, key string, mode LockMode, options []LockOption) (Row, error) {
	if err := cmp.Or(t.checkOpen(ctx), checkKey(key)); err != nil {
		return Row{}, err
	}
	if t.exclusiveKeys[key] {
		mode = Exclusive
	}
	held, err := t.holdRow(ctx, key, mode, options)
	if err != nil {
		return Row{}, err
	}
	return held.row.clone(), nil
}

func (t *Txn) readRows(ctx context.Context, keys []string, mode LockMode, options []LockOption) ([]Row, error) {
	if err := cmp.Or(t.checkOpen(ctx), checkLimit("key count", len(keys), MaxTxnLocks)); err != nil {
		return nil, err
	}
	missingKeys := make([]string, 0, len(keys))
	for _, key := range keys {
		if err := checkKey(key); err != nil {
			return nil, err
		}
		if !t.held.isHeld(key, mode) {
			missingKeys = append(missingKeys, key)
		}
	}
	slices.Sort(missingKeys)
	if err := t.acquireForRead(ctx, slices.Compact(missingKeys), mode, options); err != nil {
		return nil, err
	}
	rows := make([]Row, len(keys))
	for index, key := range keys {
		rows[index] = t.held.find(key).row.clone()
	}
	return rows, nil
}

// acquireForRead locks keys in mode, after those in t.exclusiveKeys. A call with a limit is not
// split, which would double the limit: it locks all its keys in exclusive mode instead.
func (t *Txn) acquireForRead(ctx context.Context, keys []string, mode LockMode, options []LockOption) error {
	isExclusive := func(key string) bool { return t.exclusiveKeys[key] }
	switch {
	case mode == Exclusive || !slices.ContainsFunc(keys, isExclusive):
	case mergeLockOptions(options).isLimited():
		mode = Exclusive
	default:
		exclusiveKeys := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !isExclusive(key) })
		if err := t.acquireLocks(ctx, exclusiveKeys, Exclusive, nil); err != nil {
			return err
		}
		keys = slices.DeleteFunc(keys, isExclusive)
	}
	if len(keys) == 0 {
		return nil
	}
	return t.acquireLocks(ctx, keys, mode, options)
}

func (t *Txn) writeRow(ctx context.Context, key string, row Row, options []LockOption) error {
	writeBytes := t.writeBytes - t.held.find(key).getWriteBytes() + len(key) + len(row.Value)
	if err := cmp.Or(
		t.checkOpen(ctx),
		checkKey(key),
		checkLimit("value size in bytes", len(row.Value), MaxValueBytes),
		checkLimit("transaction write size in bytes", writeBytes, MaxTxnWriteBytes),
	); err != nil {
		return err
	}
	held, err := t.holdRow(ctx, key, Exclusive, options)
	if err != nil {
		return err
	}
	held.row, held.isWritten = row.clone(), true
	t.writeBytes = writeBytes
	return nil
}

// holdRow returns the row of key, after locking it if it is not yet held in mode.
func (t *Txn) holdRow(ctx context.Context, key string, mode LockMode, options []LockOption) (*heldRow, error) {
	if !t.held.isHeld(key, mode) {
		if err := t.acquireLocks(ctx, []string{key}, mode, options); err != nil {
			return nil, err
		}
	}
	return t.held.find(key), nil
}

// checkOpen returns nil if the transaction may continue. If a context has ended, it
// cancels the transaction.
func (t *Txn) checkOpen(ctx context.Context) error {
	if t.err != nil {
		return t.err
	}
	err := t.getContextError(ctx)
	if err == nil {
		return nil
	}
	return t.cancelWithError(err)
}

// cancelWithError ends the transaction between its calls, on the node too, without waiting for a reply.
func (t *Txn) cancelWithError(err error) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sendCancel()
	return t.end(err)
}

func (t *Txn) sendCancel() {
	if t.stream != nil {
		t.stream.sendCancel(t.handle)
	}
}

// cancelCall is sendCancel for a pending call. Its ping shows whether the node runs, because the reply can wait behind values.
func (t *Txn) cancelCall() {
	t.responseCountAtCancel = t.stream.connection.responseCount.Load()
	t.sendCancel()
	t.stream.sendPing()
}

func (t *Txn) hasNodeRespondedSinceCancel() bool {
	return t.stream.connection.responseCount.Load() > t.responseCountAtCancel && t.stream.connection.ctx.Err() == nil
}

// end records and returns the error of all later calls.
func (t *Txn) end(err error) error {
	err = t.applyIdleTimeout(err)
	t.recordFailedAttempt(err)
	if t.stream != nil {
		t.stream.removeTxn(t)
		t.stream = nil
	}
	t.cancelOnPreviousNodes()
	if t.stopRelease != nil {
		t.stopRelease()
	}
	t.releaseCommitReservation()
	t.err = err
	return err
}

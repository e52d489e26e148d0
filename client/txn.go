package client

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/edgechase/edgechase/internal/base/wakeup"
)

// Txn is one attempt of a transaction. It is not safe for concurrent use: to
// interrupt a blocked call, cancel its context. It holds its locks until Commit,
// Rollback or an error, so always defer Rollback.
type Txn struct {
	// mutex serializes the attempt. The caller holds it during a call, except while it waits. See txn_executor.go.
	mutex   sync.Mutex
	attempt attempt
	inbox   txnInbox
	result  callResult

	// runContext is the context of RunTransaction, or nil. stopRelease undoes releaseWhenRunEnds.
	runContext  context.Context
	stopRelease func() bool
	// exclusiveKeys are read in exclusive mode, because an earlier attempt upgraded them.
	// Of the transactions that upgrade one row together, all but one are victims.
	exclusiveKeys map[string]bool
	// sharedPrefixes have been scanned in shared mode.
	sharedPrefixes []string

	held              rowSet
	lockCount         int
	writeBytes        int
	hasCommittedSteps bool
}

// Begin returns a new transaction. Nothing is sent until its first lock.
func (c *Client) Begin(options TxnOptions) *Txn {
	return c.newTxn(options, c.failedAttempts.takeAttempts(options.Age))
}

func (c *Client) newTxn(options TxnOptions, previous previousAttempts) *Txn {
	t := &Txn{inbox: txnInbox{arrived: wakeup.NewSignal()}}
	a := &t.attempt
	a.client, a.executor, a.receiver, a.isBlocking = c, t, t, true
	a.begin(options, previous)
	return t
}

// ID returns the ID under which the cluster records this attempt. It is empty
// until the first call has been answered.
func (t *Txn) ID() string { return t.attempt.id }

// Age returns the value for TxnOptions.Age of a retry.
func (t *Txn) Age() uint64 { return t.attempt.options.Age }

// Err returns nil while the transaction is open as far as the client knows, and
// afterwards the error that all its calls return.
func (t *Txn) Err() error { return t.attempt.err }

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
	if err := mergeLockOptions(options).checkBlocking(); err != nil {
		return nil, err
	}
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
	if mode == Exclusive && mergeLockOptions(options).skipsLocked {
		return t.readUnlockedRows(ctx, keys, slices.Compact(missingKeys), options)
	}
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
	held.setWrite(row)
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

// acquireLocks makes one lock call for distinct, valid keys, and adds their rows to t.held.
func (t *Txn) acquireLocks(ctx context.Context, keys []string, mode LockMode, options []LockOption) error {
	if err := mergeLockOptions(options).checkBlocking(); err != nil {
		return err
	}
	if mode == Exclusive {
		t.held.markUpgrades(keys)
		for _, key := range keys {
			t.markPrefixUpgrades(key)
		}
	}
	rows, err := t.runLockCall(ctx, len(keys), keys[0], options, func() *request { return newLockRequest(keys, mode) })
	if err != nil {
		return err
	}
	for index, key := range keys {
		t.held.addGrant(key, mode, rows[index])
	}
	return nil
}

// runLockCall sends the result of makeRequest, which asks for lockCount locks.
func (t *Txn) runLockCall(ctx context.Context, lockCount int, routingKey string, options []LockOption, makeRequest func() *request) ([]Row, error) {
	if err := cmp.Or(t.attempt.options.validate(), checkLimit("transaction lock count", t.lockCount+lockCount, MaxTxnLocks)); err != nil {
		return nil, err
	}
	t.attempt.options.setDefaultClass()
	rows, err := t.runCall(ctx, func() { t.attempt.startLock(makeRequest(), routingKey, mergeLockOptions(options)) })
	if err == nil {
		t.lockCount += lockCount
		t.releaseWhenRunEnds()
	}
	return rows, err
}

// checkOpen returns nil if the transaction may continue. If a context has ended, it
// cancels the transaction, without waiting for a reply.
func (t *Txn) checkOpen(ctx context.Context) error {
	if t.attempt.err != nil {
		return t.attempt.err
	}
	cause := t.getContextError(ctx)
	if cause == nil {
		return nil
	}
	_, err := t.runCall(ctx, func() {
		t.attempt.cancelErr = cause
		t.attempt.abandon(cause)
	})
	return err
}

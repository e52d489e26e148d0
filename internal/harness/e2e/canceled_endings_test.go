package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
)

// attemptEnder runs an attempt that locks key, passes its ID to cancelTxn and ends. It returns its age and the error that its caller gets.
type attemptEnder func(t *testing.T, store *client.Client, key string, cancelTxn func(id string)) (age uint64, err error)

// lockInTwoCalls shows the node that the client knows the ID of txn, so that a cancel can always be confirmed.
func lockInTwoCalls(t *testing.T, txn *client.Txn, key string) {
	_, err := txn.Get(t.Context(), key)
	require.NoError(t, err)
	require.NoError(t, txn.Delete(t.Context(), key))
}

func makeTxnEnder(end func(context.Context, *client.Txn) error) attemptEnder {
	return func(t *testing.T, store *client.Client, key string, cancelTxn func(string)) (uint64, error) {
		txn := store.Begin(client.TxnOptions{})
		lockInTwoCalls(t, txn, key)
		cancelTxn(txn.ID())
		return txn.Age(), end(t.Context(), txn)
	}
}

func makeBodyEnder(end func(context.Context, *client.Txn) error) attemptEnder {
	return func(t *testing.T, store *client.Client, key string, cancelTxn func(string)) (age uint64, err error) {
		defer func() {
			if value := recover(); value != nil {
				require.Equal(t, errBodyFailed, value)
			}
		}()
		err = store.RunTransaction(t.Context(), client.TxnOptions{}, func(txn *client.Txn) error {
			lockInTwoCalls(t, txn, key)
			age = txn.Age()
			cancelTxn(txn.ID())
			return end(t.Context(), txn)
		})
		return age, err
	}
}

func makeAsyncEnder(end func(*client.AsyncTxn)) attemptEnder {
	return func(t *testing.T, store *client.Client, key string, cancelTxn func(string)) (uint64, error) {
		pipeline, callbacks := startPipeline(t, store)
		results := make(chan error, 1)
		txn := pipeline.NewTxn(func(_ []client.Row, err error) { results <- err })
		callbacks <- func() {
			txn.Begin(client.TxnOptions{})
			txn.Lock([]string{key}, client.Shared, client.LockOption{})
		}
		require.NoError(t, <-results)
		callbacks <- func() { txn.Lock([]string{key}, client.Exclusive, client.LockOption{}) }
		require.NoError(t, <-results)
		age := txn.Age()
		cancelTxn(txn.ID())
		callbacks <- func() { end(txn) }
		return age, <-results
	}
}

var errBodyFailed = errors.New("the body has failed")

// listAttemptEnders returns, by name, each way to end an attempt without a fault. Another transaction holds heldKey.
func listAttemptEnders(heldKey string) map[string]attemptEnder {
	failingSteps := []client.Step{client.Expect("absent", nil)}
	endContext := func(ctx context.Context) context.Context {
		ended, cancel := context.WithCancel(ctx)
		cancel()
		return ended
	}
	enders := map[string]attemptEnder{
		"RunTransaction/error":    makeBodyEnder(func(context.Context, *client.Txn) error { return errBodyFailed }),
		"RunTransaction/panic":    makeBodyEnder(func(context.Context, *client.Txn) error { panic(errBodyFailed) }),
		"RunTransaction/commit":   makeBodyEnder(func(context.Context, *client.Txn) error { return nil }),
		"Txn/commit":              makeTxnEnder(func(ctx context.Context, txn *client.Txn) error { return txn.Commit(ctx) }),
		"AsyncTxn/commit":         makeAsyncEnder(func(txn *client.AsyncTxn) { txn.Commit(nil) }),
		"AsyncTxn/rollback":       makeAsyncEnder((*client.AsyncTxn).Rollback),
		"AsyncTxn/canceled":       makeAsyncEnder(func(txn *client.AsyncTxn) { txn.Cancel(); txn.Rollback() }),
		"AsyncTxn/invalid key":    makeAsyncEnder(func(txn *client.AsyncTxn) { txn.Lock([]string{""}, client.Shared, client.LockOption{}) }),
		"AsyncTxn/invalid steps":  makeAsyncEnder(func(txn *client.AsyncTxn) { txn.CommitSteps(nil, nil, client.LockOption{}) }),
		"AsyncTxn/lock limit":     makeAsyncEnder(func(txn *client.AsyncTxn) { txn.Lock([]string{heldKey}, client.Shared, client.WithNoWait()) }),
		"AsyncTxn/step condition": makeAsyncEnder(func(txn *client.AsyncTxn) { txn.CommitSteps(nil, failingSteps, client.LockOption{}) }),
	}
	for name, end := range map[string]func(context.Context, *client.Txn) error{
		"rollback":               func(ctx context.Context, txn *client.Txn) error { txn.Rollback(ctx); return nil },
		"rollback after context": func(ctx context.Context, txn *client.Txn) error { txn.Rollback(endContext(ctx)); return nil },
		"validation":             func(ctx context.Context, txn *client.Txn) error { return txn.ValidateAndRollback(ctx) },
		"context":                func(ctx context.Context, txn *client.Txn) error { return txn.Delete(endContext(ctx), heldKey) },
		"lock limit":             func(ctx context.Context, txn *client.Txn) error { return txn.Delete(ctx, heldKey, client.WithNoWait()) },
		"invalid key": func(ctx context.Context, txn *client.Txn) error {
			defer txn.Rollback(ctx)
			return txn.Delete(ctx, "")
		},
		"step condition": func(ctx context.Context, txn *client.Txn) error {
			_, err := txn.CommitSteps(ctx, failingSteps)
			return err
		},
	} {
		enders["Txn/"+name], enders["RunTransaction/"+name] = makeTxnEnder(end), makeBodyEnder(end)
	}
	return enders
}

func TestEveryEndOfAnAttemptReportsACancelOrRefusesTheRetry(t *testing.T) {
	f := startFaultFixture(t)
	store := f.connectTo(t, f.getAddress(1))
	holder := beginWriter(t, store, "held", keysByNode[1])
	defer holder.Rollback(t.Context())
	for name, endAttempt := range listAttemptEnders(keysByNode[1]) {
		t.Run(name, func(t *testing.T) {
			retry := func(age uint64) error {
				_, err := store.RunSteps(t.Context(), client.TxnOptions{Age: age}, client.Put(keysByNode[2], nil))
				return err
			}
			age, err := endAttempt(t, store, keysByNode[0], func(id string) { f.requireCancel(t, id) })
			if isReported := errors.Is(err, client.ErrCanceled) && !errors.Is(err, context.Canceled); !isReported {
				require.ErrorIs(t, retry(age), client.ErrCanceled, "the attempt ended with %v", err)
			}
			age, _ = endAttempt(t, store, keysByNode[0], func(string) {})
			require.NoError(t, retry(age), "no operator has canceled the attempt")
		})
	}
}

// requireCancel cancels a transaction of node 1.
func (f *fixture) requireCancel(t *testing.T, txnID string) {
	var id model.TxnID
	require.NoError(t, id.UnmarshalText([]byte(txnID)))
	result, err := f.admin.CancelTxn(t.Context(), 1, id)
	require.NoError(t, err)
	require.Equal(t, model.OutcomeCanceled, result.Outcome)
}

func TestCanceledAttemptEndsAsNeitherVictimNorLockTimeout(t *testing.T) {
	f := startFaultFixture(t)
	store := f.connectTo(t, f.getAddress(1))
	holder := beginWriter(t, store, "held", keysByNode[1])
	defer holder.Rollback(t.Context())

	waiter := beginWriter(t, store, "waiter", keysByNode[0])
	waiterID := waiter.ID()
	waitForResult := startCall(t, func() error { return waiter.Delete(t.Context(), keysByNode[1], client.WithLockTimeout(testTimeout)) })
	f.waitForWaiters(t, 1)
	f.requireCancel(t, waiterID)
	require.ErrorIs(t, waitForResult(), client.ErrCanceled)

	f.waitForWaiters(t, 0)
	waitForResult = startCall(t, func() error {
		_, err := store.RunSteps(t.Context(), client.TxnOptions{}, client.Put(keysByNode[0], nil), client.Put(keysByNode[1], nil))
		return err
	})
	f.waitForWaiters(t, 1)
	var conflict *client.LockConflictError
	require.ErrorAs(t, store.Begin(client.TxnOptions{}).Delete(t.Context(), keysByNode[0], client.WithNoWait()), &conflict)
	f.requireCancel(t, conflict.HolderTxnID)
	require.ErrorIs(t, waitForResult(), client.ErrCanceled)

	f.waitForWaiters(t, 0)
	victim := store.Begin(client.TxnOptions{})
	lockInTwoCalls(t, victim, keysByNode[0])
	waitForResult = startCall(t, func() error { return holder.Delete(t.Context(), keysByNode[0]) })
	f.waitForWaiters(t, 1)
	f.requireCancel(t, victim.ID())
	require.ErrorIs(t, victim.Delete(t.Context(), keysByNode[1]), client.ErrCanceled, "the call would have closed a cycle")
	require.NoError(t, waitForResult())
}

func TestRollbackDistinguishesACancelFromTheIdleTimeout(t *testing.T) {
	const idleTimeout = 5 * time.Second
	f := startFaultFixture(t)
	store := f.connectTo(t, f.getAddress(1))
	options := client.TxnOptions{IdleTimeout: idleTimeout}
	canceled, idle := store.Begin(options), store.Begin(options)
	lockInTwoCalls(t, idle, keysByNode[1])
	lockInTwoCalls(t, canceled, keysByNode[0])
	f.requireCancel(t, canceled.ID())
	time.Sleep(idleTimeout)
	f.readValues(t, keysByNode[1]) // It waits until the node has ended idle.
	for txn, expected := range map[*client.Txn]error{canceled: client.ErrCanceled, idle: nil} {
		txn.Rollback(t.Context())
		_, err := store.RunSteps(t.Context(), client.TxnOptions{Age: txn.Age()}, client.Put(keysByNode[2], nil))
		require.ErrorIs(t, err, expected)
	}
}

// The caller's context ends the attempt, so no reply says whether a cancel or the idle timeout came first.
func TestRetryAfterTheIdleTimeoutFindsOnlyAnOperatorsCancel(t *testing.T) {
	const idleTimeout = 5 * time.Second
	f := startFaultFixture(t)
	store := f.connectTo(t, f.getAddress(1))
	options := client.TxnOptions{IdleTimeout: idleTimeout}
	canceled, idle := store.Begin(options), store.Begin(options)
	lockInTwoCalls(t, idle, keysByNode[1])
	lockInTwoCalls(t, canceled, keysByNode[0])
	f.requireCancel(t, canceled.ID())
	time.Sleep(idleTimeout)
	f.readValues(t, keysByNode[1]) // It waits until the node has ended idle.
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for txn, expected := range map[*client.Txn]error{canceled: client.ErrCanceled, idle: nil} {
		require.ErrorIs(t, txn.Delete(ended, "other"), context.Canceled)
		_, err := store.RunSteps(t.Context(), client.TxnOptions{Age: txn.Age()}, client.Put(keysByNode[2], nil))
		require.ErrorIs(t, err, expected)
	}
}

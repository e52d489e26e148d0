package e2e

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
)

// attemptEnder runs an attempt that locks key, passes its ID to cancelTxn and ends. It returns its age and the error that its caller gets.
type attemptEnder func(t *testing.T, store *client.Client, key string, cancelTxn func(id string)) (age uint64, err error)

func makeTxnEnder(end func(context.Context, *client.Txn) error) attemptEnder {
	return func(t *testing.T, store *client.Client, key string, cancelTxn func(string)) (uint64, error) {
		txn := beginWriter(t, store, "canceled", key)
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
			require.NoError(t, txn.Delete(t.Context(), key))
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
			txn.Lock([]string{key}, client.Exclusive, client.LockOption{})
		}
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
			age, err := endAttempt(t, store, keysByNode[0], func(text string) {
				var id model.TxnID
				require.NoError(t, id.UnmarshalText([]byte(text)))
				result, err := f.admin.CancelTxn(t.Context(), 1, id)
				require.NoError(t, err)
				require.Equal(t, model.OutcomeCanceled, result.Outcome)
			})
			if isReported := errors.Is(err, client.ErrCanceled) && !errors.Is(err, context.Canceled); !isReported {
				require.ErrorIs(t, retry(age), client.ErrCanceled, "the attempt ended with %v", err)
			}
			age, _ = endAttempt(t, store, keysByNode[0], func(string) {})
			require.NoError(t, retry(age), "no operator has canceled the attempt")
		})
	}
}

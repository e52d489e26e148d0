package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// connectToFailingNode returns a client whose calls for a key that is the name of an outcome end with that outcome.
func connectToFailingNode(t *testing.T) (*client.Client, *movableNode) {
	node := newMovableNode()
	node.intercept = func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		if len(call.Keys) > 0 {
			reply.Outcome = pb.Outcome(pb.Outcome_value["OUTCOME_"+string(call.Keys[0])])
		}
		return node.editReply(call, reply)
	}
	return connectToFakes(t, client.Options{}, &node.fakeNode), node
}

// attemptRunner runs one attempt that calls beforeLock and then locks a key, for each of keys.
type attemptRunner func(options client.TxnOptions, beforeLock func(), keys ...string) (id string, age uint64, err error)

func runWithBothAPIs(t *testing.T, body func(*testing.T, *movableNode, attemptRunner)) {
	t.Parallel()
	t.Run("Txn", func(t *testing.T) {
		store, node := connectToFailingNode(t)
		body(t, node, func(options client.TxnOptions, beforeLock func(), keys ...string) (id string, age uint64, err error) {
			txn := store.Begin(options)
			for _, key := range keys {
				beforeLock()
				err = txn.Delete(t.Context(), key)
			}
			return txn.ID(), txn.Age(), err
		})
	})
	t.Run("AsyncTxn", func(t *testing.T) {
		store, node := connectToFailingNode(t)
		driver := newAsyncDriver(t, store)
		body(t, node, func(options client.TxnOptions, beforeLock func(), keys ...string) (id string, age uint64, err error) {
			driver.Begin(options)
			for _, key := range keys {
				beforeLock()
				err = driver.lockKeys(key)
			}
			return driver.ID(), driver.Age(), err
		})
	})
}

func TestRetryNamesTheAttemptsThatAFaultHasEnded(t *testing.T) {
	runWithBothAPIs(t, func(t *testing.T, node *movableNode, runAttempt attemptRunner) {
		firstID, age, _ := runAttempt(client.TxnOptions{}, func() {}, "key", "UNAVAILABLE")
		retry := client.TxnOptions{Age: age}
		secondID, _, _ := runAttempt(retry, func() {}, "LOCK_LOST")
		_, _, _ = runAttempt(retry, func() {}, "OVERLOADED")
		_, _, _ = runAttempt(retry, func() {}, "key", "DEADLOCK")
		_, _, _ = runAttempt(retry, func() {}, "DEADLOCK")
		for _, expected := range [][]string{nil, {firstID}, {firstID, secondID}, {firstID, secondID}, nil} {
			require.Equal(t, expected, (<-node.begins).PreviousTxnIds)
		}
	})
}

func TestRetryNamesAllFailedAttemptsOfItsAge(t *testing.T) {
	t.Parallel()
	store, node := connectToFailingNode(t)
	options := client.TxnOptions{Age: 1}
	first, second := store.Begin(options), store.Begin(options)
	require.ErrorIs(t, first.Delete(t.Context(), "UNAVAILABLE"), client.ErrUnavailable)
	require.ErrorIs(t, second.Delete(t.Context(), "UNAVAILABLE"), client.ErrUnavailable)
	require.NoError(t, store.Begin(options).Delete(t.Context(), "key"))
	for _, expected := range [][]string{nil, nil, {first.ID(), second.ID()}} {
		require.Equal(t, expected, (<-node.begins).PreviousTxnIds)
	}
}

func TestRunTransactionSharesNoFailedAttemptWithAnotherOfItsAge(t *testing.T) {
	t.Parallel()
	store, node := connectToFailingNode(t)
	options, failedID := client.TxnOptions{Age: 1}, ""
	require.NoError(t, store.RunTransaction(t.Context(), options, func(txn *client.Txn) error {
		if failedID != "" {
			return txn.Delete(t.Context(), "key")
		}
		err := txn.Delete(t.Context(), "UNAVAILABLE")
		failedID = txn.ID()
		require.NoError(t, putRow(t.Context(), store, options))
		return err
	}))
	for _, expected := range [][]string{nil, nil, {failedID}} {
		require.Equal(t, expected, (<-node.begins).PreviousTxnIds)
	}
}

func TestRetryNamesTheLastAttemptOfRunTransaction(t *testing.T) {
	t.Parallel()
	store, node := connectToFailingNode(t)
	var failed *client.Txn
	require.ErrorIs(t, store.RunTransaction(t.Context(), client.TxnOptions{MaxAttempts: 1}, func(txn *client.Txn) error {
		failed = txn
		return txn.Delete(t.Context(), "UNAVAILABLE")
	}), client.ErrUnavailable)
	require.NoError(t, putRow(t.Context(), store, client.TxnOptions{Age: failed.Age()}))
	<-node.begins
	require.Equal(t, []string{failed.ID()}, (<-node.begins).PreviousTxnIds)
}

func TestAsyncRetryNamesItsFailedAttemptAfterAnotherOfItsAge(t *testing.T) {
	t.Parallel()
	store, node := connectToFailingNode(t)
	driver := newAsyncDriver(t, store)
	require.ErrorIs(t, driver.lockKeys("UNAVAILABLE"), client.ErrUnavailable)
	options, failedID := client.TxnOptions{Age: driver.Age()}, driver.ID()
	require.NoError(t, putRow(t.Context(), store, options))
	driver.Begin(options)
	require.NoError(t, driver.lockKeys("key"))
	<-node.begins
	<-node.begins
	require.Equal(t, []string{failedID}, (<-node.begins).PreviousTxnIds)
}

func TestRetryNamesAFailedAttemptAfterRetriesThatTheCallerHasEnded(t *testing.T) {
	t.Parallel()
	store, node := connectToFailingNode(t)
	failed := store.Begin(client.TxnOptions{})
	require.ErrorIs(t, failed.Delete(t.Context(), "UNAVAILABLE"), client.ErrUnavailable)
	options := client.TxnOptions{Age: failed.Age()}
	store.Begin(options).Rollback(t.Context())
	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	require.ErrorIs(t, store.Begin(options).Delete(expired, "key"), context.DeadlineExceeded)
	require.ErrorIs(t, store.Begin(options).Delete(t.Context(), "CANCELED"), client.ErrCanceled)
	require.NoError(t, store.Begin(options).Delete(t.Context(), "key"))
	for _, expected := range [][]string{nil, {failed.ID()}, nil} {
		require.Equal(t, expected, (<-node.begins).PreviousTxnIds)
	}
}

func TestRetryNamesAFailedAttemptAfterAnAsyncCancel(t *testing.T) {
	t.Parallel()
	store, node := connectToFailingNode(t)
	driver := newAsyncDriver(t, store)
	require.ErrorIs(t, driver.lockKeys("UNAVAILABLE"), client.ErrUnavailable)
	options, failedID := client.TxnOptions{Age: driver.Age()}, driver.ID()
	driver.Begin(options)
	driver.Cancel()
	require.ErrorIs(t, driver.lockKeys("key"), client.ErrCanceled)
	driver.Begin(options)
	require.NoError(t, driver.lockKeys("key"))
	<-node.begins
	require.Equal(t, []string{failedID}, (<-node.begins).PreviousTxnIds)
}

func TestRetryNamesAnAttemptThatTheCallerHasCanceled(t *testing.T) {
	t.Parallel()
	// Each function locks a row, and cancels a second call that gets no reply.
	for name, runAttempt := range map[string]func(*testing.T, *client.Client) (id string, age uint64, err error){
		"Txn": func(t *testing.T, store *client.Client) (string, uint64, error) {
			txn := store.Begin(client.TxnOptions{})
			require.NoError(t, txn.Delete(t.Context(), "key"))
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
			defer cancel()
			err := txn.Delete(ctx, "blocked")
			return txn.ID(), txn.Age(), err
		},
		"AsyncTxn": func(t *testing.T, store *client.Client) (string, uint64, error) {
			driver := newAsyncDriver(t, store)
			require.NoError(t, driver.lockKeys("key"))
			driver.Lock([]string{"blocked"}, client.Exclusive, client.LockOption{})
			driver.Cancel()
			err := driver.waitForResult()
			return driver.ID(), driver.Age(), err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store, node := connectToFailingNode(t)
			canceledID, age, err := runAttempt(t, store)
			require.ErrorIs(t, err, client.ErrCanceled)
			require.NoError(t, putRow(t.Context(), store, client.TxnOptions{Age: age}))
			<-node.begins
			require.Equal(t, []string{canceledID}, (<-node.begins).PreviousTxnIds)
		})
	}
}

func TestRetryNamesACanceledAttemptAfterItsIdleTimeout(t *testing.T) {
	t.Parallel()
	store, node := connectToFailingNode(t)
	txn := store.Begin(client.TxnOptions{IdleTimeout: time.Millisecond})
	require.NoError(t, txn.Delete(t.Context(), "key"))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Millisecond)
	defer cancel()
	<-ctx.Done()
	require.ErrorIs(t, txn.Commit(ctx), context.DeadlineExceeded)
	require.NoError(t, putRow(t.Context(), store, client.TxnOptions{Age: txn.Age()}))
	<-node.begins
	require.Equal(t, []string{txn.ID()}, (<-node.begins).PreviousTxnIds)
}

func TestFaultAfterTheIdleTimeoutIsACancel(t *testing.T) {
	const idleDuration = 10 * time.Millisecond
	runWithBothAPIs(t, func(t *testing.T, _ *movableNode, runAttempt attemptRunner) {
		for key, fault := range map[string]error{"LOCK_LOST": client.ErrLockLost, "UNAVAILABLE": client.ErrUnavailable} {
			for idleTimeout, expected := range map[time.Duration]error{idleDuration: client.ErrCanceled, time.Hour: fault, 0: fault} {
				_, _, err := runAttempt(client.TxnOptions{IdleTimeout: idleTimeout}, func() { time.Sleep(idleDuration) }, "key", key)
				require.Equal(t, client.GetOutcome(expected), client.GetOutcome(err), "IdleTimeout is %v", idleTimeout)
			}
		}
	})
}

func TestRetryWithoutAnAgeNamesItsFailedAttempt(t *testing.T) {
	runWithBothAPIs(t, func(t *testing.T, node *movableNode, runAttempt attemptRunner) {
		failedID, _, _ := runAttempt(client.TxnOptions{}, func() {}, "key", "UNAVAILABLE")
		_, _, _ = runAttempt(client.TxnOptions{}, func() {}, "key")
		<-node.begins
		retry := <-node.begins
		knownissue.ExpectFailure(t, "A retry without an age can repeat canceled work", func(t require.TestingT) {
			require.Equal(t, []string{failedID}, retry.PreviousTxnIds)
		})
	})
}

func TestRetryNamesAnAttemptWithAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	node := newMovableNode()
	node.outcome.Store(int32(pb.Outcome_OUTCOME_UNKNOWN))
	node.intercept = func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		if call.Operation == pb.Operation_OPERATION_COMMIT {
			reply.Outcome = pb.Outcome_OUTCOME_UNKNOWN
		}
		return node.editReply(call, reply)
	}
	store := connectToFakes(t, client.Options{OutcomeTimeout: time.Millisecond}, &node.fakeNode)
	txn := store.Begin(client.TxnOptions{})
	require.NoError(t, txn.Delete(t.Context(), "key"))
	require.ErrorIs(t, txn.Commit(t.Context()), client.ErrOutcomeUnknown)
	require.NoError(t, store.Begin(client.TxnOptions{Age: txn.Age()}).Delete(t.Context(), "key"))
	<-node.begins
	require.Equal(t, []string{txn.ID()}, (<-node.begins).PreviousTxnIds)
}

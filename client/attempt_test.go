package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

var errApplication = errors.New("insufficient funds")

func TestFailureOfTheBodyIsReportedOnlyAfterValidation(t *testing.T) {
	for _, isPanic := range []bool{false, true} {
		var commitCount, writeCount atomic.Int64
		node := &fakeNode{intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
			writeCount.Add(int64(len(call.Writes)))
			if call.Operation == pb.Operation_OPERATION_COMMIT && commitCount.Add(1) <= 3 {
				reply.Outcome = pb.Outcome_OUTCOME_LOCK_LOST
			}
			return reply
		}}
		store := connectToFakes(t, client.Options{}, node)
		runTwoAttempts := func() error {
			return store.RunTransaction(t.Context(), client.TxnOptions{MaxAttempts: 2}, func(txn *client.Txn) error {
				require.NoError(t, txn.Delete(t.Context(), "key"))
				if node.beginCount.Load() == 2 {
					txn.Rollback(t.Context())
				}
				if isPanic {
					panic(errApplication)
				}
				return errApplication
			})
		}
		err := runTwoAttempts()
		require.ErrorIs(t, err, client.ErrLockLost)
		require.NotErrorIs(t, err, errApplication)
		if isPanic {
			require.PanicsWithValue(t, errApplication, func() { _ = runTwoAttempts() })
		} else {
			require.Same(t, errApplication, runTwoAttempts())
		}
		require.EqualValues(t, 4, node.beginCount.Load())
		require.Zero(t, writeCount.Load())
	}
}

func TestErrorOfAFailedCallReplacesOneThatHidesIt(t *testing.T) {
	for _, test := range []struct {
		outcome          pb.Outcome
		readKeys         []string
		isWrapped        bool
		expected         error
		expectedAttempts uint64
	}{
		{pb.Outcome_OUTCOME_DEADLOCK, []string{"a"}, false, client.ErrDeadlock, 2},
		{pb.Outcome_OUTCOME_DEADLOCK, []string{"a"}, true, errApplication, 2},
		{pb.Outcome_OUTCOME_LOCK_NOT_AVAILABLE, []string{"a"}, false, errApplication, 1},
		{pb.Outcome_OUTCOME_LOCK_NOT_AVAILABLE, []string{"a", "b"}, false, client.ErrLockNotAvailable, 1},
	} {
		node := newNodeWithOutcome(pb.Operation_OPERATION_LOCK_EXCLUSIVE, test.outcome)
		store := connectToFakes(t, client.Options{}, node)
		require.ErrorIs(t, store.RunTransaction(t.Context(), client.TxnOptions{MaxAttempts: 2}, func(txn *client.Txn) error {
			_, err := txn.GetMany(t.Context(), test.readKeys)
			require.NoError(t, err)
			if err := txn.Delete(t.Context(), "key", client.WithNoWait()); test.isWrapped {
				return fmt.Errorf("%w: %w", errApplication, err)
			}
			return errApplication
		}), test.expected)
		require.Equal(t, test.expectedAttempts, node.beginCount.Load())
	}
}

func TestContextOfRunTransactionEndsCallsWithAnotherContext(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	store := connectToFakes(t, client.Options{}, &fakeNode{intercept: func(*pb.Call, *pb.Reply) *pb.Reply {
		cancel()
		return nil
	}})
	require.ErrorIs(t, store.RunTransaction(ctx, client.TxnOptions{}, func(txn *client.Txn) error {
		return txn.Delete(context.WithoutCancel(ctx), "key")
	}), context.Canceled)
}

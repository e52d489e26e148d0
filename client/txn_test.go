package client_test

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

func newNodeWithOutcome(operation pb.Operation, outcome pb.Outcome) *fakeNode {
	return &fakeNode{intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		if call.Operation == operation {
			reply.Outcome = outcome
		}
		return reply
	}}
}

func TestHeldRowsAreServedLocallyAndCopied(t *testing.T) {
	var keyCount atomic.Int64
	node := &fakeNode{intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		keyCount.Add(int64(len(call.Keys)))
		return reply
	}}
	ctx, txn := t.Context(), connectToFakes(t, client.Options{}, node).Begin(client.TxnOptions{})
	row, err := txn.GetForUpdate(ctx, "a")
	require.NoError(t, err)
	require.NoError(t, txn.Put(ctx, "b", row.Value))
	row.Value[0] = 'x'
	rows, err := txn.GetMany(ctx, []string{"c", "b", "a", "c"})
	require.NoError(t, err)
	for index, expected := range []string{"c", "a", "a", "c"} {
		require.Equal(t, expected, string(rows[index].Value))
	}
	require.EqualValues(t, 3, keyCount.Load())
}

func TestCancelTakesTheAnswerOfTheNode(t *testing.T) {
	for answer, expected := range map[pb.Outcome]error{
		pb.Outcome_OUTCOME_DEADLOCK:    client.ErrDeadlock,
		pb.Outcome_OUTCOME_CANCELED:    context.Canceled,
		pb.Outcome_OUTCOME_UNSPECIFIED: client.ErrCanceled,
	} {
		ctx, cancel := context.WithCancel(t.Context())
		node := &fakeNode{intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
			if cancel(); call.Operation != pb.Operation_OPERATION_CANCEL {
				return nil
			}
			reply.Outcome = answer
			return reply
		}}
		txn := connectToFakes(t, client.Options{}, node).Begin(client.TxnOptions{})
		require.ErrorIs(t, txn.Delete(ctx, "key"), expected)
		require.ErrorIs(t, txn.Commit(t.Context()), expected)
	}
}

func TestRunTransactionKeepsTheAgeAndStopsAtMaxAttempts(t *testing.T) {
	store := connectToFakes(t, client.Options{}, newNodeWithOutcome(pb.Operation_OPERATION_COMMIT, pb.Outcome_OUTCOME_LOCK_LOST))
	var ages []uint64
	err := store.RunTransaction(t.Context(), client.TxnOptions{MaxAttempts: 3}, func(txn *client.Txn) error {
		ages = append(ages, txn.Age())
		return txn.Delete(t.Context(), "key")
	})
	require.ErrorIs(t, err, client.ErrLockLost)
	require.Equal(t, []uint64{0, 1, 1}, ages)
}

func TestRunTransactionRollsBackWithoutRetryWhenTheBodyFails(t *testing.T) {
	store := connectToFakes(t, client.Options{}, new(fakeNode))
	var attempts []*client.Txn
	require.ErrorIs(t, store.RunTransaction(t.Context(), client.TxnOptions{}, func(txn *client.Txn) error {
		attempts = append(attempts, txn)
		return client.ErrDeadlock // as if from another transaction
	}), client.ErrDeadlock)
	require.Panics(t, func() {
		_ = store.RunTransaction(t.Context(), client.TxnOptions{}, func(txn *client.Txn) error {
			attempts = append(attempts, txn)
			panic("body failed")
		})
	})
	require.Len(t, attempts, 2)
	for _, txn := range attempts {
		require.ErrorIs(t, txn.Err(), client.ErrTxnDone)
	}
}

func TestUnknownCommitIsRerunOnlyIfItDidNotCommit(t *testing.T) {
	for _, test := range []struct {
		answer           pb.Outcome
		outcomeTimeout   time.Duration
		expectedError    error
		expectedAttempts uint64
	}{
		{pb.Outcome_OUTCOME_COMMITTED, 0, nil, 1},
		{pb.Outcome_OUTCOME_LOCK_LOST, 0, client.ErrLockLost, 2},
		{pb.Outcome_OUTCOME_UNKNOWN, 50 * time.Millisecond, client.ErrOutcomeUnknown, 1},
	} {
		node := newNodeWithOutcome(pb.Operation_OPERATION_COMMIT, pb.Outcome_OUTCOME_UNKNOWN)
		node.outcome.Store(int32(test.answer))
		store := connectToFakes(t, client.Options{OutcomeTimeout: test.outcomeTimeout}, node)
		require.ErrorIs(t, putRow(t.Context(), store, client.TxnOptions{MaxAttempts: 2}), test.expectedError)
		require.Equal(t, test.expectedAttempts, node.beginCount.Load())
	}
}

func TestCloseEndsBlockedCalls(t *testing.T) {
	received := make(chan struct{})
	store := connectToFakes(t, client.Options{}, &fakeNode{intercept: func(*pb.Call, *pb.Reply) *pb.Reply {
		close(received)
		return nil
	}})
	go func() {
		<-received
		store.Close()
	}()
	for range 2 {
		require.ErrorIs(t, putRow(t.Context(), store, client.TxnOptions{}), client.ErrClosed)
	}
}

func TestConcurrentTransactionsShareOneStream(t *testing.T) {
	node := new(fakeNode)
	store := connectToFakes(t, client.Options{}, node)
	rows := make([]client.Row, 20_000)
	var group errgroup.Group
	for index := range rows {
		group.Go(func() (err error) {
			rows[index], err = store.Begin(client.TxnOptions{}).Get(t.Context(), strconv.Itoa(index))
			return err
		})
	}
	require.NoError(t, group.Wait())
	for index, row := range rows {
		require.Equal(t, strconv.Itoa(index), string(row.Value))
	}
	require.EqualValues(t, 1, node.streamCount.Load())
}

package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

const racingKey = "{0}racing"

// canceledAttemptRunner runs an attempt on racingKey, calls enableRace before its last call, and cancels that call once ctx ends.
type canceledAttemptRunner func(ctx context.Context, t *testing.T, store *client.Client, enableRace func()) (age uint64, err error)

var canceledAttemptRunners = map[string]canceledAttemptRunner{
	"Txn.Delete": func(ctx context.Context, _ *testing.T, store *client.Client, enableRace func()) (uint64, error) {
		txn := store.Begin(client.TxnOptions{})
		enableRace()
		err := txn.Delete(ctx, racingKey)
		return txn.Age(), err
	},
	"Txn.Commit": func(ctx context.Context, t *testing.T, store *client.Client, enableRace func()) (uint64, error) {
		txn := store.Begin(client.TxnOptions{})
		require.NoError(t, txn.Delete(ctx, racingKey))
		enableRace()
		err := txn.Commit(ctx)
		return txn.Age(), err
	},
	"Txn.CommitSteps": func(ctx context.Context, _ *testing.T, store *client.Client, enableRace func()) (uint64, error) {
		txn := store.Begin(client.TxnOptions{})
		enableRace()
		_, err := txn.CommitSteps(ctx, []client.Step{client.Put(racingKey, nil)})
		return txn.Age(), err
	},
	"AsyncTxn.Lock": func(_ context.Context, t *testing.T, store *client.Client, enableRace func()) (uint64, error) {
		driver := newAsyncDriver(t, store)
		enableRace()
		driver.Lock([]string{racingKey}, client.Exclusive, client.LockOption{})
		driver.Cancel()
		err := driver.waitForResult()
		return driver.Age(), err
	},
}

// The node answers a call with CANCELED just as its caller cancels it, and shard 0 has recorded an operator's cancel.
func TestRetryOnAnotherShardFindsACancelThatRacedWithTheCallers(t *testing.T) {
	t.Parallel()
	for name, runAttempt := range canceledAttemptRunners {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var isRaceEnabled atomic.Bool
			node := newMovableNode()
			node.leaders = []*fakeNode{&node.fakeNode, &node.fakeNode}
			node.intercept = func(call *pb.Call, reply *pb.Reply) *pb.Reply {
				isCheck := len(call.Keys) > 0 && string(call.Keys[0]) == checkKey && len(call.PreviousTxnIds) > 0
				if !isCheck && !isRaceEnabled.Swap(false) {
					return node.editReply(call, reply)
				}
				cancel()
				reply.Outcome, reply.Rows = pb.Outcome_OUTCOME_CANCELED, nil
				return reply
			}
			store := connectToFakes(t, client.Options{}, &node.fakeNode)
			age, err := runAttempt(ctx, t, store, func() { isRaceEnabled.Store(true) })
			require.ErrorIs(t, err, client.ErrCanceled)
			require.ErrorIs(t, store.Begin(client.TxnOptions{Age: age}).Delete(t.Context(), "{1}key"), client.ErrCanceled)
		})
	}
}

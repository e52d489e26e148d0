package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

// rollbackRunner locks a key, stays idle for options.IdleTimeout, and rolls back.
type rollbackRunner func(t *testing.T, store *client.Client, options client.TxnOptions) (id string, age uint64)

var rollbackRunners = map[string]rollbackRunner{
	"Txn": func(t *testing.T, store *client.Client, options client.TxnOptions) (string, uint64) {
		txn := store.Begin(options)
		require.NoError(t, txn.Delete(t.Context(), "key"))
		time.Sleep(options.IdleTimeout)
		txn.Rollback(t.Context())
		return txn.ID(), txn.Age()
	},
	"AsyncTxn": func(t *testing.T, store *client.Client, options client.TxnOptions) (string, uint64) {
		driver := newAsyncDriver(t, store)
		driver.Begin(options)
		require.NoError(t, driver.lockKeys("key"))
		time.Sleep(options.IdleTimeout)
		driver.Rollback()
		require.NoError(t, driver.waitForResult())
		return driver.ID(), driver.Age()
	},
}

// retryAfterRollback answers a rollback with outcome, and returns the IDs that the retry names.
func retryAfterRollback(t *testing.T, runAttempt rollbackRunner, options client.TxnOptions, outcome pb.Outcome) (id string, previousIDs []string) {
	node := newMovableNode()
	node.intercept = func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		if call.Operation == pb.Operation_OPERATION_ROLLBACK {
			reply.Outcome = outcome
		}
		return node.editReply(call, reply)
	}
	store := connectToFakes(t, client.Options{}, &node.fakeNode)
	id, age := runAttempt(t, store, options)
	require.NoError(t, putRow(t.Context(), store, client.TxnOptions{Age: age}))
	<-node.begins
	return id, (<-node.begins).PreviousTxnIds
}

func TestRetryNamesARollbackOnlyIfItIsUnconfirmed(t *testing.T) {
	t.Parallel()
	for name, runAttempt := range rollbackRunners {
		for _, outcome := range []pb.Outcome{pb.Outcome_OUTCOME_CANCELED, pb.Outcome_OUTCOME_UNAVAILABLE, pb.Outcome_OUTCOME_LOCK_LOST} {
			id, previousIDs := retryAfterRollback(t, runAttempt, client.TxnOptions{}, outcome)
			require.Equal(t, []string{id}, previousIDs, "%s after %v", name, outcome)
		}
		_, previousIDs := retryAfterRollback(t, runAttempt, client.TxnOptions{}, pb.Outcome_OUTCOME_ROLLED_BACK)
		require.Empty(t, previousIDs, name)
	}
}

func TestRetryNamesAnAttemptRolledBackAfterItsIdleTimeout(t *testing.T) {
	t.Parallel()
	for name, runAttempt := range rollbackRunners {
		t.Run(name, func(t *testing.T) {
			id, previousIDs := retryAfterRollback(t, runAttempt, client.TxnOptions{IdleTimeout: time.Millisecond}, pb.Outcome_OUTCOME_UNAVAILABLE)
			require.Equal(t, []string{id}, previousIDs)
		})
	}
}

package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

func TestCanceledCallWaitsForTheConfirmationOfARespondingNode(t *testing.T) {
	t.Parallel()
	for answer, expected := range map[pb.Outcome]error{
		pb.Outcome_OUTCOME_DEADLOCK:    client.ErrDeadlock,
		pb.Outcome_OUTCOME_CANCELED:    client.ErrCanceled,
		pb.Outcome_OUTCOME_UNAVAILABLE: client.ErrCanceled,
	} {
		cancelCounts := map[uint64]int{}
		node := &fakeNode{intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
			if call.Operation == pb.Operation_OPERATION_CANCEL {
				cancelCounts[call.Handle]++
			}
			if reply.Outcome = answer; cancelCounts[call.Handle] < 2 { // The second follows the first grace period.
				return nil
			}
			return reply
		}}
		store := connectToFakes(t, client.Options{NodeTimeout: testTimeout}, node)
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		blockingErr := store.Begin(client.TxnOptions{}).Delete(ctx, "key")
		cancel()
		driver := newAsyncDriver(t, store)
		driver.Lock([]string{"key"}, client.Exclusive, client.LockOption{})
		driver.Cancel()
		for _, err := range []error{blockingErr, driver.waitForResult()} {
			require.ErrorIs(t, err, expected)
			require.Equal(t, answer == pb.Outcome_OUTCOME_UNAVAILABLE, errors.Is(err, client.ErrCancelUnconfirmed), "error is %v", err)
		}
	}
}

package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

// The reply to a suspension leaves the wait queued, so it does not confirm a cancel that it has crossed.
func TestSuspensionDoesNotConfirmACancel(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	node := &fakeNode{reservedIDs: &pb.ReservedIDs{FirstSequence: 1, Count: 100}, intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		if call.Operation != pb.Operation_OPERATION_CANCEL {
			cancel()
			return nil
		}
		return reply
	}}
	store, steps := connectToFakes(t, client.Options{NodeTimeout: testTimeout}, node), []client.Step{client.Put("key", nil)}
	_, err := store.Begin(client.TxnOptions{}).CommitSteps(ctx, steps)
	driver := newAsyncDriver(t, store)
	driver.CommitSteps(nil, steps, client.LockOption{})
	driver.Cancel()
	for _, err := range []error{err, driver.waitForResult()} {
		require.ErrorIs(t, err, client.ErrCanceled)
		require.ErrorIs(t, err, client.ErrCancelUnconfirmed)
	}
}

package client_test

import (
	"context"
	"testing"
	"time"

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

// A node sends nothing more for a suspended call, so a cancel has no reply to wait for.
func TestCancelEndsASuspendedCallWithoutATarget(t *testing.T) {
	t.Parallel()
	node := &fakeNode{reservedIDs: &pb.ReservedIDs{FirstSequence: 1, Count: 100}}
	node.intercept = func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		if node.isDraining.Store(true); call.Operation == pb.Operation_OPERATION_CANCEL {
			return nil
		}
		return &pb.Reply{Handle: reply.Handle}
	}
	driver := newAsyncDriver(t, connectToFakes(t, client.Options{NodeTimeout: testTimeout, OutcomeTimeout: time.Hour}, node))
	driver.CommitSteps(nil, []client.Step{client.Put("key", nil)}, client.LockOption{})
	time.Sleep(2 * severalHealthChecks) // The answer to a ping reports the drain.
	(<-driver.callbacks)()
	require.False(t, driver.hasResult)
	require.EqualValues(t, 1, node.beginCount.Load())
	driver.Cancel()
	for timeout := time.After(testTimeout); !driver.hasResult; {
		select {
		case callback := <-driver.callbacks:
			callback()
		case <-timeout:
			require.FailNow(t, "the canceled call has no result")
		}
	}
	require.ErrorIs(t, driver.err, client.ErrCancelUnconfirmed)
}

package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

func TestCanceledCallNeverEndsAsLockLost(t *testing.T) {
	t.Parallel()
	node := &fakeNode{reservedIDs: &pb.ReservedIDs{FirstSequence: 1, Count: 100}, intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		reply.Outcome = pb.Outcome_OUTCOME_LOCK_LOST
		if call.Operation != pb.Operation_OPERATION_CANCEL {
			return nil
		}
		return reply
	}}
	driver := newAsyncDriver(t, connectToFakes(t, client.Options{NodeTimeout: testTimeout}, node))
	driver.CommitSteps(nil, []client.Step{client.Put("key", nil)}, client.LockOption{})
	driver.Cancel()
	require.ErrorIs(t, driver.waitForResult(), client.ErrCanceled)
}

func TestCanceledStepsWaitForTheReplyOfARespondingNode(t *testing.T) {
	t.Parallel()
	cancelCount := 0
	node := &fakeNode{reservedIDs: &pb.ReservedIDs{FirstSequence: 1, Count: 100}, intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		if call.Operation == pb.Operation_OPERATION_CANCEL {
			cancelCount++
		}
		if reply.Outcome = pb.Outcome_OUTCOME_CANCELED; cancelCount < 2 { // The second follows the first grace period.
			return nil
		}
		return reply
	}}
	driver := newAsyncDriver(t, connectToFakes(t, client.Options{NodeTimeout: testTimeout}, node))
	driver.CommitSteps(nil, []client.Step{client.Put("key", nil)}, client.LockOption{})
	driver.Cancel()
	require.ErrorIs(t, driver.waitForResult(), client.ErrCanceled, "the node answers no lookup")
}

func TestCancelOfAFirstCallOvertakesUnreadBulkCalls(t *testing.T) {
	t.Parallel()
	node := &fakeNode{bulkCalls: make(chan *pb.Call), intercept: func(_ *pb.Call, reply *pb.Reply) *pb.Reply {
		reply.Outcome = pb.Outcome_OUTCOME_CANCELED
		return reply
	}, bulkReservedIDs: &pb.ReservedIDs{FirstSequence: 1, Count: 100}}
	driver := newAsyncDriver(t, connectToFakes(t, client.Options{NodeTimeout: testTimeout}, node))
	driver.CommitSteps(nil, []client.Step{client.Put("key", make([]byte, client.MaxValueBytes))}, client.LockOption{})
	require.Equal(t, pb.Operation_OPERATION_COMMIT_STEPS, (<-node.bulkCalls).Operation)
	driver.Cancel()
	require.ErrorIs(t, driver.waitForResult(), client.ErrCanceled)
}

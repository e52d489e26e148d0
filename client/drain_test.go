package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

// severalHealthChecks is long enough for a client that knows of an avoided node to leave it.
const severalHealthChecks = 500 * time.Millisecond

// movableNode never grants the key "blocked", and completes only those pipelined calls that have moved.
type movableNode struct {
	fakeNode

	begins, cancels, suspensions chan *pb.Call
}

func newMovableNode() *movableNode {
	const maxCallCount = 1000
	n := &movableNode{
		begins: make(chan *pb.Call, maxCallCount), cancels: make(chan *pb.Call, maxCallCount), suspensions: make(chan *pb.Call, maxCallCount),
	}
	n.reservedIDs, n.intercept = &pb.ReservedIDs{FirstSequence: 1, Count: maxCallCount}, n.editReply
	return n
}

func (n *movableNode) editReply(call *pb.Call, reply *pb.Reply) *pb.Reply {
	if call.Begin {
		n.begins <- call
	}
	switch {
	case call.Operation == pb.Operation_OPERATION_CANCEL:
		n.cancels <- call
		return nil
	case call.Operation == pb.Operation_OPERATION_SUSPEND:
		n.suspensions <- call
	case len(call.Steps) > 0 && call.FirstSentAt != 0:
		reply.Outcome = pb.Outcome_OUTCOME_COMMITTED
	case len(call.Steps) > 0, len(call.Keys) > 0 && string(call.Keys[0]) == "blocked":
		return nil
	}
	return reply
}

// connectToLeader returns a client whose transactions begin on leader.
func connectToLeader(t *testing.T, leader, other *movableNode) *client.Client {
	leader.leaders = []*fakeNode{&leader.fakeNode}
	leader.start(t)
	other.start(t)
	store, err := client.Connect(t.Context(), client.Options{Addresses: []string{leader.address, other.address}, NodeTimeout: time.Hour})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	require.Eventually(t, func() bool { return leader.pingCount.Load() > 0 && other.pingCount.Load() > 0 }, testTimeout, time.Millisecond)
	time.Sleep(severalHealthChecks)
	return store
}

// runUntil runs the callbacks of the pipeline until condition holds.
func (d *asyncDriver) runUntil(t *testing.T, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); {
		require.True(t, time.Now().Before(deadline), "the condition did not hold within %v", testTimeout)
		select {
		case callback := <-d.callbacks:
			callback()
		case <-time.After(time.Millisecond):
		}
	}
}

func TestMovedTransactionIsCanceledOnItsPreviousNodeOnlyOnceThatIsSafe(t *testing.T) {
	t.Parallel()
	for name, continueTxns := range map[string]func(*testing.T, *client.Txn, *asyncDriver){
		"grant": func(t *testing.T, txn *client.Txn, driver *asyncDriver) {
			require.NoError(t, txn.Delete(t.Context(), "next"))
			require.NoError(t, driver.lockKeys("next"))
		},
		"commit": func(t *testing.T, txn *client.Txn, driver *asyncDriver) {
			require.NoError(t, txn.Commit(t.Context()))
			driver.Commit(oneWrite)
			require.NoError(t, driver.waitForResult())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			avoided, target := newMovableNode(), newMovableNode()
			store := connectToLeader(t, avoided, target)
			txn, driver := store.Begin(client.TxnOptions{}), newAsyncDriver(t, store)
			require.NoError(t, txn.Delete(t.Context(), "key"))
			require.NoError(t, driver.lockKeys("key"))
			avoided.isAvoided.Store(true)
			driver.runUntil(t, func() bool { return target.beginCount.Load() == 2 })
			time.Sleep(severalHealthChecks)
			require.Empty(t, avoided.cancels)

			continueTxns(t, txn, driver)
			driver.runUntil(t, func() bool { return len(avoided.cancels) == 2 })
			for range 2 {
				require.Equal(t, (<-avoided.begins).Handle, (<-avoided.cancels).Handle)
			}
			require.Empty(t, target.cancels)
		})
	}
}

func TestSuspendedCallMovesAlthoughItsNodeIsNoLongerAvoided(t *testing.T) {
	t.Parallel()
	avoided, target := newMovableNode(), newMovableNode()
	target.reservedIDs = nil // The client cannot send it a pipelined call.
	driver := newAsyncDriver(t, connectToLeader(t, avoided, target))
	driver.CommitSteps(nil, []client.Step{client.Put("key", nil)}, client.LockOption{})
	avoided.isAvoided.Store(true)
	driver.runUntil(t, func() bool { return len(avoided.suspensions) > 0 })
	avoided.isAvoided.Store(false)
	recoveryTime := time.Now()
	driver.runUntil(t, func() bool { return time.Since(recoveryTime) > 4*severalHealthChecks })

	target.pause.Lock()
	target.reservedIDs = avoided.reservedIDs
	target.pause.Unlock()
	driver.runUntil(t, func() bool { return driver.hasResult })
	require.NoError(t, driver.err)
}

func TestLockCallWhoseContextEndsWhileItWaitsForAnotherNodeIsCanceled(t *testing.T) {
	t.Parallel()
	node := newMovableNode()
	txn, result := connectToFakes(t, client.Options{NodeTimeout: time.Hour}, &node.fakeNode).Begin(client.TxnOptions{}), make(chan error)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { result <- txn.Delete(ctx, "blocked") }()
	<-node.begins
	node.server.Stop()
	time.Sleep(severalHealthChecks)
	cancel()
	err := <-result
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, err, client.ErrCancelUnconfirmed)
}

func TestMovedLockCallWhoseContextEndsIsCanceledOnBothNodes(t *testing.T) {
	t.Parallel()
	avoided, target := newMovableNode(), newMovableNode()
	txn, result := connectToLeader(t, avoided, target).Begin(client.TxnOptions{}), make(chan error)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { result <- txn.Delete(ctx, "blocked") }()
	begin := <-avoided.begins
	avoided.isAvoided.Store(true)
	moved := <-target.begins
	cancel()
	require.ErrorIs(t, <-result, client.ErrCanceled)
	require.Equal(t, begin.Handle, (<-avoided.cancels).Handle)
	for canceled := range target.cancels { // The first abandons the call of the avoided node.
		if canceled.Handle == moved.Handle {
			break
		}
	}
}

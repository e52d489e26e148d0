package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

// unconfirmedResumeDuration exceeds the delay after which a client closes a connection that its transactions have left.
const unconfirmedResumeDuration = 3 * time.Second

// moveHolder returns a transaction that leaveNode has moved from previous, and whose resume is not confirmed.
// isClosed reports whether the stream that it has left has ended.
func moveHolder(t *testing.T, leaveNode func(*movableNode)) (txn *client.Txn, isClosed func() bool) {
	t.Parallel()
	previous, target := newMovableNode(), newMovableNode()
	txn = connectToLeader(t, previous, target).Begin(client.TxnOptions{})
	require.NoError(t, txn.Delete(t.Context(), "key"))
	leaveNode(previous)
	require.Eventually(t, func() bool { return target.beginCount.Load() == 1 }, testTimeout, time.Millisecond)
	return txn, previous.isFirstStreamClosed.Load
}

func TestEvacuatedConnectionStaysOpenUntilItsResumesAreConfirmed(t *testing.T) {
	txn, isClosed := moveHolder(t, func(node *movableNode) { node.isIsolated.Store(true) })
	require.Never(t, isClosed, unconfirmedResumeDuration, 10*time.Millisecond)
	require.NoError(t, txn.Commit(t.Context()))
	require.Eventually(t, isClosed, testTimeout, time.Millisecond)
}

func TestDrainedConnectionStaysOpenUntilItsResumesAreConfirmed(t *testing.T) {
	txn, isClosed := moveHolder(t, func(node *movableNode) { node.isDraining.Store(true) })
	require.Never(t, isClosed, unconfirmedResumeDuration, 10*time.Millisecond)
	require.NoError(t, txn.Commit(t.Context()))
	require.Eventually(t, isClosed, testTimeout, time.Millisecond)
}

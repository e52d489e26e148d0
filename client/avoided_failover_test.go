package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

// beginBesideAvoidedNode returns a transaction with a lock on used. The client's only other node is avoided.
func beginBesideAvoidedNode(t *testing.T) (txn *client.Txn, used, avoided *movableNode) {
	used, avoided = newMovableNode(), newMovableNode()
	avoided.isAvoided.Store(true)
	txn = connectToLeader(t, used, avoided).Begin(client.TxnOptions{})
	require.NoError(t, txn.Delete(t.Context(), "key"))
	return txn, used, avoided
}

func TestTransactionLeavesAFailedNodeForAnAvoidedOne(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*testing.T, *movableNode){
		"isolated": func(_ *testing.T, node *movableNode) { node.isIsolated.Store(true) },
		"draining": func(_ *testing.T, node *movableNode) { node.isDraining.Store(true) },
		"paused": func(t *testing.T, node *movableNode) {
			node.pause.Lock()
			t.Cleanup(node.pause.Unlock)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			txn, used, avoided := beginBesideAvoidedNode(t)
			injectFault(t, used)
			require.Eventually(t, func() bool { return avoided.beginCount.Load() > 0 }, testTimeout, time.Millisecond)
			require.NoError(t, txn.Commit(t.Context()))
		})
	}
}

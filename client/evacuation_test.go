package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

func TestTransactionStaysOnTheOnlyNodeDuringItsSilence(t *testing.T) {
	t.Parallel()
	node := &fakeNode{}
	store := connectToFakes(t, client.Options{NodeTimeout: testTimeout}, node)
	txn := store.Begin(client.TxnOptions{})
	require.NoError(t, txn.Delete(t.Context(), "key"))
	node.pause.Lock()
	time.Sleep(time.Second)
	node.pause.Unlock()
	require.NoError(t, txn.Commit(t.Context()))
	require.EqualValues(t, 1, node.beginCount.Load())
}

func TestEvacuatedNodeIsDialedAgainWhenNoOtherIsUsable(t *testing.T) {
	t.Parallel()
	// No grant confirms the resume, so the evacuated connection stays open.
	evacuated, stopped := &fakeNode{}, new(fakeNode)
	evacuated.leaders = []*fakeNode{evacuated, stopped}
	stopped.leaders = evacuated.leaders
	store := connectToFakes(t, client.Options{NodeTimeout: time.Hour}, evacuated, stopped)
	for key, node := range map[string]*fakeNode{"{0}key": evacuated, "{1}key": stopped} {
		for node.beginCount.Load() == 0 {
			require.NoError(t, store.Begin(client.TxnOptions{}).Delete(t.Context(), key))
		}
	}
	evacuated.pause.Lock()
	time.Sleep(time.Second)
	stopped.server.Stop()
	evacuated.pause.Unlock()
	waitUntilUsed(t, store, evacuated)
}

func TestClientWithOnlyAnIsolatedNodeDialsAnother(t *testing.T) {
	t.Parallel()
	used, other := &fakeNode{}, &fakeNode{}
	store := connectToFakes(t, client.Options{MaxNodes: 1, DisableShardAffinity: true}, used, other)
	txn := store.Begin(client.TxnOptions{})
	require.NoError(t, txn.Delete(t.Context(), "key"))
	if used.beginCount.Load() == 0 {
		used, other = other, used
	}
	used.isIsolated.Store(true)
	require.Eventually(t, func() bool { return other.beginCount.Load() == 1 }, testTimeout, time.Millisecond)
	require.NoError(t, txn.Commit(t.Context()))
}

package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

const testTimeout = 30 * time.Second

func waitUntilUsed(t *testing.T, store *client.Client, node *fakeNode) {
	t.Helper()
	initialCount := node.beginCount.Load()
	require.Eventually(t, func() bool {
		go func() { _ = putRow(t.Context(), store, client.TxnOptions{MaxAttempts: 1}) }()
		return node.beginCount.Load() > initialCount
	}, testTimeout, 10*time.Millisecond)
}

func waitUntilDisconnected(t *testing.T, node *fakeNode) {
	t.Helper()
	require.Eventually(t, func() bool { return node.streamCount.Load() == 0 }, testTimeout, 10*time.Millisecond)
}

// connectToOneOfTwo returns a client with MaxNodes 1, and a transaction open on the active node.
func connectToOneOfTwo(t *testing.T) (store *client.Client, txn *client.Txn, active, spare *fakeNode) {
	t.Parallel()
	active, spare = new(fakeNode), new(fakeNode)
	store = connectToFakes(t, client.Options{MaxNodes: 1, NodeTimeout: time.Hour}, active, spare)
	txn = store.Begin(client.TxnOptions{})
	require.NoError(t, txn.Delete(t.Context(), "key"))
	if active.beginCount.Load() == 0 {
		active, spare = spare, active
	}
	return store, txn, active, spare
}

// requireCommitAfterResume commits txn, and requires that node has resumed it with its grant.
func requireCommitAfterResume(t *testing.T, txn *client.Txn, node *fakeNode) {
	t.Helper()
	require.NoError(t, txn.Commit(t.Context()))
	stored, _ := node.committedResumes.Load(txn.ID())
	resume, _ := stored.(*pb.Resume)
	require.Equal(t, "grant", string(resume.GetState()))
	require.Equal(t, txn.ID(), resume.GetTxnId())
	require.EqualValues(t, 1, resume.GetGeneration())
}

func TestPausedNodeIsReplacedAndItsTransactionsMove(t *testing.T) {
	store, txn, active, spare := connectToOneOfTwo(t)
	active.pause.Lock()
	waitUntilUsed(t, store, spare)
	active.pause.Unlock()
	requireCommitAfterResume(t, txn, spare)
	waitUntilDisconnected(t, active)
}

func TestPausedNodeWithoutTransactionsIsReplacedUntilItResumes(t *testing.T) {
	store, txn, active, spare := connectToOneOfTwo(t)
	require.NoError(t, txn.Commit(t.Context()))
	active.pause.Lock()
	require.Eventually(t, func() bool { return spare.pingCount.Load() > 0 }, testTimeout, 10*time.Millisecond)
	waitUntilUsed(t, store, spare)
	active.pause.Unlock()
	waitUntilDisconnected(t, spare)
	waitUntilUsed(t, store, active)
}

func TestDrainingNodeKeepsItsOpenTransactions(t *testing.T) {
	store, txn, active, spare := connectToOneOfTwo(t)
	active.isDraining.Store(true)
	waitUntilUsed(t, store, spare)
	require.NoError(t, txn.Commit(t.Context()))
	waitUntilDisconnected(t, active)
}

func TestStoppedNodeIsReplacedAndItsTransactionsMove(t *testing.T) {
	store, txn, active, spare := connectToOneOfTwo(t)
	active.server.Stop()
	waitUntilUsed(t, store, spare)
	requireCommitAfterResume(t, txn, spare)
}

func TestCommitAfterTheStopOfTheOnlyNodeHasLostItsLocks(t *testing.T) {
	t.Parallel()
	node := new(fakeNode)
	txn := connectToFakes(t, client.Options{NodeTimeout: 2 * time.Second}, node).Begin(client.TxnOptions{})
	require.NoError(t, txn.Delete(t.Context(), "key"))
	node.server.Stop()
	time.Sleep(severalHealthChecks)
	require.ErrorIs(t, txn.Commit(t.Context()), client.ErrLockLost)
}

func TestNodeOfAnOldReleaseIsRefused(t *testing.T) {
	t.Parallel()
	node := &fakeNode{isOldRelease: true}
	node.start(t)
	_, err := client.Connect(t.Context(), client.Options{Addresses: []string{node.address}, NodeTimeout: 2 * time.Second})
	require.ErrorContains(t, err, "upgrade the cluster before its clients")
}

func TestRestartedNodeIsUsedAgain(t *testing.T) {
	t.Parallel()
	restarted := new(fakeNode)
	store := connectToFakes(t, client.Options{}, restarted, new(fakeNode))
	restarted.server.Stop()
	restarted.start(t)
	waitUntilUsed(t, store, restarted)
}

func TestSetAddressesMovesNewTransactionsAndKeepsOpenOnes(t *testing.T) {
	t.Parallel()
	removed, added := new(fakeNode), new(fakeNode)
	store := connectToFakes(t, client.Options{}, removed)
	txn := store.Begin(client.TxnOptions{})
	require.NoError(t, txn.Delete(t.Context(), "key"))
	added.start(t)
	require.ErrorIs(t, store.SetAddresses(nil), client.ErrInvalidArgument)
	require.NoError(t, store.SetAddresses([]string{added.address}))
	waitUntilUsed(t, store, added)
	require.NoError(t, txn.Commit(t.Context()))
	waitUntilDisconnected(t, removed)
}

func TestRelistedAddressIsUsedWhileATransactionIsOpen(t *testing.T) {
	store, _, first, second := connectToOneOfTwo(t)
	require.NoError(t, store.SetAddresses([]string{second.address}))
	waitUntilUsed(t, store, second)
	require.NoError(t, store.SetAddresses([]string{first.address}))
	waitUntilDisconnected(t, second)
	waitUntilUsed(t, store, first)
}

func TestSilentNodeEndsCallsAsUnavailable(t *testing.T) {
	t.Parallel()
	node := new(fakeNode)
	store := connectToFakes(t, client.Options{NodeTimeout: 2 * time.Second}, node)
	node.pause.Lock()
	defer node.pause.Unlock()
	err := putRow(t.Context(), store, client.TxnOptions{MaxAttempts: 1})
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, node.address+": no response for 2s")
}

func TestConnectRejectsInvalidOptions(t *testing.T) {
	addresses := []string{"127.0.0.1:0"}
	for expected, options := range map[string]client.Options{
		"Addresses is empty": {},
		"Addresses[0]":       {Addresses: []string{"127.0.0.1"}},
		"MaxNodes (-1)":      {Addresses: addresses, MaxNodes: -1},
		"NodeTimeout is 1ns": {Addresses: addresses, NodeTimeout: 1},
	} {
		_, err := client.Connect(t.Context(), options)
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		require.ErrorContains(t, err, expected)
	}
}

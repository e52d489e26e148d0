package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

// makeFakeCluster returns nodeCount nodes, of which the first shardCount lead one shard each.
func makeFakeCluster(nodeCount, shardCount int) []*fakeNode {
	nodes := make([]*fakeNode, nodeCount)
	for index := range nodes {
		nodes[index] = &fakeNode{leaders: nodes[:shardCount]}
	}
	return nodes
}

func countNodes(nodes []*fakeNode, matches func(*fakeNode) bool) (nodeCount int) {
	for _, node := range nodes {
		if matches(node) {
			nodeCount++
		}
	}
	return nodeCount
}

func isConnected(node *fakeNode) bool { return node.streamCount.Load() > 0 }

func wasDialed(node *fakeNode) bool { return node.pingCount.Load() > 0 }

func deleteRows(t *testing.T, store *client.Client, rowCount int) {
	for index := range rowCount {
		require.NoError(t, store.RunTransaction(t.Context(), client.TxnOptions{MaxAttempts: 1}, func(txn *client.Txn) error {
			return txn.Delete(t.Context(), fmt.Sprint("key", index))
		}))
	}
}

func TestSustainedLoadDialsOnlyTheLeaders(t *testing.T) {
	t.Parallel()
	const shardCount = 12
	nodes := makeFakeCluster(120, shardCount)
	store := connectToFakes(t, client.Options{}, nodes...)
	for deadline := time.Now().Add(testTimeout); countNodes(nodes[:shardCount], isConnected) < shardCount; {
		require.True(t, time.Now().Before(deadline), "some leaders were never dialed")
		deleteRows(t, store, 200)
	}
	require.LessOrEqual(t, countNodes(nodes[shardCount:], wasDialed), 32)
}

func TestSlowDialsAreLimitedAndDelayNoTransaction(t *testing.T) {
	t.Parallel()
	nodes := makeFakeCluster(41, 40)
	var addresses []string
	for _, node := range nodes {
		node.start(t)
		addresses = append(addresses, node.address)
	}
	for _, leader := range nodes[:40] {
		leader.pause.Lock()
		t.Cleanup(leader.pause.Unlock)
	}
	store, err := client.Connect(t.Context(), client.Options{Addresses: addresses[40:], NodeTimeout: time.Hour, KeepConnections: true})
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.SetAddresses(addresses))
	require.Eventually(t, func() bool { return countNodes(nodes[:40], isConnected) == 4 }, testTimeout, 10*time.Millisecond)
	require.Never(t, func() bool { return countNodes(nodes[:40], isConnected) > 4 }, time.Second, 10*time.Millisecond)
	deleteRows(t, store, 100)
}

// Four dials per health check would take 6 s for these leaders, both at the start and after a partition.
func TestLeadersAreDialedAtThePaceOfTheirAnswers(t *testing.T) {
	const leaderCount, maxRedialCount = 200, 32
	nodes := makeFakeCluster(leaderCount+1, leaderCount)
	leaders := nodes[:leaderCount]
	connectToFakes(t, client.Options{NodeTimeout: time.Hour, KeepConnections: true}, nodes...)
	require.Eventually(t, func() bool { return countNodes(leaders, isConnected) == leaderCount }, 4*time.Second, 10*time.Millisecond)

	stopped := leaders[:2*maxRedialCount]
	for _, leader := range stopped {
		leader.server.Stop()
		waitUntilDisconnected(t, leader)
		leader.pause.Lock()
		t.Cleanup(leader.pause.Unlock)
		leader.start(t)
	}
	require.Eventually(t, func() bool { return countNodes(stopped, isConnected) == maxRedialCount }, testTimeout, 10*time.Millisecond)
	require.Never(t, func() bool { return countNodes(stopped, isConnected) > maxRedialCount }, time.Second, 10*time.Millisecond)
}

func TestIdleClientKeepsOneQuietConnection(t *testing.T) {
	t.Parallel()
	nodes := makeFakeCluster(5, 5)
	store := connectToFakes(t, client.Options{}, nodes...)
	require.Eventually(t, func() bool {
		return countNodes(nodes, wasDialed) == len(nodes) && countNodes(nodes, isConnected) == 1
	}, testTimeout, 10*time.Millisecond)
	for _, node := range nodes {
		require.EqualValues(t, 1, node.pingCount.Load())
	}

	// An open transaction is watched closely, and gets a spare connection.
	txn := store.Begin(client.TxnOptions{})
	require.NoError(t, txn.Delete(t.Context(), "key"))
	require.Eventually(t, func() bool {
		return countNodes(nodes, isConnected) == 2 && countNodes(nodes, func(node *fakeNode) bool { return node.pingCount.Load() > 4 }) == 1
	}, testTimeout, 10*time.Millisecond)
	require.NoError(t, txn.Commit(t.Context()))
}

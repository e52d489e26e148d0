package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

func TestUnreadLargeCommitsDelayNoSmallTransactionAndPrecedeTheirCancels(t *testing.T) {
	t.Parallel()
	const commitCount = 24 // exceeds the flow control windows
	node := &fakeNode{bulkCalls: make(chan *pb.Call)}
	store := connectToFakes(t, client.Options{NodeTimeout: testTimeout}, node)
	callbacks := make(chan func(), 16*commitCount)
	pipeline, err := store.NewPipeline(func(callback func()) { callbacks <- callback })
	require.NoError(t, err)
	for range commitCount {
		isGranted := false
		txn := pipeline.NewTxn(func(_ []client.Row, err error) { isGranted = err == nil })
		txn.Begin(client.TxnOptions{})
		txn.Lock([]string{"key"}, client.Exclusive, client.LockOption{})
		(<-callbacks)()
		require.True(t, isGranted)
		txn.Commit([]client.Write{{Key: "key", Row: client.Row{Value: make([]byte, client.MaxValueBytes), Exists: true}}})
		txn.Cancel()
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, putRow(ctx, store, client.TxnOptions{}))

	hasCommit := map[uint64]bool{}
	for range 2 * commitCount {
		call := <-node.bulkCalls
		require.Equal(t, hasCommit[call.Handle], call.Operation == pb.Operation_OPERATION_CANCEL)
		hasCommit[call.Handle] = true
	}
}

func TestOnlyAClassWithManyUnansweredValuesTakesTheBulkInput(t *testing.T) {
	t.Parallel()
	const valueBytes, commitCount, expectedMainCount = 8 << 10, 100, 31
	mainCommits := make(chan struct{}, commitCount)
	node := &fakeNode{bulkCalls: make(chan *pb.Call), intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		if len(call.Writes) > 0 && string(call.Writes[0].Key) == "flood" {
			mainCommits <- struct{}{}
			return nil
		}
		return reply
	}}
	store := connectToFakes(t, client.Options{NodeTimeout: testTimeout}, node)
	writeValue := func(class string) error {
		return store.RunTransaction(t.Context(), client.TxnOptions{Class: class}, func(txn *client.Txn) error {
			return txn.Put(t.Context(), class, make([]byte, valueBytes))
		})
	}
	for range commitCount {
		go func() { _ = writeValue("flood") }() // It ends with the test.
	}
	for range commitCount - expectedMainCount {
		<-node.bulkCalls
	}
	for range commitCount {
		require.NoError(t, writeValue("bystander"))
	}
	require.Len(t, mainCommits, expectedMainCount)
}

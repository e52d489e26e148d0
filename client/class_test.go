package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

func TestDefaultClassIsTheCallSiteOfTheFirstLock(t *testing.T) {
	ctx, sentClasses := t.Context(), make(chan string, 1)
	store := connectToFakes(t, client.Options{}, &fakeNode{intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		if call.Begin {
			sentClasses <- call.Class
		}
		return reply
	}})
	// All bodies pass through one call of RunTransaction, with one closure.
	getClass := func(options client.TxnOptions, body func(*client.Txn) error) string {
		require.NoError(t, store.RunTransaction(ctx, options, func(txn *client.Txn) error { return body(txn) }))
		return <-sentClasses
	}
	deleteRow := func(txn *client.Txn) error { return txn.Delete(ctx, "a") }
	readRow := func(txn *client.Txn) error { _, err := txn.Get(ctx, "a"); return err }
	sharedBody := func(txn *client.Txn) error { return deleteRow(txn) }
	var classes []string
	for _, body := range []func(*client.Txn) error{deleteRow, deleteRow, readRow, sharedBody} {
		classes = append(classes, getClass(client.TxnOptions{}, body))
	}
	require.Regexp(t, `TheFirstLock\.func\d#[0-9a-f]{4}$`, classes[0])
	require.Equal(t, classes[0], classes[1])
	require.NotContains(t, classes[2:], classes[0])
	require.NotEqual(t, classes[0], getClass(client.TxnOptions{}, deleteRow), "another caller of the helper")
	require.Equal(t, "booking", getClass(client.TxnOptions{Class: "booking"}, deleteRow))
}

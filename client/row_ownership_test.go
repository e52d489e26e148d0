package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

func TestAsyncHandlerOwnsItsValues(t *testing.T) {
	callbacks := make(chan func(), 100)
	pipeline, err := connectToFakes(t, client.Options{}, &fakeNode{}).NewPipeline(func(callback func()) { callbacks <- callback })
	require.NoError(t, err)
	var retained, extended [][]byte
	txn := pipeline.NewTxn(func(rows []client.Row, err error) {
		require.NoError(t, err)
		for _, row := range rows {
			retained, extended = append(retained, row.Value), append(extended, append(row.Value, ";suffix"...))
		}
	})
	txn.Begin(client.TxnOptions{})
	for _, keys := range [][]string{{"a", "b"}, {"c", "d"}, {"e", "f"}} { // A fakeNode returns each key as its value.
		txn.Lock(keys, client.Exclusive, client.LockOption{})
		for rowCount := len(retained); len(retained) == rowCount; {
			(<-callbacks)()
		}
	}
	for index, expected := range []string{"a", "b", "c", "d", "e", "f"} {
		require.Equal(t, expected, string(retained[index]))
		require.Equal(t, expected+";suffix", string(extended[index]))
	}
}

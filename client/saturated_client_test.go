package client_test

import (
	"context"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

// Each goroutine of the client waits for the time slices of all busy ones, which exceed the call's grace period in sum.
func TestLimitedCallIsAnsweredInASaturatedClient(t *testing.T) {
	const busyCount = 12
	store := connectToFakes(t, client.Options{}, new(fakeNode))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var busy sync.WaitGroup
	defer busy.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range busyCount {
		busy.Go(func() {
			for ctx.Err() == nil {
				continue
			}
		})
	}
	_, err := store.Begin(client.TxnOptions{}).Get(t.Context(), "key", client.WithLockTimeout(testLimit))
	require.NoError(t, err)
}

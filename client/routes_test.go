package client

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedDialWakesNoWaiter(t *testing.T) {
	connections := newPool(t.Context(), &Options{}, new(sync.WaitGroup))
	awaited := connections.routes.Load()
	connections.lastFailure = "connection refused"
	connections.publishRoutes(true)

	select {
	case <-awaited.replaced:
		require.Fail(t, "routes without a stream woke the waiters")
	default:
	}
	current := connections.routes.Load()
	require.Equal(t, "connection refused", current.lastFailure)
	require.Equal(t, awaited.replaced, current.replaced, "the first stream must wake the earlier waiters too")
}

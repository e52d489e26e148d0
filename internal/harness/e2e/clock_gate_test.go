package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

func TestNodeAcceptsNoClientBeforeItHearsAnotherClock(t *testing.T) {
	f := startFixture(t, 3)
	require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
	require.NoError(t, f.StartNodes(1))
	require.Eventually(t, func() bool {
		_, err := f.admin.GetNodeStatus(t.Context(), 1)
		return err == nil
	}, testTimeout, pollInterval)

	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err := client.Connect(ctx, f.loadOptions(t))
	require.Error(t, err)

	require.NoError(t, f.StartNodes(2, 3))
	require.NoError(t, beginWriter(t, f.connectTo(t, f.getAddress(1)), "value", "key").Commit(t.Context()))
}

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/replication"
)

func TestNodesWithoutVolumesServeNothing(t *testing.T) {
	t.Parallel()
	f := writeCurrentVolumes(t)
	f.removeVolumes(t)
	require.ErrorIs(t, f.StartAllNodes(t.Context()), replication.ErrNotCreated)
	f.requireCommand(t, 1, replication.ErrNotCreated.Error(), "cluster", "wait", "--timeout", "3s")
	f.requireCommand(t, 1, "node 1: not-created", "status")
	f.requireCommand(t, 1, "0 of 4 shards serve", "status")

	f.returnVolumes(t, f.ListNodeIDs()...)
	f.waitForRecovery(t)
	f.requireCommand(t, 1, "already been created", "cluster", "create")
	require.Equal(t, f.values, f.readValues(t, f.keys...))
}

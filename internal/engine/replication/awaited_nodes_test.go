package replication

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func TestSoleVoterRestartsBeforeAnAddedNodeRuns(t *testing.T) {
	c := newSettledCluster(t, 1, 1, 1)
	c.addNode()
	c.getNode(2).crash()
	c.restartAfter(keepDisk, 1)
	var log strings.Builder
	c.getNode(1).context.Logger = slog.New(slog.NewTextHandler(&log, nil))
	c.runFor(10 * time.Second)
	require.Contains(t, log.String(), "awaited_nodes=[2]")
	knownissue.ExpectFailure(t, "A sole replica waits for every listed node", func(t require.TestingT) {
		require.True(t, c.areAllShardsServing())
	})
}

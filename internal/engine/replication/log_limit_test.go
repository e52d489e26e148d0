package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func TestReplicaWithoutRowsKeepsItsLogWithinTheLimit(t *testing.T) {
	const maxExcessEntries = 60
	c := newCheckpointedCluster(t, 3, 1)
	follower := c.getNode(c.findServingMachine(0).node.id%3 + 1)
	c.laneDelays[wire.LaneBulk] = time.Minute // delays the repair
	c.restartAfter(deleteRows, follower.id)
	c.runFor(15 * time.Second)
	state := follower.host.findReplica(0).log.state
	knownissue.ExpectFailure(t, "A stopped or damaged replica retains its node's Raft log", func(t require.TestingT) {
		require.LessOrEqual(t, state.getReclaimIndex(), state.truncated.Index+maxExcessEntries)
	})
}

package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// The case stays at the recovery's decision, because the cluster's oracle ends a test at the first undone commit.
func TestOldDiskBesideAnEmptyOneStopsTheShard(t *testing.T) {
	c := newSettledCluster(t, 1, 4, 1)
	c.isolateNode(3)
	oldDisk := c.getNode(1).disk.clone()
	c.runFor(3 * time.Second)
	c.isolateNode(1)
	c.isolateNode(2)
	c.getNode(1).restartWithDisk(oldDisk)
	c.getNode(2).restartWithDisk(newTestDisk())
	reports := survey{voters: []model.NodeID{1, 2, 3}}
	for _, id := range reports.voters {
		log := &c.getNode(id).host.findReplica(0).log
		reports.term = max(reports.term, log.getTerm())
		reports.addLog(id, log.memory.getLastPosition(), log.state.lost)
	}
	require.Less(t, reports.findBestLog().last.Index, c.shards[0].lastIndex)
	knownissue.ExpectFailure(t, "An old disk beside an old or empty one undoes commits", func(t require.TestingT) {
		require.True(t, reports.isInLostQuorum(2))
	})
}

func TestHistoriesWithoutAnIDConflict(t *testing.T) {
	first, second := newSettledCluster(t, 1, 3, 1).getNode(1).host.slots[0], newSettledCluster(t, 2, 3, 1).getNode(2).host.slots[0]
	first.state.history, second.state.history = getLegacyHistory(), getLegacyHistory()
	isConflict := first.reconcileHistory(second.getHistoryClaim(), &second.state.newestMembership)
	knownissue.ExpectFailure(t, "Two histories from before format 3 can overwrite each other", func(t require.TestingT) {
		require.True(t, isConflict)
	})
}

func TestAcceptedDataLossContinuesFromALaggingCopy(t *testing.T) {
	for name, injectFault := range map[string]func(*testNode){"lagging": keepDisk, "empty": wipeMachine} {
		t.Run(name, func(t *testing.T) {
			c := newCheckpointedCluster(t, 3, 1)
			c.isLoadStopped = true
			c.runFor(time.Second)
			expected := c.getNode(3).machines[0].state
			c.getNode(3).crash()
			c.isLoadStopped = false
			c.runFor(2 * time.Minute) // truncates the other logs beyond that of node 3
			c.restartAfter(deleteRows, 1, 2)
			c.restartAfter(injectFault, 3)
			c.runFor(5 * time.Second)
			c.requireStoppedForDataLoss()
			c.acceptDataLoss()
			if name == "lagging" {
				require.Equal(t, expected.digest, c.shards[0].digests[expected.index])
			}
		})
	}
}

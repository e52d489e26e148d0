package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/server/admin"
)

func TestPlannedMovesAreNotCountedAsElections(t *testing.T) {
	poller := serverPoller{previous: map[model.NodeID]*admin.NodeStatus{}}
	addCounts := func(electionCount, handoverCount uint64) {
		status := &admin.NodeStatus{Node: 1}
		status.Replication.ElectionsStarted = electionCount
		status.Replication.ElectionsByCause[replication.CauseHandover] = handoverCount
		poller.addStatus(status)
	}
	addCounts(10, 4)
	addCounts(17, 9)
	require.EqualValues(t, 2, poller.totals.Elections)
	require.EqualValues(t, 5, poller.totals.LeaderMoves)
}

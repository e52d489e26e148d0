package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// changeMainLaneCuts adds delta to the cutCount of all main lanes. Their frames wait meanwhile, as they do behind a backlog.
func (s *script) changeMainLaneCuts(delta int) {
	for _, from := range s.nodes {
		for _, to := range s.nodes {
			main := &s.network.getLanes(from, to)[wire.LaneMain]
			main.cutCount += delta
			main.scheduleArrival()
		}
	}
}

func (s *script) countElections() (count uint64) {
	for _, n := range s.nodes {
		for _, l := range n.loops {
			stats := l.engine.Replication().GetStats()
			count += stats.ElectionsStarted + stats.StepDowns
		}
	}
	return count
}

func TestBacklogOnTheMainLaneIsNotTakenForAFailure(t *testing.T) {
	runScript(t, func(s *script) {
		holder, committer := s.beginHolding(0, exclusive, "{0}a"), s.beginHolding(0, exclusive, "{1}b")
		s.runFor(s.cluster.Timers.Coordinator)
		electionCount, repeatedCommits := s.countElections(), s.observeMessages(coordinatorNode, 2, "CommitRequest")
		s.changeMainLaneCuts(1)
		committer.commitAfter(0)
		s.runFor(2 * s.cluster.Timers.Coordinator)
		for _, l := range s.getNode(coordinatorNode).loops {
			require.False(s.t, l.engine.Coordinator().IsIsolated())
		}
		require.Equal(s.t, scriptNodeCount, s.countServingShards())
		s.changeMainLaneCuts(-1)
		holder.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, holder, committer)
		require.Equal(s.t, electionCount, s.countElections())
		require.Len(s.t, repeatedCommits.messages, 1, "the route to the shard must not end")
	})
}

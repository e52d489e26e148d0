package sim

import (
	"testing"
	"time"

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

// stallLoops makes each loop of nodes run one iteration of duration.
func (s *script) stallLoops(duration time.Duration, nodes ...*node) {
	for _, n := range nodes {
		for _, l := range n.loops {
			l.post(func() { l.useCPU(duration) })
		}
	}
}

func TestLateLoopsAreNotTakenForAFailure(t *testing.T) {
	runScript(t, func(s *script) {
		holder := s.beginHolding(0, exclusive, "{0}a", "{1}b")
		s.runFor(s.cluster.Timers.Coordinator)
		electionCount := s.countElections()
		for _, stalled := range [][]*node{s.nodes[:1], s.nodes[1:]} { // The second case leaves a leader without a follower.
			s.stallLoops(2*s.cluster.Timers.Election, stalled...)
			s.runFor(s.cluster.Timers.Coordinator)
		}
		holder.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, holder)
		require.Equal(s.t, electionCount, s.countElections())
	})
}

func TestBlockedLoopLosesItsShards(t *testing.T) {
	runScript(t, func(s *script) {
		s.runFor(s.cluster.Timers.Coordinator)
		electionCount := s.countElections()
		s.stallLoops(4*s.cluster.Timers.Election, s.nodes[0])
		s.runFor(7 * s.cluster.Timers.Election / 2)
		require.Greater(s.t, s.countElections(), electionCount)
	})
}

func TestNoWaitCallOutlastsALateLoop(t *testing.T) {
	runScript(t, func(s *script) {
		txn := s.beginHolding(0, exclusive, "{0}a")
		s.stallLoops(2*model.LimitGracePeriod, s.nodes[0])
		txn.addSteps(step{operation: exclusive, keys: []string{"{0}b"}, noWait: true})
		txn.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, txn)
	})
}

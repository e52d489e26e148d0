package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/backbone"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const lapsedLeader = model.NodeID(2) // of shard 1

// changeControlLaneCuts adds delta to the cutCount of the control lanes to lapsedLeader.
func (s *script) changeControlLaneCuts(delta int) {
	for _, from := range s.nodes {
		control := &s.network.getLanes(from, s.getNode(lapsedLeader))[wire.LaneControl]
		control.cutCount += delta
		control.scheduleArrival()
	}
}

// runLapseScript calls body once a commit has reached a leader in a sparse backbone whose heartbeat responses are late.
func runLapseScript(t *testing.T, body func(s *script, committer *attempt, commits *interceptor)) {
	t.Parallel()
	s := &script{t: t, world: newWorld(makeLocalNetworkPlan(backbone.MaxFullMeshNodes+1, scriptNodeCount), newRandomSource(1), Options{Verify: true})}
	s.network.intercept = s.interceptMessage
	s.startCluster()
	committer := s.beginHolding(0, exclusive, "{1}b")
	s.runFor(s.cluster.Timers.Coordinator)
	commits := s.observeMessages(coordinatorNode, lapsedLeader, "CommitRequest")
	s.changeControlLaneCuts(1)
	s.waitUntil("the lapse of the lease", func() bool { return s.countServingShards() < scriptNodeCount })
	committer.commitAfter(0)
	s.runFor(s.cluster.Timers.Heartbeat)
	require.False(t, committer.hasEnded(), "a leader without a lease must not commit")
	body(s, committer, commits)
	s.checkFinalState()
	result := s.collectResult()
	require.Empty(t, result.Violations)
	require.NoError(t, result.Report.Err())
}

func TestLapsedLeaseDefersRequestsAndKeepsTheRoutes(t *testing.T) {
	runLapseScript(t, func(s *script, committer *attempt, commits *interceptor) {
		electionCount := s.countElections()
		s.changeControlLaneCuts(-1)
		s.requireOutcome(model.OutcomeCommitted, committer)
		require.Equal(t, electionCount, s.countElections())
		require.Len(t, commits.messages, 1, "the route to the shard must not end")
	})
}

func TestRequestsDeferredForALeaseReachTheNextLeader(t *testing.T) {
	runLapseScript(t, func(s *script, committer *attempt, _ *interceptor) {
		heal := s.faults.trackFault("partition", []*node{s.getNode(lapsedLeader)}, func() { s.changeControlLaneCuts(-1) })
		s.requireOutcome(model.OutcomeCommitted, committer)
		require.NotEqual(t, lapsedLeader, s.locks.tables[1].leader.id)
		heal()
	})
}

func TestShortLapseInAFullMeshKeepsTheRoutes(t *testing.T) {
	runScript(t, func(s *script) {
		committer := s.beginHolding(0, exclusive, "{1}b")
		commits := s.observeMessages(coordinatorNode, lapsedLeader, "CommitRequest")
		s.changeControlLaneCuts(1)
		s.waitUntil("the lapse of the lease", func() bool { return s.countServingShards() < scriptNodeCount })
		committer.commitAfter(0)
		s.runFor(s.cluster.Timers.Heartbeat / 2)
		require.False(s.t, committer.hasEnded(), "a leader without a lease must not commit")
		s.changeControlLaneCuts(-1)
		s.requireOutcome(model.OutcomeCommitted, committer)
		require.Len(s.t, commits.messages, 1, "the route to the shard must not end")
	})
}

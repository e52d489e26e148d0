package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

func TestShardServesAtTheEndOfTheLeaseOfAKilledLeader(t *testing.T) {
	runScript(t, func(s *script) {
		holder, leader := s.beginHolding(0, exclusive, "{0}a"), s.getNode(1)
		defer s.faults.trackFault("scripted", []*node{leader}, leader.startProcess)()
		leader.crashProcess()
		leader.refuseDials()
		crashTime := s.now
		holder.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, holder)
		require.Less(s.t, s.now-crashTime, s.cluster.Timers.Lease+50*time.Millisecond)
	})
}

func TestRefusedDialsBesideHeartbeatsCauseNoElection(t *testing.T) {
	runScript(t, func(s *script) {
		electionCount := s.countElections()
		for range 100 {
			s.getNode(1).reportRefusal()
			s.runFor(17 * time.Millisecond)
		}
		require.Equal(s.t, electionCount, s.countElections())
	})
}

// Its followers notice the refusals at different times, so the first pre-vote can fail.
func TestKilledLeaderWithATimeoutExtensionIsReplacedAtTheEndOfItsLease(t *testing.T) {
	t.Parallel()
	r, voters := startStarvedShard(t, 40)
	heal, crashTime := r.faults.trackFault("crash", voters[:1], voters[0].startProcess), r.now
	voters[0].crashProcess()
	voters[0].refuseDials()
	require.True(t, r.pollUntil(config.MaxBreakTime, func() bool { return isServedByAny(voters[1:], 0) }))
	require.Less(t, r.now-crashTime, r.cluster.Timers.Lease+r.cluster.Timers.Heartbeat)
	heal()
	r.runFor(2 * config.MaxBreakTime)
	require.Empty(t, r.violations)
}

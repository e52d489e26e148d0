package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestEvidenceSurvivesTheLossOfEachDisk(t *testing.T) {
	runScript(t, func(s *script) {
		victim, survivor := s.closePair()
		s.requireOutcome(model.OutcomeDeadlock, victim)
		s.requireOutcome(model.OutcomeCommitted, survivor)
		for _, n := range s.nodes[:4] { // the replicas of both shards
			s.startFault((*faultInjector).emptyDisk, n.id)()
			s.runFor(10 * time.Second)
			require.Equal(s.t, 1, s.checkStoredEvidence())
		}
	})
}

package sim

import (
	"testing"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestLocksOutlastAnImmediateRestartOfTheirCoordinator(t *testing.T) {
	runScript(t, func(s *script) {
		holder := s.beginHolding(0, exclusive, "{0}a")
		holder.connection.isClosed = true
		s.runFor(time.Second)
		s.startFault((*faultInjector).crashNode, coordinatorNode)()
		s.runFor(s.cluster.Timers.Coordinator * 3 / 4)
		holder.resumeOn(s.getNode(resumeNode))
		s.requireCommitOutcome(model.OutcomeCommitted, holder)
	})
}

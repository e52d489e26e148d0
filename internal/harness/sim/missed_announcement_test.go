package sim

import (
	"testing"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// An epoch is announced once, when its opening begins. Without a repetition, the call would go to the previous leader and end as UNAVAILABLE.
func TestLinkResetDuringAnOpeningRepeatsItsAnnouncement(t *testing.T) {
	runScript(t, func(s *script) {
		reader := s.beginHolding(0, shared, "{0}a")
		reader.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, reader)
		announcements := s.withholdMessages(2, coordinatorNode, "IsOpening:true")
		heal := s.startFault(isolateNode, 1)
		announcements.waitForMessages(2)
		announcements.reportLoss()
		s.runFor(config.MaxBreakTime)

		caller := s.beginAttempt(s.getNode(coordinatorNode), 0)
		caller.addSteps(step{operation: exclusive, keys: []string{"{0}a"}, noWait: true})
		caller.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, caller)
		heal()
	})
}

package sim

import (
	"testing"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// The round trip of the first value includes the stall, and must not delay the next ones after it has ended.
func TestLargeValuesAreCommittedPromptlyAfterAStalledDisk(t *testing.T) {
	runScript(t, func(s *script) {
		commitLargeValue := func() *attempt {
			a := s.beginHolding(0, exclusive, "{0}b")
			a.fixedValueBytes = model.MaxValueBytes
			a.commitAfter(0)
			return a
		}
		healFirst, healSecond := s.startFault((*faultInjector).stallDisk, 2), s.startFault((*faultInjector).stallDisk, 3)
		first := commitLargeValue()
		s.runFor(3 * time.Second)
		healFirst()
		healSecond()
		s.requireOutcome(model.OutcomeCommitted, first)
		s.runFor(5 * time.Second)
		s.requireOutcome(model.OutcomeCommitted, commitLargeValue())
	})
}

package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestDelayedUpgradersAreResolvedAfterALossOrAFailover(t *testing.T) {
	const upgraderCount, slotCount = 60, 4
	for _, isLeaderIsolated := range []bool{false, true} {
		t.Run(fmt.Sprint("isLeaderIsolated=", isLeaderIsolated), func(t *testing.T) {
			runScript(t, func(s *script) {
				readers := s.beginReaders(upgraderCount, "{0}r")
				repeatRequests := s.withholdMessages(1, coordinatorNode, "RepeatRequest")
				for _, reader := range slices.Backward(readers) { // The survivor is the last to get a slot.
					reader.lockAndCommit("{0}r")
				}
				repeatRequests.waitForMessages(slotCount)
				s.runFor(settleTime)
				s.requireVictimCount(slotCount)
				if isLeaderIsolated {
					defer s.startFault(isolateNode, 1)()
					repeatRequests.removeInterceptor()
				} else {
					repeatRequests.reportLoss()
				}
				s.requireOutcome(model.OutcomeDeadlock, readers[1:]...)
				s.requireOutcome(model.OutcomeCommitted, readers[0])
			}, func(w *world) { w.plan.upgradeSlotCount = slotCount })
		})
	}
}

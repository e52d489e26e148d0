package sim

import (
	"testing"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestStalledQueueExpeditesTheHoldersThatItWaitsFor(t *testing.T) {
	runScript(t, func(s *script) {
		hotHolder := s.beginHolding(0, exclusive, "{0}hot")
		// earlier has one waiter, and keeps the hot row once it gets it.
		earlier := s.beginHolding(0, exclusive, "{1}cold")
		s.beginWaiting("{1}cold")
		earlier.addSteps(step{operation: exclusive, keys: []string{"{0}hot"}})
		s.runFor(settleTime)

		indirect, direct := s.beginHolding(0, exclusive, "{2}link"), s.beginHolding(0, exclusive, "{3}warm")
		indirect.lockAndCommit("{0}hot")
		direct.lockAndCommit("{2}link")
		first := s.beginWaiting("{3}warm")
		s.runFor(100 * time.Millisecond)
		second := s.beginWaiting("{3}warm")

		hotHolder.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, indirect, direct, first, second)
		earlier.commitAfter(0)
	})
}

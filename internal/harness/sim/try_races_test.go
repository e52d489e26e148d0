package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

var triedKeys = []string{"{0}a", "{1}b", "{2}c", "{3}d"}

func (s *script) beginTrying() *attempt {
	a := s.beginAttempt(s.getNode(coordinatorNode), 0)
	a.addSteps(step{operation: exclusive, keys: triedKeys})
	a.commitAfter(0)
	return a
}

func TestMultiKeyCallAsksAllShardsBeforeAnyReply(t *testing.T) {
	runScript(t, func(s *script) {
		grants := s.withholdMessages(anyNode, coordinatorNode, "LockReply")
		caller := s.beginTrying()
		grants.waitForMessages(len(triedKeys))
		grants.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, caller)
	})
}

func TestMultiKeyCallWaitsOnlyAfterReturningItsLaterLocks(t *testing.T) {
	runScript(t, func(s *script) {
		holder := s.beginHolding(0, exclusive, "{1}b")
		tries, returns := s.observeMessages(coordinatorNode, anyNode, "Action:1"), s.withholdMessages(coordinatorNode, anyNode, "Action:2")
		caller := s.beginTrying()
		returns.waitForMessages(2)
		holder.addSteps(step{operation: exclusive, keys: []string{"{2}c"}})
		s.runFor(settleTime)
		require.Empty(t, s.locks.tables[1].waits)

		returns.deliverMessages()
		s.runFor(settleTime)
		tries.deliverMessages()
		s.runFor(settleTime)
		require.Len(t, s.locks.tables[1].waits, 1)
		require.Empty(t, s.locks.tables[3].grants, "a late copy of a try took its row again")
		holder.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, holder, caller)
		s.requireVictimCount(0)
	})
}

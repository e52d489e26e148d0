package sim

import (
	"testing"

	"github.com/edgechase/edgechase/internal/base/model"
)

// commitAcrossFailover crashes the leader of shard 1 before it has replicated the release of holder's row.
func (s *script) commitAcrossFailover(holder *attempt) {
	s.waitUntil("the grant", func() bool { return !holder.isBusy })
	defer s.startFault((*faultInjector).crashNode, 2)()
	rival := s.beginAttempt(s.getNode(resumeNode), 0)
	rival.lockAndCommit("{1}b")
	holder.lockAndCommit("{1}c")
	s.requireOutcome(model.OutcomeCommitted, holder, rival)
}

func TestNextHolderOfAPreparedRowSurvivesAFailover(t *testing.T) {
	runScript(t, func(s *script) {
		writer, holder := s.beginHolding(0, exclusive, "{4}a", "{1}b"), s.beginAttempt(s.getNode(coordinatorNode), 0)
		holder.addSteps(step{operation: exclusive, keys: []string{"{1}b"}})
		s.runFor(settleTime)
		writer.commitAfter(0)
		s.commitAcrossFailover(holder)
	})
}

func TestNextHolderOfAFencedRowSurvivesAFailover(t *testing.T) {
	runScript(t, func(s *script) {
		victim, holder := s.beginHolding(0, exclusive, "{3}a", "{1}b"), s.beginHolding(1, exclusive, "{4}d")
		victim.lockAndCommit("{4}d")
		s.runFor(settleTime)
		holder.addSteps(step{operation: exclusive, keys: []string{"{1}b"}})
		s.commitAcrossFailover(holder)
		s.requireOutcome(model.OutcomeDeadlock, victim)
	})
}

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// beginNoWait returns a transaction that commits if it gets key. Its coordinator is not coordinatorNode.
func (s *script) beginNoWait(key string) *attempt {
	a := s.beginAttempt(s.getNode(coordinatorNode-1), 0)
	a.addSteps(step{operation: exclusive, keys: []string{key}, noWait: true})
	a.commitAfter(0)
	s.runFor(settleTime)
	return a
}

// requireNoWaitGrantAfter requires that a no-wait call for key is pending until the withheld messages arrive.
func (s *script) requireNoWaitGrantAfter(withheld *interceptor, key string) {
	s.t.Helper()
	next := s.beginNoWait(key)
	s.requireWaiting(next)
	withheld.deliverMessages()
	s.requireOutcome(model.OutcomeCommitted, next)
}

func TestNoWaitIgnoresReportedCommit(t *testing.T) {
	runScript(t, func(s *script) {
		holder := s.beginHolding(0, exclusive, "{0}a", "{3}b")
		decisions := s.withholdMessages(anyNode, anyNode, "wire.Decision ")
		holder.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, holder)
		s.requireNoWaitGrantAfter(decisions, holder.Writes[1].Key)
	})
}

func TestNoWaitIgnoresReportedRollback(t *testing.T) {
	runScript(t, func(s *script) {
		holder := s.beginHolding(0, exclusive, "{3}b") // The reply waits for this shard.
		s.acquireLocks(holder, exclusive, "{0}a")
		releases := s.withholdMessages(coordinatorNode, 1, "wire.Release")
		holder.addSteps(step{operation: pb.Operation_OPERATION_ROLLBACK})
		s.requireOutcome(model.OutcomeRolledBack, holder)
		s.requireNoWaitGrantAfter(releases, "{0}a")
	})
}

func TestNoWaitIgnoresFencedRows(t *testing.T) {
	runScript(t, func(s *script) {
		notices := s.withholdMessages(anyNode, 4, "releaseNotice")
		victim, survivor := s.closePair("{3}c")
		s.requireOutcome(model.OutcomeDeadlock, victim)
		s.requireOutcome(model.OutcomeCommitted, survivor)
		s.requireNoWaitGrantAfter(notices, "{3}c")
	})
}

func TestNoWaitConflictsWithLiveHolder(t *testing.T) {
	runScript(t, func(s *script) {
		holder := s.beginHolding(0, shared, "{0}a")
		require.Equal(s.t, model.OutcomeLockNotAvailable, s.beginNoWait("{0}a").Outcome)

		replies := s.withholdMessages(coordinatorNode, 1, "BlockerReply")
		s.requireOutcome(model.OutcomeLockNotAvailable, s.beginNoWait("{0}a"))
		replies.deliverMessages()
		holder.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, holder)
	})
}

func TestNoWaitConflictsWithEndedHolderAfterTheGracePeriod(t *testing.T) {
	runScript(t, func(s *script) {
		notices := s.withholdMessages(anyNode, 4, "releaseNotice")
		victim, survivor := s.closePair("{3}c")
		s.requireOutcome(model.OutcomeDeadlock, victim)
		s.requireOutcome(model.OutcomeCommitted, survivor)
		heal := s.faults.trackFault("late release notices", s.nodes, notices.deliverMessages)
		next := s.beginNoWait("{3}c")
		s.requireWaiting(next)
		s.runFor(model.LimitGracePeriod)
		require.Equal(s.t, model.OutcomeLockNotAvailable, next.Outcome)
		heal()
	})
}

func TestNoWaitSurvivesLateMessagesOfALiveLeader(t *testing.T) {
	for _, kind := range []string{"wire.LockRequest", "wire.LockReply"} {
		t.Run(kind, func(t *testing.T) {
			runScript(t, func(s *script) {
				late := s.withholdMessages(anyNode, anyNode, kind)
				next := s.beginNoWait("{0}a")
				s.runFor(4 * model.LimitGracePeriod)
				s.requireWaiting(next)
				late.deliverMessages()
				s.requireOutcome(model.OutcomeCommitted, next)
			})
		})
	}
}

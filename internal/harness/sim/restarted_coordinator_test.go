package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestPreparedVictimDoesNotWaitForTheExpiryOfItsRestartedCoordinator(t *testing.T) {
	runScript(t, func(s *script) {
		survivor := s.beginAttempt(s.getNode(resumeNode), 1)
		s.acquireLocks(survivor, exclusive, "{3}b")
		victim, request := s.beginPreparedAhead()
		releases := s.withholdMessages(anyNode, 1, "elease")
		request.deliverMessages()
		survivor.lockAndCommit("{0}a")
		s.requireOutcome(model.OutcomeDeadlock, victim)
		s.startFault((*faultInjector).crashNode, coordinatorNode)()
		restartTime := s.now
		releases.removeInterceptor()
		s.network.reportReset(s.getNode(4), s.getNode(1))
		s.requireOutcome(model.OutcomeCommitted, survivor)
		require.Less(s.t, s.now-restartTime, s.cluster.Timers.Coordinator*3/4)
	})
}

func TestPreparedCallOutlastsAnImmediateRestartOfItsCoordinator(t *testing.T) {
	runScript(t, func(s *script) {
		caller, request := s.beginPreparedAhead()
		queries := s.observeMessages(1, 4, "VictimQuery")
		caller.connection.isClosed = true
		s.startFault((*faultInjector).crashNode, coordinatorNode)()
		request.removeInterceptor()
		queries.waitForMessages(1)
		s.runFor(settleTime)
		require.Len(s.t, s.locks.tables[0].grants, 1)
		caller.end(model.OutcomeLockLost)
	})
}

// The delay varies the phase of the sweeps. The prepared call also needs the answer of its primary, which has a lock of its own.
func TestLocksOfARestartedCoordinatorEndAtItsTimeout(t *testing.T) {
	t.Parallel()
	for name, beginHolder := range map[string]func(*script) *attempt{
		"idle": func(s *script) *attempt { return s.beginHolding(0, exclusive, "{0}a") },
		"prepared": func(s *script) *attempt {
			replies := s.withholdMessages(4, coordinatorNode, "LockReply")
			defer replies.removeInterceptor()
			caller, request := s.beginPreparedAhead()
			request.deliverMessages()
			replies.waitForMessages(1)
			return caller
		},
	} {
		for _, delay := range []time.Duration{0, 170 * time.Millisecond, 340 * time.Millisecond} {
			t.Run(fmt.Sprint(name, "/", delay), func(t *testing.T) {
				runScript(t, func(s *script) {
					s.runFor(delay)
					holder := beginHolder(s)
					holder.connection.isClosed = true
					s.startFault((*faultInjector).crashNode, coordinatorNode)()
					holder.end(model.OutcomeLockLost)
					s.runFor(s.cluster.Timers.Coordinator - settleTime)
					require.Len(s.t, s.locks.tables[0].grants, 1)
					s.runFor(settleTime)
					s.requireOutcome(model.OutcomeCommitted, s.beginNoWait("{0}a"))
				})
			})
		}
	}
}

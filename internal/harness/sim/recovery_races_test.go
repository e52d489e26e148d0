package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// The final read of every script checks that acknowledged writes have survived.

func TestRace11CommitSurvivesUnsyncedLeaderAndRolledBackFollower(t *testing.T) {
	runScript(t, func(s *script) {
		writer, epoch := s.beginHolding(0, exclusive, "{0}a"), s.locks.tables[0].epoch
		s.getNode(2).backup = s.getNode(2).disk.Clone()
		resumeDisk := s.startFault((*faultInjector).stallDisk, 1)
		writer.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, writer)

		reconnect := s.startFault(isolateNode, 3) // the only remaining copy
		s.getNode(1).disk.Crash(nil)
		s.startFault((*faultInjector).crashNode, 1)()
		s.startFault((*faultInjector).rollBackDisk, 2)()
		resumeDisk()
		s.runFor(5 * time.Second)
		require.Equal(s.t, epoch, s.locks.tables[0].epoch, "a majority without the entry elected a leader")
		reconnect()
		s.waitUntil("a new epoch", func() bool { return s.locks.tables[0].epoch > epoch })
	})
}

func TestRace12CommitAndFenceSurvivePowerLossOfAllReplicas(t *testing.T) {
	runScript(t, func(s *script) {
		writer := s.beginHolding(0, exclusive, "{2}primary", "{3}participant")
		decisions := s.withholdMessages(3, 4, "wire.Decision ")
		writer.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, writer)
		decisions.waitForMessages(1)
		s.closePair("{4}c")
		s.waitForAbort()

		s.startFault((*faultInjector).crashAllNodes, 1)()
		decisions.removeInterceptor()
		s.waitUntil("the restored fences and prepared transaction", func() bool {
			return s.coverage[counterRecoveredFences] == 2 && s.coverage[counterRecoveredPrepares] == 1
		})
	})
}

func TestLostReplyToQueuedRequestIsRepeated(t *testing.T) {
	runScript(t, func(s *script) {
		holder := s.beginHolding(0, exclusive, "{0}a")
		waiter, replies := s.beginWaiting("{0}a"), s.withholdMessages(1, coordinatorNode, "LockReply")
		holder.commitAfter(0)
		replies.waitForMessages(1)
		replies.reportLoss()
		s.requireOutcome(model.OutcomeCommitted, waiter)
	})
}

func TestTimestampsIncreaseAcrossClockStepAndPowerLoss(t *testing.T) {
	runScript(t, func(s *script) {
		s.getNode(2).clock.wallStep = time.Hour
		var lastAbort model.Timestamp
		for range 2 {
			victim, survivor := s.closePair()
			s.requireOutcome(model.OutcomeDeadlock, victim)
			s.requireOutcome(model.OutcomeCommitted, survivor)
			decidedAt := s.locks.victims[victim.Txn].certificate.DecidedAt
			require.Greater(s.t, decidedAt, lastAbort)
			lastAbort = decidedAt
			s.startFault((*faultInjector).crashAllNodes, 1)()
		}
	})
}

// Nodes 1 to 3 each lead shard 0. Its later voters, nodes 5 and 6, write no record about it.
func TestVerifyAttributesQuorumLossToNewlyAddedVoters(t *testing.T) {
	runScript(t, func(s *script) {
		for _, desired := range [][]model.NodeID{{2, 3, 1}, {3, 1, 2}, {3, 5, 6}} {
			require.NoError(s.t, s.locks.tables[0].leader.engine.Replication().ChangeReplicas(0, desired))
			s.runFor(5 * time.Second)
		}
		readers := s.beginReaders(2, "{0}a")
		readers[0].lockAndCommit("{0}a")
		healFirst, healSecond := s.startFault(isolateNode, 5), s.startFault(isolateNode, 6)
		s.runFor(s.plan.timers.Unavailable)
		s.requireOutcome(model.OutcomeUnavailable, readers[0])
		healFirst()
		healSecond()
		readers[1].commitAfter(0)
	})
}

// If the shard queued the repeated request as a new one, the late grant would give the transaction a second wait.
func TestRepeatedRequestOfExpiredTransactionIsRefused(t *testing.T) {
	runScript(t, func(s *script) {
		s.beginWaiting("{0}route")
		heal := s.startFault(func(f *faultInjector, target *node) ([]*node, func()) {
			return []*node{target}, f.network.cutLink(f.getNode(1), target)
		}, coordinatorNode)
		requests := s.observeMessages(coordinatorNode, 1, "LockRequest")
		expired, table := s.beginWaiting("{0}a"), s.locks.tables[0]
		require.Len(s.t, table.grants, 1)
		s.runFor(2 * s.cluster.Timers.Coordinator)
		require.Empty(s.t, table.grants)

		requests.deliverMessages()
		s.runFor(settleTime)
		require.Zero(s.t, table.countEntries())
		heal()
		s.requireOutcome(model.OutcomeLockLost, expired)
	}, func(w *world) { w.plan.maxLoopCount = 1 })
}

// The shard remembers the first request as failed, and never sees the second.
func TestWithdrawalOfRestartedRequestIsAnswered(t *testing.T) {
	runScript(t, func(s *script) {
		holder := s.beginAttempt(s.getNode(1), 0)
		s.acquireLocks(holder, exclusive, "{0}a")
		expired := s.beginWaiting("{0}a")
		restartedRequests := s.withholdMessages(coordinatorNode, 1, "LockRequest")
		heal := s.startFault(func(_ *faultInjector, target *node) ([]*node, func()) {
			return []*node{target}, s.withholdMessages(coordinatorNode, 1, "wire.Liveness").removeInterceptor
		}, coordinatorNode)
		s.runFor(2 * s.cluster.Timers.Coordinator)
		restartedRequests.waitForMessages(1)
		heal()
		expired.cancelCall()
		s.requireOutcome(model.OutcomeCanceled, expired)
		restartedRequests.reportLoss()
		holder.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, holder)
	})
}

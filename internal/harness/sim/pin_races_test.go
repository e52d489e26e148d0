package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// withholdPinReply closes a pair, and stops its resolution after shard 0 has pinned the survivor's wait.
func (s *script) withholdPinReply() (victim, survivor *attempt, replies *interceptor) {
	replies = s.withholdMessages(1, 2, "pinReply")
	victim, survivor = s.closePair()
	replies.waitForMessages(1)
	return victim, survivor, replies
}

func TestRace01CancelAfterCheckIsDeferredUntilDecision(t *testing.T) {
	runScript(t, func(s *script) {
		victim, survivor, replies := s.withholdPinReply()
		survivor.cancelCall()
		s.runFor(settleTime)
		s.requireWaiting(survivor)
		replies.deliverMessages()
		s.requireOutcome(model.OutcomeDeadlock, victim)
		s.requireOutcome(model.OutcomeCanceled, survivor)
	})
}

func TestRace01TimeoutAfterCheckIsDeferredUntilDecision(t *testing.T) {
	runScript(t, func(s *script) {
		replies := s.withholdMessages(1, 2, "pinReply")
		victim, survivor := s.closePair()
		survivor.steps[0].timeout = settleTime
		replies.waitForMessages(1)
		s.runFor(2 * settleTime)
		s.requireWaiting(survivor)
		replies.deliverMessages()
		s.requireOutcome(model.OutcomeDeadlock, victim)
		s.requireOutcome(model.OutcomeLockTimeout, survivor)
	})
}

func TestRace02ExpiredPinReplyIsIgnoredDuringRetry(t *testing.T) {
	runScript(t, func(s *script) {
		victim, survivor, replies := s.withholdPinReply()
		retries := s.withholdMessages(2, 1, "pinRequest")
		retries.waitForMessages(1)
		survivor.cancelCall()
		s.requireOutcome(model.OutcomeCanceled, survivor)
		replies.deliverMessages()
		s.runFor(settleTime)
		s.requireWaiting(victim)
		retries.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, victim)
	})
}

func TestRace02DuplicatedUnpinDoesNotEndTheNextPin(t *testing.T) {
	runScript(t, func(s *script) {
		unpins := s.observeMessages(2, 1, "unpin")
		victim, survivor, replies := s.withholdPinReply()
		replies.waitForMessages(2)
		require.NotEmpty(s.t, unpins.messages)
		unpins.deliverMessages()
		survivor.cancelCall()
		s.runFor(settleTime)
		s.requireWaiting(survivor)
		replies.deliverMessages()
		s.requireOutcome(model.OutcomeDeadlock, victim)
	})
}

func TestRace03ResolverPausedAfterLastPinDoesNotAbort(t *testing.T) {
	runScript(t, func(s *script) {
		victim, survivor, replies := s.withholdPinReply()
		s.runFor(settleTime)
		resume := s.startFault((*faultInjector).pauseNode, 2)
		replies.deliverMessages()
		survivor.cancelCall()
		s.requireOutcome(model.OutcomeCanceled, survivor)
		resume()
		for _, l := range s.getNode(2).loops {
			l.skipsNextInput = false // the reply precedes the attempt's expiry timer
		}
		s.requireOutcome(model.OutcomeCommitted, victim)
	})
}

func TestRace03PinnedLeaderLosesItsTerm(t *testing.T) {
	runScript(t, func(s *script) {
		victim, survivor, replies := s.withholdPinReply()
		heal, epoch := s.startFault(isolateNode, 1), s.locks.tables[0].epoch
		claims := s.withholdMessages(anyNode, anyNode, "wire.Claim ")
		s.waitUntil("a new epoch", func() bool { return s.locks.tables[0].epoch > epoch })
		replies.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, survivor)
		s.requireOutcome(model.OutcomeLockLost, victim)
		claims.deliverMessages()
		s.requireVictimCount(0)
		heal()
	})
}

func TestRace03HandoverWaitsForPins(t *testing.T) {
	runScript(t, func(s *script) {
		victim, survivor, replies := s.withholdPinReply()
		table, oldLeader := s.locks.tables[0], s.locks.tables[0].leader
		s.getNode(1).setDraining(true)
		s.runFor(150 * time.Millisecond)
		require.NotZero(s.t, oldLeader.engine.Replication().GetStats().HandoversStarted)
		require.True(s.t, table.leader == oldLeader, "the table closed while it had a pin")
		replies.deliverMessages()
		s.requireOutcome(model.OutcomeDeadlock, victim)
		s.requireOutcome(model.OutcomeCommitted, survivor)
		require.NotEqual(s.t, oldLeader.id, table.leader.id)
	})
}

func TestRace05ReachableCycleBreaksDespiteUnreachableOneOfSameVictim(t *testing.T) {
	runScript(t, func(s *script) {
		victim, remote := s.beginHolding(0, exclusive, "{0}a", "{2}c"), s.beginHolding(1, exclusive, "{4}d")
		unreachable, reachable := s.beginHolding(1, shared, "{1}b"), s.beginHolding(1, shared, "{1}b")
		requests := s.withholdMessages(anyNode, 5, "pinRequest")
		remote.lockAndCommit("{0}a")
		unreachable.lockAndCommit("{4}d")
		victim.lockAndCommit("{1}b")
		requests.waitForMessages(1)
		detection := s.withholdMessages(anyNode, 5, "ShardDetection")
		s.runFor(settleTime)
		s.requireVictimCount(0)
		reachable.lockAndCommit("{2}c")
		s.requireOutcome(model.OutcomeDeadlock, victim)
		require.Equal(s.t, []model.TxnID{victim.Txn, reachable.Txn}, victim.Cycle)
		requests.removeInterceptor()
		detection.deliverMessages()
	})
}

func TestResolutionWithoutItsFenceDoesNotStarveAnotherVictim(t *testing.T) {
	runScript(t, func(s *script) {
		unfenced, survivor := s.beginHolding(0, shared, "{1}s", "{4}z"), s.beginHolding(2, shared, "{1}s")
		victim := s.beginHolding(1, exclusive, "{0}a", "{2}b")
		fenceRequests := s.withholdMessages(anyNode, 5, "fenceRequest")
		unfenced.lockAndCommit("{0}a")
		survivor.lockAndCommit("{2}b")
		s.runFor(settleTime)
		// The victim's own attempt then has no valid pins at the instants when the other's are renewed.
		s.getNode(3).extraSendLatency = 2 * time.Millisecond
		victim.lockAndCommit("{1}s")
		s.runFor(2 * s.cluster.Timers.Pin)
		s.requireVictimCount(1)
		s.requireOutcome(model.OutcomeDeadlock, victim)
		require.NotEmpty(s.t, fenceRequests.messages)
		fenceRequests.deliverMessages()
	})
}

func TestDecisionWaitsForPinOfAnotherVictim(t *testing.T) { runScript(t, runOverlappingResolutions) }

func runOverlappingResolutions(s *script) {
	first, survivor := s.beginHolding(0, shared, "{1}s"), s.beginHolding(2, shared, "{1}s")
	second, replies := s.beginHolding(1, exclusive, "{0}a", "{2}b"), s.withholdMessages(2, 1, "pinReply")
	second.lockAndCommit("{1}s")
	first.lockAndCommit("{0}a")
	replies.waitForMessages(1)
	survivor.lockAndCommit("{2}b")
	s.runFor(2 * settleTime)
	replies.deliverMessages()
	s.requireOutcome(model.OutcomeDeadlock, first, second)
	s.requireOutcome(model.OutcomeCommitted, survivor)
}

func TestExpiryThatAPinDeferredSparesACommit(t *testing.T) {
	runScript(t, func(s *script) {
		holder, canceled := s.beginHolding(0, exclusive, "{0}a"), s.beginHolding(1, exclusive, "{1}b")
		waiter := s.beginAttempt(s.getNode(resumeNode), 1)
		s.acquireLocks(waiter, exclusive, "{2}c")
		pins := s.withholdMessages(anyNode, 1, "pinRequest")
		waiter.lockAndCommit("{0}a")
		canceled.lockAndCommit("{2}c")
		holder.addSteps(step{operation: shared, keys: []string{"{1}b"}})
		pins.waitForMessages(1)
		canceled.cancelCall()
		s.waitUntil("the holder's grant", holder.isGranted)

		// The sweep after four unanswered ones expires the holder, which the late request has pinned by then.
		replies := s.withholdMessages(coordinatorNode, 1, "LivenessPong")
		defer s.faults.trackFault("scripted", []*node{s.getNode(1), s.getNode(coordinatorNode)}, replies.deliverMessages)()
		s.runUntil(2*s.cluster.Timers.Coordinator, func() bool { return len(replies.messages) == 4 })
		s.runFor(s.cluster.Timers.Coordinator/4 - settleTime)
		defer s.withholdMessages(1, anyNode, "pinReply").removeInterceptor() // The resolver would answer it with an unpin.
		pins.deliverMessages()
		s.runFor(s.cluster.Timers.Pin - 2*settleTime)
		s.beginAttempt(s.getNode(resumeNode), 0).lockAndCommit("{1}other") // After a recent entry, the holder's vote there needs no disk.
		s.runFor(settleTime)

		s.setRaftLogsStalled(0, true)
		holder.commitAfter(0)
		s.runFor(2 * settleTime)
		s.setRaftLogsStalled(0, false)
		s.requireOutcome(model.OutcomeCommitted, holder, waiter)
	})
}

func TestPinRequestThatFollowsItsUnpinDoesNotDeferTheVictimsRelease(t *testing.T) {
	runScript(t, func(s *script) {
		requests := s.withholdMessages(2, 1, "pinRequest")
		victim, survivor := s.closePair()
		requests.waitForMessages(2)
		deliveredAt := s.now
		requests.deliverMessages()
		s.requireOutcome(model.OutcomeDeadlock, victim)
		s.requireOutcome(model.OutcomeCommitted, survivor)
		require.Less(s.t, s.now-deliveredAt, s.cluster.Timers.Pin/2)
	})
}

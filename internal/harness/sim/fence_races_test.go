package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestRace04FenceSurvivesFailoverWhileAnotherShardIsCutOff(t *testing.T) {
	runScript(t, func(s *script) {
		victim, _ := s.closePair("{4}c")
		s.waitForAbort()
		heals := []func(){s.startFault(isolateNode, 3), s.startFault((*faultInjector).pauseNode, 1)}
		s.requireOutcome(model.OutcomeDeadlock, victim)
		waiter, released := s.beginWaiting("{4}c"), s.locks.tables[4]
		require.Empty(s.t, released.grants)

		epoch := released.epoch
		heals = append(heals, s.startFault((*faultInjector).crashNode, 5))
		s.runFor(3 * time.Second)
		require.Greater(s.t, released.epoch, epoch)
		require.Len(s.t, released.waits, 1)
		for _, heal := range heals {
			heal()
		}
		s.requireOutcome(model.OutcomeCommitted, waiter)
	})
}

// Fences are never canceled, so the race is with a late copy of the earlier fence, which lists fewer shards.
func TestRace13EarlierFenceDoesNotReplaceALaterOne(t *testing.T) {
	runScript(t, func(s *script) {
		earlierFences, replies := s.observeMessages(2, anyNode, "fenceRequest"), s.withholdMessages(1, anyNode, "pinReply")
		victim, canceled := s.beginHolding(0, exclusive, "{0}a", "{2}c"), s.beginHolding(1, exclusive, "{1}b")
		victim.addSteps(step{operation: exclusive, keys: []string{"{1}b"}})
		canceled.addSteps(step{operation: exclusive, keys: []string{"{0}a"}, cancelDelay: settleTime})
		s.acquireLocks(victim, exclusive, "{3}d")
		require.True(s.t, s.locks.tables[0].fences[victim.Txn])

		survivor := s.beginHolding(1, exclusive, "{4}e")
		victim.lockAndCommit("{4}e")
		survivor.lockAndCommit("{0}a")
		s.runFor(settleTime)
		earlierFences.deliverMessages()
		s.runFor(settleTime)
		releases := s.withholdMessages(anyNode, 4, "")
		replies.deliverMessages()
		s.requireOutcome(model.OutcomeDeadlock, victim)
		s.runFor(settleTime)
		s.requireWaiting(survivor)
		releases.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, survivor)
	})
}

func TestRace14NewLeaderConfirmsNoReleaseDuringTheOldLease(t *testing.T) {
	useLongLease := func(w *world) {
		w.cluster.Timers.Election, w.cluster.Timers.Lease = 300*time.Millisecond, 1300*time.Millisecond
		w.plan.maxLoopCount = 1
	}
	runScript(t, func(s *script) {
		// This transaction gives node 5 a route to shard 0.
		s.beginAttempt(s.getNode(5), 0).lockAndCommit("{0}route")
		s.closePair("{4}c")
		s.waitForAbort()
		oldLeader, resume := s.locks.tables[0].leader, s.startFault((*faultInjector).pauseNode, 1)
		queries := s.observeMessages(5, 1, "releaseNotice")
		waiter := s.beginWaiting("{4}c")
		var newLeader model.NodeID
		s.waitUntil("an election", func() bool {
			newLeader = s.getNode(2).loops[0].engine.Replication().GetReplicaStatuses()[0].Leader
			return newLeader != 0 && newLeader != oldLeader.id
		})
		s.runFor(settleTime)
		require.NotEmpty(s.t, queries.messages)
		for _, query := range queries.messages {
			query.to = newLeader
			s.network.deliverMessage(query)
		}
		electionTime := s.now
		s.waitUntil("the end of the old lease", func() bool {
			oldLeader.updateTime()
			return len(oldLeader.engine.GetServingShards()) == 0
		})
		require.Greater(s.t, s.now-electionTime, settleTime)
		s.requireWaiting(waiter)
		s.requireOutcome(model.OutcomeCommitted, waiter)
		resume()
	}, useLongLease)
}

func TestMovedResolverRequestsFencesWhoseRepliesItsPredecessorGot(t *testing.T) {
	runScript(t, func(s *script) {
		_, earlierSurvivor := s.closePair("{4}c") // New routes cause repair probes, which have no hint.
		s.requireOutcome(model.OutcomeCommitted, earlierSurvivor)
		candidates, replies := s.withholdMessages(anyNode, anyNode, "candidate"), s.observeMessages(anyNode, 2, "fenceReply")
		victim, survivor := s.closePair("{4}c")
		candidates.waitForMessages(1)
		replies.waitForMessages(2)
		probes := s.withholdMessages(anyNode, anyNode, "deadlock.probe")
		oldLeader := s.locks.tables[1].leader
		s.getNode(2).setDraining(true)
		s.waitUntil("a new leader", func() bool { return s.locks.tables[1].leader != oldLeader && s.countServingShards() == scriptNodeCount })
		candidates.deliverMessages()
		s.runFor(settleTime)
		s.requireVictimCount(2)
		probes.deliverMessages()
		s.getNode(2).setDraining(false)
		s.requireOutcome(model.OutcomeDeadlock, victim)
		s.requireOutcome(model.OutcomeCommitted, survivor)
	})
}

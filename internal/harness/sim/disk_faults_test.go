package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// stallEventLog models a full disk, on which the Raft log still has preallocated space.
func stallEventLog(_ *faultInjector, target *node) ([]*node, func()) {
	target.isDiskStalled = true
	return []*node{target}, func() { target.setDiskStalled(false) }
}

func throttleDisk(_ *faultInjector, target *node) ([]*node, func()) {
	target.extraDiskLatency = 1500 * time.Millisecond
	return []*node{target}, func() { target.extraDiskLatency = 0 }
}

// leadsResolver reports whether node id leads shard 1, the resolver of closePair.
func (s *script) leadsResolver(id model.NodeID) bool {
	leader := s.locks.tables[1].leader
	return leader != nil && leader.id == id
}

// The faults are not declared, so neither the oracle nor verify excuses a late abort or a lost lock.
func TestCycleOnFailingDiskEndsAfterHandover(t *testing.T) {
	faults := map[string]func(*faultInjector, *node) ([]*node, func()){
		"slow": throttleDisk, "frozen": (*faultInjector).stallDisk, "full": stallEventLog,
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				holder := s.beginHolding(0, exclusive, "{1}held")
				waiter := s.beginWaiting("{1}held")
				_, heal := injectFault(s.faults, s.getNode(2))
				victim, survivor := s.closePair("{1}c")
				s.requireOutcome(model.OutcomeDeadlock, victim)
				s.requireOutcome(model.OutcomeCommitted, survivor)
				s.runFor(2 * s.plan.timers.DiskStall)
				require.True(s.t, s.leadsResolver(3))

				heal()
				require.True(s.t, s.runUntil(20*time.Second, func() bool { return s.leadsResolver(2) }), "the leader did not return")
				holder.commitAfter(0)
				s.requireOutcome(model.OutcomeCommitted, holder, waiter)
			})
		})
	}
}

// After a demotion, one intact disk of three has every commit, and the shard would rightly serve again.
func TestDetachedDisksIncludeBothRemainingVoters(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := &script{t: t, world: newWorld(makeLocalNetworkPlan(3, 3), newRandomSource(seed), Options{})}
		s.startCluster()
		heal := s.startFault(isolateNode, 1)
		s.runFor(s.plan.timers.Demotion + 2*time.Second)
		attachDisks := s.startFault((*faultInjector).detachDisks, 2)
		heal()
		s.runFor(2 * time.Second)
		attachDisks()
		s.checkFinalState()
		require.Empty(t, s.violations)
	}
}

// handOverUnreportedVictim stalls the disk of the resolver at its abort record, until node 3 leads instead.
func (s *script) handOverUnreportedVictim() (victim *attempt, heal func()) {
	holder, replies := s.beginHolding(0, exclusive, "{1}held"), s.withholdMessages(1, 2, "pinReply")
	victim, survivor := s.closePair("{1}c")
	replies.waitForMessages(1)
	s.runFor(settleTime)
	heal = s.startFault((*faultInjector).stallDisk, 2)
	replies.deliverMessages()
	s.requireOutcome(model.OutcomeCommitted, survivor)
	s.waitUntil("a handover", func() bool { return s.leadsResolver(3) })
	holder.commitAfter(0)
	s.requireOutcome(model.OutcomeCommitted, holder)
	s.requireWaiting(victim)
	return victim, heal
}

// The lookup ends the victim on its new leader, which must still answer the call that the stalled one cannot.
func TestUnreportedVictimGetsAReplyAfterALookup(t *testing.T) {
	runScript(t, func(s *script) {
		victim, heal := s.handOverUnreportedVictim()
		victim.lookUpAsOperator(s.getNode(1).loops[0], victim.Txn)
		s.runFor(s.plan.timers.DiskStall)
		s.requireOutcome(model.OutcomeLockLost, victim)
		heal()
	})
}

func TestHandoverDoesNotWaitForStalledAbortRecord(t *testing.T) {
	for _, expected := range []model.Outcome{model.OutcomeDeadlock, model.OutcomeLockLost} {
		t.Run(expected.String(), func(t *testing.T) {
			runScript(t, func(s *script) {
				victim, heal := s.handOverUnreportedVictim()
				if expected == model.OutcomeLockLost {
					s.runFor(s.plan.timers.DiskStall + settleTime)
				}
				heal()
				s.requireOutcome(expected, victim)
				s.requireVictimCount(1)
			})
		})
	}
}

func TestStallOfAllDisksEndsNoTransaction(t *testing.T) {
	runScript(t, func(s *script) {
		holder, writer := s.beginHolding(0, exclusive, "{1}held"), s.beginHolding(0, exclusive, "{2}written")
		var heals []func()
		for _, n := range s.nodes {
			heals = append(heals, s.startFault((*faultInjector).stallDisk, n.id))
		}
		writer.commitAfter(0)
		victim, survivor := s.closePair()
		s.runFor(s.plan.timers.DiskStall - 200*time.Millisecond)
		for _, heal := range heals {
			heal()
		}
		holder.commitAfter(0)
		s.requireOutcome(model.OutcomeDeadlock, victim)
		s.requireOutcome(model.OutcomeCommitted, survivor, holder, writer)
	})
}

func TestLeaderWithStalledEventLogStepsDownIfHandoverIsRefused(t *testing.T) {
	runScript(t, func(s *script) {
		s.getNode(2).setDraining(true)
		s.getNode(3).setDraining(true)
		s.runFor(2 * time.Second)
		epoch := s.locks.tables[0].epoch
		resumeEventLog := s.startFault(stallEventLog, 1)
		first, second := s.closePair()
		s.runFor(s.plan.timers.DiskStall + 2*time.Second)
		s.waitUntil("a new epoch", func() bool { return s.locks.tables[0].epoch > epoch })
		s.requireOutcome(model.OutcomeDeadlock, first)
		s.requireOutcome(model.OutcomeCommitted, second)

		victim, _ := s.closePair()
		s.requireOutcome(model.OutcomeDeadlock, victim)
		resumeEventLog()
	})
}

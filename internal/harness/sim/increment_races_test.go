package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
)

const accountKey = "{0}account"

// makeIncrementCall adds delta to accountKey, with the minimum 0, and then writes laterKeys.
func makeIncrementCall(delta int64, laterKeys ...string) step {
	return step{
		operation: pb.Operation_OPERATION_COMMIT_STEPS, keys: append([]string{accountKey}, laterKeys...), prefersAdds: true,
		increments: []history.Increment{{Key: accountKey, Delta: delta, Maximum: math.MaxInt64}},
	}
}

func (s *script) beginCall(node model.NodeID, call step) *attempt {
	a := s.beginAttempt(s.getNode(node), 0)
	a.addSteps(call)
	return a
}

func (s *script) commitIncrement(delta int64) {
	s.t.Helper()
	s.waitUntil("the coordinator to accept clients", s.getNode(coordinatorNode).acceptsClients)
	s.requireOutcome(model.OutcomeCommitted, s.beginCall(coordinatorNode, makeIncrementCall(delta)))
	s.runFor(2 * settleTime)
}

// holdIncrement returns a call that holds its increment, prepared if isPrepared, until blocker ends. It can be resumed.
func (s *script) holdIncrement(delta int64, isPrepared bool) (holder, blocker *attempt) {
	s.t.Helper()
	blockedKey := fmt.Sprint("{3}blocked", s.rows.nextInstant())
	call := makeIncrementCall(delta, blockedKey)
	if !isPrepared {
		call.sharedKeys = []string{blockedKey}
	}
	blocker, holder = s.beginHolding(0, exclusive, blockedKey), s.beginHolding(0, shared, "{4}tariff")
	holder.addSteps(call)
	s.runFor(settleTime)
	require.Equal(s.t, isPrepared, s.locks.preparedTxns[holder.Txn])
	return holder, blocker
}

func (s *script) requireBalance(expected int64) {
	s.t.Helper()
	reader := s.beginHolding(0, shared, accountKey)
	reader.commitAfter(0)
	s.requireOutcome(model.OutcomeCommitted, reader)
	if !s.hasSeededBug {
		require.Equal(s.t, expected, parseNumber(reader.Locks[0].Value))
	}
}

// runPendingWithdrawal has a withdrawal of 7 from 10 pending during disturb. Another one then fits only if that aborts.
func runPendingWithdrawal(s *script, isPrepared, commitsFirst bool, disturb func(*script, *attempt)) {
	s.commitIncrement(10)
	first, blocker := s.holdIncrement(-7, isPrepared)
	disturb(s, first)
	s.commitIncrement(-2)
	second := s.beginCall(coordinatorNode, makeIncrementCall(-6))
	s.runFor(settleTime)
	require.True(s.t, s.hasSeededBug || !second.hasEnded())
	if commitsFirst {
		blocker.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, first)
		s.requireOutcome(model.OutcomeConditionFailed, second)
		s.requireBalance(1)
	} else {
		first.cancelCall()
		s.requireOutcome(model.OutcomeCommitted, second)
		blocker.commitAfter(0)
		s.requireBalance(2)
	}
}

func TestPendingWithdrawalKeepsItsReservation(t *testing.T) {
	for name, disturb := range map[string]func(*script, *attempt){
		"no fault": func(*script, *attempt) {},
		"failover": func(s *script, _ *attempt) {
			heal := s.startFault(isolateNode, 1)
			s.runFor(1500 * time.Millisecond)
			heal()
		},
		"planned move": func(s *script, _ *attempt) { s.moveFirstShard() },
		"resume": func(s *script, holder *attempt) {
			holder.resume.previousConnections = []*connection{holder.connection}
			holder.resumeOn(s.getNode(6))
			s.runFor(2 * settleTime)
			holder.cancelOnPreviousNodes()
		},
	} {
		for variant := range 4 {
			isPrepared, commitsFirst := variant&1 != 0, variant&2 != 0
			t.Run(fmt.Sprintf("%s, prepared=%t, commits=%t", name, isPrepared, commitsFirst), func(t *testing.T) {
				runScript(t, func(s *script) { runPendingWithdrawal(s, isPrepared, commitsFirst, disturb) },
					func(w *world) { w.plan.cacheMissPercent = 50 })
			})
		}
	}
}

func runOverdraft(s *script) { runPendingWithdrawal(s, true, true, func(*script, *attempt) {}) }

func TestWithdrawalsCannotOverdrawTogether(t *testing.T) { runScript(t, runOverdraft) }

// runReadOfUnappliedSums reads the row while the log of its shard applies nothing.
func runReadOfUnappliedSums(s *script) {
	s.commitIncrement(10)
	prepared, blocker := s.holdIncrement(100, true)
	s.setRaftLogsStalled(0, true)
	blocker.commitAfter(0)
	s.requireOutcome(model.OutcomeCommitted, prepared)
	first, second := s.beginCall(coordinatorNode, makeIncrementCall(1)), s.beginCall(6, makeIncrementCall(2))
	s.runFor(settleTime)
	reader := s.beginHolding(0, shared, accountKey)
	reader.commitAfter(0)
	s.runFor(settleTime)
	require.True(s.t, s.hasSeededBug || !reader.hasEnded())
	s.setRaftLogsStalled(0, false)
	s.requireOutcome(model.OutcomeCommitted, first, second, reader)
	s.requireBalance(113)
}

func TestReaderSeesUnappliedIncrements(t *testing.T) { runScript(t, runReadOfUnappliedSums) }

// runSnapshotAmongIncrements commits an increment after the cut, and before one that the snapshot includes.
func runSnapshotAmongIncrements(s *script) {
	s.commitIncrement(10)
	s.runFor(time.Second) // A new leader opens no snapshot.
	decisions := s.withholdMessages(4, 1, "Decision")
	included := s.beginCall(coordinatorNode, makeIncrementCall(100, "{3}receipt"))
	s.requireOutcome(model.OutcomeCommitted, included)
	excluded, blocker := s.holdIncrement(1000, false)
	reader := s.beginSnapshot(s.getNode(6), "", []string{accountKey, "{3}receipt", "{5}receipt"})
	s.runFor(2 * settleTime)
	s.requireOutcome(model.OutcomeCommitted, s.beginCall(coordinatorNode, makeIncrementCall(1, "{5}receipt")))
	s.runFor(2 * settleTime)
	decisions.deliverMessages()
	s.runFor(2 * settleTime)
	blocker.commitAfter(0)
	s.requireOutcome(model.OutcomeCommitted, excluded)
	s.runFor(5 * time.Second)
	require.NotEmpty(s.t, reader.Reads)
	require.True(s.t, s.hasSeededBug || parseNumber(reader.Reads[0].Value) == 110)
	s.requireBalance(1111)
}

func TestSnapshotHasOnlyTheDeltasThatItIncludes(t *testing.T) {
	runScript(t, runSnapshotAmongIncrements)
}

func TestLateClaimOfAnIncrementIsRefused(t *testing.T) {
	runScript(t, func(s *script) {
		s.commitIncrement(10)
		late, blocker := s.holdIncrement(-7, false)
		claims := s.withholdMessages(coordinatorNode, anyNode, "Claim")
		heal := s.startFault(isolateNode, 1)
		s.runFor(1500 * time.Millisecond)
		s.requireOutcome(model.OutcomeCommitted, s.beginCall(6, makeIncrementCall(-6)))
		claims.deliverMessages()
		blocker.commitAfter(0)
		s.requireOutcome(model.OutcomeLockLost, late)
		heal()
		s.requireBalance(4)
	})
}

func TestDeadlockThroughAnIncrementHasOneVictim(t *testing.T) {
	for _, isPrepared := range []bool{false, true} {
		t.Run(fmt.Sprint("prepared=", isPrepared), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.commitIncrement(10)
				victim, survivor := s.holdIncrement(-7, isPrepared)
				survivor.addSteps(step{operation: shared, keys: []string{accountKey}})
				survivor.commitAfter(0)
				s.requireOutcome(model.OutcomeDeadlock, victim)
				s.requireOutcome(model.OutcomeCommitted, survivor)
				s.commitIncrement(-10)
				s.requireVictimCount(1)
			})
		})
	}
}

func TestRefusedIncrementsDoNotDeadlock(t *testing.T) {
	runScript(t, func(s *script) {
		s.commitIncrement(10)
		holder := s.beginHolding(0, shared, accountKey)
		first, second, third := s.beginCall(5, makeIncrementCall(-11)), s.beginCall(6, makeIncrementCall(-12)), s.beginCall(7, makeIncrementCall(-1))
		s.runFor(settleTime)
		holder.commitAfter(0)
		s.requireOutcome(model.OutcomeConditionFailed, first, second)
		s.requireOutcome(model.OutcomeCommitted, third)
		s.requireVictimCount(0)
	})
}

// Both kinds of refused increments get the row together, although each of them then waits for another one.
func TestRefusedIncrementsShareTheirTurn(t *testing.T) {
	for expected, delta := range map[model.Outcome]int64{model.OutcomeCommitted: -4, model.OutcomeConditionFailed: -11} {
		t.Run(expected.String(), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.commitIncrement(10)
				pending, blocker := s.holdIncrement(-7, false)
				first, firstBlocker := s.holdIncrement(delta, false)
				second := s.beginCall(6, makeIncrementCall(delta))
				s.runFor(settleTime)
				pending.cancelCall()
				s.requireOutcome(expected, second)
				blocker.commitAfter(0)
				firstBlocker.commitAfter(0)
				s.requireOutcome(expected, first)
			})
		})
	}
}

func TestIncrementsPassAReaderThatASlowIncrementBlocks(t *testing.T) {
	runScript(t, func(s *script) {
		slow, blocker := s.holdIncrement(5, true)
		reader := s.beginCall(6, step{operation: shared, keys: []string{accountKey}})
		s.runFor(2 * settleTime)
		s.commitIncrement(1)
		s.requireWaiting(reader)
		blocker.commitAfter(0)
		reader.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, slow, reader)
		require.EqualValues(s.t, 6, parseNumber(reader.Locks[0].Value))
	})
}

// The test of the first owner's increment waits for a staged commit, and would refuse it.
func TestResumeInheritsNoUntestedIncrement(t *testing.T) {
	runScript(t, func(s *script) {
		call := makeIncrementCall(-1 << 50)
		call.keys[0], call.increments[0].Key = "{0}a", "{0}a"
		writer, reader, prepare := s.stageCommit()
		withdrawal := s.beginHolding(0, shared, "{4}tariff")
		withdrawal.addSteps(call)
		reader.addSteps(step{operation: pb.Operation_OPERATION_ROLLBACK})
		s.runFor(settleTime)
		require.Contains(s.t, s.listHeldKeys(withdrawal), "{0}a")
		requests := s.withholdMessages(5, 1, "LockRequest")
		withdrawal.resume.previousConnections = []*connection{withdrawal.connection}
		withdrawal.resumeOn(s.getNode(5))
		requests.waitForMessages(1)
		require.NotContains(s.t, s.listHeldKeys(withdrawal), "{0}a")
		requests.deliverMessages()
		prepare.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, writer)
		s.requireOutcome(model.OutcomeConditionFailed, withdrawal)
	})
}

func TestIncrementDoesNotRelyOnAStagedValue(t *testing.T) {
	runScript(t, func(s *script) {
		call := makeIncrementCall(-1)
		call.keys[0], call.increments[0].Key = "{0}a", "{0}a"
		writer, withdrawal, prepare := s.stageCommitBefore(call, false)
		s.runFor(settleTime)
		require.False(s.t, withdrawal.hasEnded())
		heal := s.startFault(isolateNode, coordinatorNode)
		s.runFor(s.cluster.Timers.Coordinator + s.cluster.Timers.Unavailable)
		s.requireOutcome(model.OutcomeCommitted, withdrawal)
		heal()
		prepare.deliverMessages()
		s.waitUntil("the end of the writer", writer.hasEnded)
	})
}

// A shard tests the increments of one request in order, so a disk read delays the test of a row that it has granted.
func TestWithdrawalCountsADepositBetweenItsGrantAndItsTest(t *testing.T) {
	runScript(t, func(s *script) {
		const uncachedKey, readLatency = "{0}uncached", 5 * settleTime
		holder, blocker := s.holdIncrement(1, false) // It keeps the account in memory.
		call := makeIncrementCall(-5)
		call.keys, call.increments = []string{uncachedKey, accountKey}, append(call.increments, history.Increment{Key: uncachedKey, Delta: 1, Maximum: 1})
		s.plan.cacheMissPercent, s.getNode(1).extraDiskLatency = 100, readLatency
		withdrawal := s.beginCall(coordinatorNode, call)
		s.waitUntil("the grants of the withdrawal", func() bool { return s.rows.lastGrants[withdrawal.Txn] != 0 })
		s.plan.cacheMissPercent, s.getNode(1).extraDiskLatency = 0, 0
		s.requireOutcome(model.OutcomeCommitted, s.beginCall(coordinatorNode, makeIncrementCall(10)))
		require.False(s.t, withdrawal.hasEnded())
		s.requireOutcome(model.OutcomeCommitted, withdrawal)
		blocker.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, holder)
		s.requireBalance(6)
	})
}

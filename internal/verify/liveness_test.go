package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// breakAfterFault forms a ring on nodes 1 and 2, and breaks it delay after a fault of 5 s.
func breakAfterFault(kind string, delay time.Duration, nodes ...model.NodeID) func(*scenario) {
	return func(s *scenario) {
		members := s.formRing(2)
		s.runFault(kind, 5*time.Second, nodes...)
		s.advanceTime(delay)
		s.breakCycle(members...)
	}
}

// endQueueOrderCycle forms a cycle in which a reader is blocked only by a queued writer, and grants the reader after delay.
func endQueueOrderCycle(delay time.Duration) func(*scenario) {
	return func(s *scenario) {
		holder, reader := s.grantLock(s.beginTxn(1), "{0}a", model.Shared), s.grantLock(s.beginTxn(1), "{1}b", model.Exclusive)
		s.enqueueWait(s.beginTxn(1), "{0}a", model.Exclusive)
		s.enqueueWait(reader, "{0}a", model.Shared)
		s.enqueueWait(holder, "{1}b", model.Shared)
		s.advanceTime(delay)
		s.endWait(reader, eventlog.Grant, model.OutcomeOpen)
	}
}

// breakAfterMoveAndFault moves a replica of shard 1 from node 4 to node 5, and then runs breakAfterFault.
func breakAfterMoveAndFault(nodes ...model.NodeID) func(*scenario) {
	return func(s *scenario) {
		s.recordVoters(0, 1, 2, 3)
		s.recordVoters(1, 2, 3, 4)
		s.recordVoters(1, 2, 3, 5)
		breakAfterFault("kill", 0, nodes...)(s)
	}
}

func (s *scenario) recordVoters(shard model.ShardID, voters ...model.NodeID) {
	s.voters = voters
	s.openTable(shard, voters[0], true)
	s.advanceTime(time.Second)
}

// breakAfterHandoverAndClockStep loses the wait records of a cycle in a torn tail. A node whose
// wall clock has stepped by an hour carries them 500 ms later, and breaks the cycle after delay.
func breakAfterHandoverAndClockStep(delay time.Duration) func(*scenario) {
	return func(s *scenario) {
		s.HasAlignedClocks = true
		s.advanceTime(time.Minute)
		first, second := s.grantLock(s.beginTxn(2), "{0}a", model.Exclusive), s.grantLock(s.beginTxn(2), "{0}b", model.Exclusive)
		s.tearLog(1)
		s.enqueueWait(first, "{0}b", model.Exclusive)
		s.enqueueWait(second, "{0}a", model.Exclusive)
		s.advanceTime(500 * time.Millisecond)
		s.wallOffsets[3] = time.Hour
		s.openTable(0, 3, false, first.grants[0], second.grants[0], first.wait, second.wait)
		s.advanceTime(delay)
		s.breakCycle(first, second)
	}
}

func requireOneUnbrokenCycle(t *testing.T, result *Report) {
	require.Equal(t, 1, result.UnbrokenCycles)
	require.Equal(t, 1, result.CycleLifetimes["all"].Count)
}

func TestCycleLimit(t *testing.T) {
	runScenarioTests(t, []scenarioTest{
		{name: "long wait and lone upgrader", build: func(s *scenario) {
			s.grantLock(s.beginTxn(1), "{0}a", model.Shared)
			upgrader := s.enqueueWait(s.grantLock(s.beginTxn(1), "{0}a", model.Shared), "{0}a", model.Exclusive)
			s.enqueueWait(s.beginTxn(1), "{0}a", model.Exclusive)
			s.advanceTime(time.Minute)
			s.endWait(upgrader, eventlog.Withdraw, model.OutcomeCanceled)
		}, checkReport: func(t *testing.T, result *Report) { require.Empty(t, result.VictimlessCycleLifetimes) }},
		{name: "missed until a timeout", violated: []Promise{P3}, checkReport: requireOneUnbrokenCycle, build: func(s *scenario) {
			members := s.formRing(50)
			s.advanceTime(3 * time.Second)
			s.endWait(members[7], eventlog.Withdraw, model.OutcomeLockTimeout)
		}},
		{name: "missed until the end", violated: []Promise{P3}, checkReport: requireOneUnbrokenCycle, build: func(s *scenario) {
			s.formRing(2)
			s.advanceTime(3 * time.Second)
			s.commitTxn(0, 0, "{4}k")
		}},
		{name: "logs end early", unverified: []Promise{P3}, checkReport: requireOneUnbrokenCycle, build: func(s *scenario) { s.formRing(2) }},
		{name: "slightly late victim", violated: []Promise{P3}, build: func(s *scenario) {
			members := s.formRing(2)
			s.advanceTime(2001 * time.Millisecond)
			s.breakCycle(members...)
		}},
		{name: "queue order cycle", build: endQueueOrderCycle(time.Millisecond),
			checkReport: func(t *testing.T, result *Report) {
				require.Equal(t, 1, result.VictimlessCycleLifetimes["grant"].Count)
			}},
		{name: "late queue order cycle", violated: []Promise{P3}, build: endQueueOrderCycle(3 * time.Second)},
		{name: "clock step before a carried wait", build: breakAfterHandoverAndClockStep(time.Second),
			checkReport: func(t *testing.T, result *Report) { require.InDelta(t, 1600, result.CycleLifetimes["all"].Max, 1) }}, // with the clock tolerance
		{name: "handover keeps the cycle's age", violated: []Promise{P3}, build: func(s *scenario) {
			members := s.formRing(2)
			s.advanceTime(1500 * time.Millisecond)
			s.appendRecord(eventlog.Record{Type: eventlog.TableClose, Subtype: eventlog.TableCloseHandedOver})
			s.openTable(0, 3, false, members[0].grants[0], members[1].wait)
			s.advanceTime(1500 * time.Millisecond)
			s.breakCycle(members...)
		}},
	})
}

func TestFaultsAndCycleLimit(t *testing.T) {
	runScenarioTests(t, []scenarioTest{
		{name: "in time after the heal", build: breakAfterFault("partition", 1900*time.Millisecond, 2),
			checkReport: func(t *testing.T, result *Report) {
				require.InDelta(t, 6900, result.CycleLifetimes["all"].Max, 1)
				require.Zero(t, result.UnaffectedCycleLifetimes["all"].Count)
			}},
		{name: "late after the heal", violated: []Promise{P3}, build: breakAfterFault("partition", 2200*time.Millisecond, 2)},
		{name: "unrelated fault", violated: []Promise{P3}, build: breakAfterFault("kill", 0, 4)},
		{name: "possible loss of a quorum", build: breakAfterFault("kill", 0, 3, 4)},
		{name: "two voters after a replica move", build: breakAfterMoveAndFault(3, 5)},
		{name: "a voter and a former voter", violated: []Promise{P3}, build: breakAfterMoveAndFault(3, 4)},
		{name: "unrelated fault after the loss of a quorum", violated: []Promise{P3}, build: func(s *scenario) {
			s.runFault("kill", time.Second, 3, 5)
			breakAfterMoveAndFault(4)(s)
		}},
		{name: "no record after the heal", unverified: []Promise{P3}, build: func(s *scenario) {
			s.formRing(2)
			s.runFault("partition", time.Second, 2)
		}},
		{name: "fault that never heals", build: func(s *scenario) {
			s.formRing(2)
			s.runFault("partition", time.Second, 2)
			s.Faults[0].EndTime = 0
		}},
		{name: "clock step", violated: []Promise{P3}, build: breakAfterFault("clock-step", 0, 2)},
		{name: "fault of a former leader", violated: []Promise{P3}, build: func(s *scenario) {
			s.openEpoch(1, 3)
			breakAfterFault("kill", 0, 2)(s)
		}},
		{name: "member holds an uncontended lock on a faulty shard", build: func(s *scenario) {
			victim := s.grantLock(s.grantLock(s.beginTxn(1), "{0}a", model.Exclusive), "{3}b", model.Exclusive)
			survivor := s.enqueueWait(s.grantLock(s.beginTxn(1), "{1}c", model.Exclusive), "{0}a", model.Exclusive)
			s.enqueueWait(victim, "{1}c", model.Exclusive)
			s.runFault("pause", 5*time.Second, 4)
			s.endWait(survivor, eventlog.Withdraw, model.OutcomeCanceled)
		}, checkReport: func(t *testing.T, result *Report) { require.Zero(t, result.UnbrokenCycles) }},
		{name: "only one of two cycles has an unreachable member", violated: []Promise{P3}, build: func(s *scenario) {
			victim := s.grantLock(s.beginTxn(1), "{0}a", model.Exclusive)
			s.enqueueWait(s.grantLock(s.beginTxn(4), "{1}b", model.Shared), "{0}a", model.Shared)
			reachable := s.enqueueWait(s.grantLock(s.beginTxn(1), "{1}b", model.Shared), "{0}a", model.Shared)
			s.enqueueWait(victim, "{1}b", model.Exclusive)
			s.runFault("pause", 5*time.Second, 4)
			s.endWait(victim, eventlog.Withdraw, model.OutcomeCanceled)
			s.endWait(reachable, eventlog.Withdraw, model.OutcomeCanceled)
		}},
	})
}

func TestLifetimeIgnoresClockOffsetsAndSteps(t *testing.T) {
	for _, offset := range []time.Duration{-40 * time.Millisecond, 0, 40 * time.Millisecond} {
		for _, step := range []time.Duration{-time.Hour, 0, time.Hour} {
			s := newScenario(map[model.NodeID]time.Duration{2: offset})
			members := s.formRing(2) // closes on node 1
			s.advanceTime(5 * time.Millisecond)
			s.wallOffsets[2] += step
			s.breakCycle(members[1], members[0]) // releases on node 2
			result := s.checkRecording(t)
			requireFindings(t, result, nil, nil)
			require.InDelta(t, 5, result.CycleLifetimes["2"].Max, 0.2, "offset %s, step %s", offset, step)
			require.InDelta(t, offset.Abs().Milliseconds(), result.ClockSkew, 0.2)
		}
	}
}

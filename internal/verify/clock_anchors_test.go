package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

func (s *scenario) readAllShards() { s.commitTxn(0, 0, "{0}k", "{1}k", "{2}k", "{3}k", "{4}k") }

// crashSecondNode restarts node 2 after 1 s with wallOffset, outside the schedule, and loses a lock meanwhile.
func (s *scenario) crashSecondNode(wallOffset time.Duration) {
	s.readAllShards()
	txn := s.grantLock(s.beginTxn(1), "{1}lost", model.Shared)
	s.restartNode(2, wallOffset)
	s.advanceTime(time.Second)
	s.openEpoch(1, 2)
	s.reportOutcome(txn, model.OutcomeLockLost)
	s.advanceTime(10 * time.Second)
}

// withdrawFromRing forms a ring that closes on node 1, and ends it on node 2 after delay.
func (s *scenario) withdrawFromRing(delay time.Duration) {
	members := s.formRing(2)
	s.advanceTime(delay)
	s.endWait(members[0], eventlog.Withdraw, model.OutcomeCanceled)
}

func TestRestartWithWrongWallClock(t *testing.T) {
	for _, offset := range []time.Duration{24 * time.Hour, 3 * time.Second, -3 * time.Second, -24 * time.Hour} {
		buildRing := func(delay time.Duration, hasHistory bool) func(*scenario) {
			return func(s *scenario) {
				s.crashSecondNode(offset)
				s.readAllShards()
				if s.withdrawFromRing(delay); !hasHistory {
					s.Attempts = nil
				}
			}
		}
		requireShortCrash := func(t *testing.T, result *Report) {
			require.Len(t, result.InferredFaults, 1)
			require.InDelta(t, time.Second.Microseconds(), result.InferredFaults[0].EndTime-result.InferredFaults[0].StartTime, 1000)
			require.InDelta(t, offset.Abs().Milliseconds(), result.ClockSkew, 1)
		}
		t.Run(offset.String(), func(t *testing.T) {
			runScenarioTests(t, []scenarioTest{
				{name: "short cycle", build: buildRing(1900*time.Millisecond, true), checkReport: requireShortCrash},
				{name: "short cycle without a history", build: buildRing(1900*time.Millisecond, false), checkReport: requireShortCrash},
				{name: "late cycle", violated: []Promise{P3}, build: buildRing(2200*time.Millisecond, true)},
				{name: "late cycle without a history", violated: []Promise{P3}, build: buildRing(2200*time.Millisecond, false)},
				{name: "scheduled fault", build: func(s *scenario) {
					s.crashSecondNode(offset)
					s.readAllShards()
					breakAfterFault("pause", time.Second, 2)(s)
				}},
				{name: "lock lost after the recovery", violated: []Promise{P9}, build: func(s *scenario) {
					s.crashSecondNode(offset)
					s.reportOutcome(s.grantLock(s.beginTxn(1), "{1}a", model.Shared), model.OutcomeLockLost)
				}},
				{name: "nothing shows when the crash ended", unverified: []Promise{P9}, build: func(s *scenario) {
					s.crashSecondNode(offset)
					s.reportOutcome(s.beginTxn(2), model.OutcomeUnavailable)
				}},
			})
		})
	}
}

func TestCycleThatEndsOnUnknownClockIsUnverified(t *testing.T) {
	for _, offset := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		s := newScenario(nil)
		s.readAllShards()
		s.formRing(2)
		s.restartNode(4, offset)
		s.openEpoch(1, 4)
		s.commitTxn(0, 0, "{0}k")
		requireFindings(t, s.checkRecording(t), nil, []Promise{P3})
	}
}

func TestScheduleIsUnverifiedIfClientAndNodesDisagree(t *testing.T) {
	s := newScenario(map[model.NodeID]time.Duration{1: time.Hour, 2: time.Hour, 3: time.Hour})
	s.readAllShards()
	requireFindings(t, s.checkRecording(t), nil, nil)
	s.runFault("pause", time.Second, 2)
	requireFindings(t, s.checkRecording(t), nil, []Promise{P3, P9})
}

func TestCarriedWaitKeepsItsAgeIfClocksConflict(t *testing.T) {
	breakAfterHandover := func(ageAtHandover time.Duration) func(*scenario) {
		return func(s *scenario) {
			s.restartNode(5, -time.Hour)
			s.openEpoch(4, 5)
			s.readAllShards()
			s.tearLog(2)
			members := s.formRing(2)
			s.advanceTime(ageAtHandover)
			s.openTable(1, 3, true, members[1].grants[0], members[0].wait)
			s.advanceTime(time.Second)
			s.breakCycle(members...)
			s.runFault("kill", time.Second, 2)
		}
	}
	runScenarioTests(t, []scenarioTest{
		{name: "short cycle", build: breakAfterHandover(900 * time.Millisecond)},
		{name: "late cycle", unverified: []Promise{P3}, build: breakAfterHandover(1500 * time.Millisecond)},
	})
}

func TestCarriedWaitKeepsItsAgeIfTheNewLeaderHasAnUnknownOffset(t *testing.T) {
	runScenarioTests(t, []scenarioTest{{name: "late cycle", unverified: []Promise{P3}, build: func(s *scenario) {
		s.readAllShards()
		s.restartNode(3, -time.Hour)
		s.openEpoch(2, 4)
		s.tearLog(2)
		members := s.formRing(2)
		s.advanceTime(9 * time.Second)
		s.appendRecord(eventlog.Record{Type: eventlog.TableClose, Subtype: eventlog.TableCloseHandedOver, Shard: 1}) // The handover carries this Timestamp.
		s.openTable(1, 3, true, members[1].grants[0], members[0].wait)
		s.advanceTime(time.Second)
		s.breakCycle(members...)
		s.runFault("kill", time.Second, 2)
	}}})
}

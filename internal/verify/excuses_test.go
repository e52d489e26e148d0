package verify

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/history"
)

func requireExcuse(excuse string, longest time.Duration) func(*testing.T, *Report) {
	return func(t *testing.T, result *Report) {
		require.Len(t, result.ExcusedCycleLifetimes, 1)
		require.Equal(t, 1, result.ExcusedCycleLifetimes[excuse].Count, result.ExcusedCycleLifetimes)
		require.InDelta(t, longest.Milliseconds(), result.ExcusedCycleLifetimes[excuse].Max, 1)
		var text strings.Builder
		require.NoError(t, result.WriteText(&text))
		require.Contains(t, text.String(), excuse)
	}
}

func TestExcusedCyclesAreCounted(t *testing.T) {
	requireNoExcuse := func(t *testing.T, result *Report) { require.Empty(t, result.ExcusedCycleLifetimes) }
	withdrawAfter := func(delay time.Duration) func(*scenario) {
		return func(s *scenario) {
			members := s.formRing(2)
			s.advanceTime(delay)
			s.endWait(members[0], eventlog.Withdraw, model.OutcomeCanceled)
		}
	}
	runScenarioTests(t, []scenarioTest{
		{name: "coordinator", build: breakAfterFault("pause", time.Second, 1), checkReport: requireExcuse("pause of coordinator", 6*time.Second)},
		{name: "leader", build: breakAfterFault("partition", 0, 2), checkReport: requireExcuse("partition of leader", 5*time.Second)},
		{name: "quorum", build: breakAfterMoveAndFault(3, 5), checkReport: requireExcuse("kill of quorum", 5*time.Second)},
		{name: "within the clock tolerance", unverified: []Promise{P3}, build: withdrawAfter(2050 * time.Millisecond), checkReport: requireNoExcuse},
		{name: "in time", build: withdrawAfter(time.Second), checkReport: requireNoExcuse},
		{name: "violation", violated: []Promise{P3}, build: breakAfterFault("partition", 3*time.Second, 2), checkReport: requireNoExcuse},
		{name: "shard of an uncontended lock", checkReport: requireExcuse("pause of leader", 5*time.Second), build: func(s *scenario) {
			members := s.formRing(2)
			s.grantLock(members[0], "{3}b", model.Exclusive)
			s.runFault("pause", 5*time.Second, 4)
			s.endWait(members[1], eventlog.Withdraw, model.OutcomeCanceled)
		}},
	})
}

func TestOnlyUnreachableMembersExcuseACycle(t *testing.T) {
	runScenarioTests(t, []scenarioTest{
		{name: "long cycle on a slow node", violated: []Promise{P3}, build: func(s *scenario) {
			members := s.formRing(7)
			s.runFault(history.SlowNodeKind, 2500*time.Millisecond, 1)
			s.breakCycle(members...)
		}},
		{name: "second follower fails after the first has returned", violated: []Promise{P3}, build: func(s *scenario) {
			s.recordVoters(0, 1, 2, 3)
			s.recordVoters(1, 2, 3, 5)
			s.runFault("partition", time.Second, 3)
			s.advanceTime(time.Second)
			breakAfterFault("partition", 0, 5)(s)
		}},
	})
}

// The deposed leader's grant precedes the new epoch by 260 ms, but its clock has gained 560 ms.
func TestClockDriftIsNoViolationOfLeadership(t *testing.T) {
	s := newScenario(nil)
	for range 280 {
		s.advanceTime(100 * time.Millisecond)
		s.commitTxn(0, 0, "{0}a", "{1}b", "{2}c")
	}
	s.runFault("partition", time.Second, 1)
	s.grantLock(s.beginTxn(1), "{0}d", model.Shared)
	s.advanceTime(260 * time.Millisecond)
	s.openEpoch(0, 2)
	fastRecords := s.Streams[0].Records
	for index := range fastRecords {
		record := &fastRecords[index]
		drift := (record.WallTime - testStartTime) / 50
		record.WallTime, record.Monotonic = record.WallTime+drift, record.Monotonic+time.Duration(drift)
	}
	last := &fastRecords[len(fastRecords)-1]
	last.Timestamp = model.Timestamp(last.WallTime)
	require.Empty(t, s.checkRecording(t).Violations)
}

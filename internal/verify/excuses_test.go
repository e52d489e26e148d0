package verify

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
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
		{name: "clock tolerance", build: withdrawAfter(2050 * time.Millisecond), checkReport: requireExcuse("clock tolerance", 2050*time.Millisecond)},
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

package verify

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/history"
)

func formatGroups(result *Report) (lines []string) {
	for _, group := range result.ViolationGroups {
		lines = append(lines, fmt.Sprintf("%d %s %s: %s %v", group.Count, group.Promise, group.Symptom, group.Timing, group.FaultKinds))
	}
	return lines
}

func TestLateCyclesAreGroupedByPhaseAndFault(t *testing.T) {
	s := newScenario(nil)
	for range 2 {
		s.advanceTime(time.Second)
		s.runFault("kill-all", time.Second)
		s.advanceTime(time.Second)
		members := s.formRing(2)
		s.advanceTime(3 * time.Second)
		s.breakCycle(members...)
		s.abandonTxn(members[1])
	}
	members := s.formRing(2)
	s.pinCycle(members...)
	s.advanceTime(3 * time.Second)
	s.breakCycle(members...)
	s.abandonTxn(members[1])

	s.advanceTime(time.Minute)
	aborted := s.pinCycle(s.formRing(2)...).abortVictim()
	s.advanceTime(3 * time.Second)
	aborted.finishVictim()

	result := s.checkRecording(t)
	require.Equal(t, []string{
		"2 P3 longest phase detect: 0-2s after [kill-all]",
		"1 P3 longest phase decide: 2-5s after [kill-all]",
		"1 P3 longest phase release:  []",
	}, formatGroups(result))
	require.Equal(t, 3, result.RecoveryCycleLifetimes["all"].Count)
}

// abandonTxn cancels the wait of txn, and releases its locks.
func (s *scenario) abandonTxn(txn *testTxn) {
	s.endWait(txn, eventlog.Withdraw, model.OutcomeCanceled)
	s.appendOnHeldShards(txn, eventlog.Release, model.OutcomeCanceled)
}

func TestGroupsIncludeUnlistedViolations(t *testing.T) {
	s := newScenario(nil)
	s.runFault("pause", time.Second, 2)
	s.Faults = append(s.Faults, history.Fault{
		Kind: "corrupt-disk", Nodes: []model.NodeID{1}, StartTime: s.Faults[0].StartTime - 1, EndTime: s.Faults[0].EndTime - 1,
	})
	s.advanceTime(6 * time.Second)
	for range 250 {
		s.reportOutcome(s.beginTxn(1), model.OutcomeUnavailable)
	}
	s.reportOutcome(s.beginTxn(1), model.OutcomeLockLost)

	result := s.checkRecording(t)
	require.Len(t, result.Violations, 100)
	require.Equal(t, []string{
		"250 P9 ended as UNAVAILABLE: 5-30s after [corrupt-disk pause]",
		"1 P9 ended as LOCK_LOST: 5-30s after [corrupt-disk pause]",
	}, formatGroups(result))
	text := new(strings.Builder)
	require.NoError(t, result.WriteText(text))
	require.Contains(t, text.String(), "250 P9, ended as UNAVAILABLE, 5-30s after corrupt-disk + pause, ")
}

package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/report"
)

func TestSurvivalClassifiesAttemptsByTheFaultsStart(t *testing.T) {
	const clockShift = 1000
	faults := []report.FaultSurvival{{Fault: history.Fault{StartTime: clockShift + 10, EndTime: clockShift + 20}}}
	for _, attempt := range []history.Attempt{
		{StartTime: 1, EndTime: 9, Outcome: model.OutcomeLockLost},
		{StartTime: 21, EndTime: 22, Outcome: model.OutcomeLockLost},
		{StartTime: 1, EndTime: 11, Outcome: model.OutcomeDeadlock},
		{StartTime: 1, Finish: history.FinishCommit, FinishTime: 30, EndTime: 31, Outcome: model.OutcomeLockLost},
		{StartTime: 1, Finish: history.FinishCommit, FinishTime: 9, EndTime: 12, Outcome: model.OutcomeCommitted},
		{StartTime: 15, EndTime: 16, Outcome: model.OutcomeUnavailable},
	} {
		countSurvival(faults, &attempt, clockShift)
	}
	require.Equal(t, []report.SurvivalCount{{Total: 2, Lost: 1}, {Total: 1}, {Total: 1, Lost: 1}},
		[]report.SurvivalCount{faults[0].Open, faults[0].Committing, faults[0].BegunDuring})
}

package verify

import (
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/report"
)

// countSurvival adds attempt to the counts of each fault that it overlaps. A loss counts only for the last of them.
// It is safe for concurrent use.
// clockShift, in microseconds, converts the attempt's times to those of the schedule.
func countSurvival(faults []report.FaultSurvival, attempt *history.Attempt, clockShift int64) {
	var lastCount *report.SurvivalCount
	var lastStart int64
	for index := range faults {
		fault := &faults[index]
		start, count := fault.StartTime-clockShift, &fault.Open
		switch {
		case attempt.EndTime < start || fault.EndTime != 0 && attempt.StartTime > fault.EndTime-clockShift || attempt.IsFinalRead:
			continue
		case attempt.StartTime > start:
			count = &fault.BegunDuring
		case attempt.Finish == history.FinishCommit && attempt.FinishTime <= start:
			count = &fault.Committing
		}
		atomic.AddInt64(&count.Total, 1)
		if fault.StartTime >= lastStart {
			lastCount, lastStart = count, fault.StartTime
		}
	}
	if lastCount != nil {
		if attempt.Outcome == model.OutcomeOverloaded {
			atomic.AddInt64(&lastCount.Refused, 1)
		}
		switch attempt.Outcome {
		case model.OutcomeLockLost, model.OutcomeUnavailable, model.OutcomeOverloaded, model.OutcomeUnknown:
			atomic.AddInt64(&lastCount.Lost, 1)
		default:
		}
	}
}

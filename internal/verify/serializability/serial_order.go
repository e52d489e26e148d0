package serializability

import (
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/steady"
	"github.com/edgechase/edgechase/internal/verify/survey"
)

// serialOrder gives each attempt its position in the replay. The zero value uses the time of the commit call.
//
// A pipelined transaction does not hold its locks at that time, so a run that has any is ordered by the lock points in
// its replies. They are only a witness: with a wrong one, reads or the clients' times contradict the replay.
type serialOrder struct {
	usesLockPoints bool
	// minLead and maxLead bound a position minus the time of its commit call.
	minLead, maxLead int64
}

func chooseSerialOrder(surveyed *survey.Survey) serialOrder {
	if !surveyed.Clients.HasPipelinedCommit {
		return serialOrder{}
	}
	order := serialOrder{usesLockPoints: true}
	for _, file := range surveyed.Input.Histories {
		clock := surveyed.Clocks.GetHostClock(file)
		for _, finishTime := range file.EarliestFinishTimes {
			if offset := clock.ConvertTime(finishTime) - finishTime; finishTime < steady.MaxTime {
				order.minLead = min(order.minLead, file.MinLockPointLead-offset-surveyed.Input.ClockTolerance)
				order.maxLead = max(order.maxLead, file.MaxLockPointLead-offset+surveyed.Input.ClockTolerance)
			}
		}
	}
	return order
}

// getPosition places a snapshot after every commit that was called before commitTime.
func (o serialOrder) getPosition(attempt *history.Attempt, commitTime int64) int64 {
	if o.usesLockPoints && attempt.Finish == history.FinishCommit {
		return survey.GetLockPoint(attempt)
	}
	return commitTime + o.maxLead
}

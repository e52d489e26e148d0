package serializability

import (
	"cmp"
	"slices"

	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/parallel"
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

// unorderedWrite is a survey.UnorderedWrite on the common clock.
type unorderedWrite struct {
	call steady.Interval
	// isObserved means that it has explained one read. It cannot explain another, or it was applied twice.
	isObserved bool
}

func (r *historyReplay) assignUnorderedWrites() {
	writes := r.options.Survey.Clients.UnorderedWrites
	slices.SortFunc(writes, func(a, b survey.UnorderedWrite) int { return cmp.Compare(a.Call.End, b.Call.End) })
	for _, write := range writes {
		clock, byKey := r.options.Survey.Clocks.GetHostClock(write.File), r.partitions[write.KeyHash%parallel.PartitionCount].unorderedWrites
		call := steady.Interval{Start: clock.ConvertTime(write.Call.Start) - r.getClockError(), End: clock.ConvertTime(write.Call.End) + r.getClockError()}
		byKey[write.KeyHash] = append(byKey[write.KeyHash], unorderedWrite{call: call})
	}
}

// observeUnorderedWrite reports whether one can lie between read and the row's previous holder, which called commit at previousCallTime.
func (p *keyPartition) observeUnorderedWrite(read *access, previousCallTime int64) bool {
	writes := p.unorderedWrites[read.keyHash]
	index := slices.IndexFunc(writes, func(write unorderedWrite) bool {
		return !write.isObserved && write.overlaps(previousCallTime, read.replyTime)
	})
	if index >= 0 {
		writes[index].isObserved = true
	}
	return index >= 0
}

func (w unorderedWrite) overlaps(start, end int64) bool {
	return w.call.Start <= end && w.call.End >= start
}

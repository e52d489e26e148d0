package survey

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// inferFaults returns the stops and crashes that the logs prove and the schedule
// omits. An election or a silence proves no fault, because overload causes both.
func (m *faultModel) inferFaults() []history.Fault {
	inferred := []history.Fault{}
	replaced := m.findReplacedProcesses()
	for _, p := range m.survey.Input.Processes {
		addFault := func(kind string, period steady.Interval) {
			period.Start += p.Uncertainty
			if period.IsEmpty() {
				return
			}
			f := history.Fault{Kind: kind, Nodes: []model.NodeID{p.Node}, StartTime: period.Start / steady.Microsecond}
			if period.End != steady.MaxTime {
				f.EndTime = period.End / steady.Microsecond
			}
			inferred = append(inferred, f)
		}
		downtime := steady.Interval{Start: max(p.LastTime, p.CloseTime), End: steady.MaxTime}
		longestDowntime := downtime
		if p.Successor != nil {
			downtime.Start = min(downtime.Start, p.Successor.FirstTime) // CloseTime includes clock steps after the last record
			downtime.End = getStartTime(p.Successor, downtime.Start)
			longestDowntime = steady.Interval{Start: downtime.Start, End: downtime.End + p.Successor.Uncertainty}
		}
		switch {
		case m.hasNodeFault(p.Node, longestDowntime):
		case p.IsClosed && (p.CloseTime != 0 || p.Successor != nil):
			addFault("stop", downtime)
		case !p.IsClosed && (p.Successor != nil || replaced[p]):
			addFault("crash", downtime)
		}
	}
	return inferred
}

// getStartTime estimates when p began to accept connections, given that its predecessor ended at endTime.
func getStartTime(p *source.Process, endTime int64) int64 {
	openTime := p.Incarnation + p.Shift
	if openTime < endTime { // not a wall time
		return max(p.FirstTime, endTime)
	}
	return min(p.FirstTime, openTime+RecoveryMargin)
}

// findReplacedProcesses returns the processes whose log ends with an open table, before another leader opened it.
func (m *faultModel) findReplacedProcesses() map[*source.Process]bool {
	replaced := make(map[*source.Process]bool)
	for _, timeline := range m.survey.shards {
		for index, t := range timeline.tenures {
			if t.closeTime != steady.MaxTime || index+1 == len(timeline.tenures) {
				continue
			}
			leader, next := t.opened.Stream.Process, timeline.tenures[index+1]
			if next.epoch > t.epoch && leader.LastTime <= next.opened.GetLatestTime()+m.clockTolerance {
				replaced[leader] = true
			}
		}
	}
	return replaced
}

func (m *faultModel) hasNodeFault(node model.NodeID, period steady.Interval) bool {
	return m.IsAffected(Scope{Nodes: []model.NodeID{node}}, period)
}

// isRunning reports whether nothing shows that p, whose log is not closed, has ended.
func (m *faultModel) isRunning(p *source.Process) bool {
	isFile := p.Streams[0].Segments[0].Recorded == nil
	return isFile && p.Successor == nil && !m.hasNodeFault(p.Node, steady.Interval{Start: steady.MaxTime, End: steady.MaxTime})
}

// IsStopping reports whether node, or any node if it is 0, was shutting down at time.
func (m *faultModel) IsStopping(node model.NodeID, time int64) bool {
	return slices.ContainsFunc(m.survey.Input.Processes, func(p *source.Process) bool {
		return (node == 0 || p.Node == node) && time <= p.CloseTime && p.CloseTime-time <= RecoveryMargin
	})
}

// DowngradeIfFaultIsPossible makes f, which claims that no fault occurred during period, unverified if the input cannot show that.
func (s *Survey) DowngradeIfFaultIsPossible(f *findings.Finding, period steady.Interval) *findings.Finding {
	// A node whose log is missing may have crashed, and so may all nodes at the end of unclosed logs.
	mayLackEvidence := s.HasLoss(steady.ConvertToTimestamp(period.Start), steady.ConvertToTimestamp(period.End)) ||
		s.Clocks.HasConflict && len(s.losses) > 0 ||
		!s.Input.HasFaultSchedule && s.TornStreamCount > 0 && period.End > s.End.Time+s.Input.ClockTolerance
	return f.MarkUnverifiedIf(mayLackEvidence).MarkClockUncertainIf(s.Clocks.HasUncertainClock(period))
}

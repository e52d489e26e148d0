package verify

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// inferFaults returns the stops and crashes that the logs prove and the schedule
// omits. Without a schedule, a silence that ends in a lost table counts as a pause.
func (m *faultModel) inferFaults(hasSchedule bool) []history.Fault {
	inferred := []history.Fault{}
	replaced := m.findReplacedProcesses()
	for _, p := range m.survey.processes {
		addFault := func(kind string, period interval) {
			period.start += p.uncertainty
			if period.isEmpty() {
				return
			}
			f := history.Fault{Kind: kind, Nodes: []model.NodeID{p.node}, StartTime: period.start / microsecond}
			if period.end != maxTime {
				f.EndTime = period.end / microsecond
			}
			inferred = append(inferred, f)
		}
		downtime := interval{max(p.lastTime, p.closeTime), maxTime}
		longestDowntime := downtime
		if p.successor != nil {
			downtime.start = min(downtime.start, p.successor.firstTime) // closeTime includes clock steps after the last record
			downtime.end = p.successor.getStartTime(downtime.start)
			longestDowntime = interval{downtime.start, downtime.end + p.successor.uncertainty}
		}
		switch {
		case m.hasNodeFault(p.node, longestDowntime):
		case p.isClosed && (p.closeTime != 0 || p.successor != nil):
			addFault("stop", downtime)
		case !p.isClosed && (p.successor != nil || replaced[p]):
			addFault("crash", downtime)
		}
		if !hasSchedule {
			for _, silence := range p.listSilences() {
				addFault("pause", silence)
			}
		}
	}
	return inferred
}

// getStartTime estimates when p began to accept connections, given that its predecessor ended at endTime.
func (p *process) getStartTime(endTime int64) int64 {
	openTime := p.incarnation + p.shift
	if openTime < endTime { // not a wall time
		return max(p.firstTime, endTime)
	}
	return min(p.firstTime, openTime+recoveryMargin)
}

func (p *process) listSilences() (silences []interval) {
	for _, stream := range p.streams {
		for _, s := range stream.segments {
			for _, silence := range s.silences {
				silences = append(silences, interval{silence.start + p.steadyOffset, silence.end + p.steadyOffset})
			}
		}
	}
	return silences
}

// findReplacedProcesses returns the processes that never closed a table that another leader then opened.
func (m *faultModel) findReplacedProcesses() map[*process]bool {
	replaced := make(map[*process]bool)
	for _, timeline := range m.survey.shards {
		for index, t := range timeline.tenures {
			if t.closeTime == maxTime && index+1 < len(timeline.tenures) && timeline.tenures[index+1].epoch > t.epoch {
				replaced[t.opened.stream.process] = true
			}
		}
	}
	return replaced
}

func (m *faultModel) hasNodeFault(node model.NodeID, period interval) bool {
	return m.isAffected(scope{nodes: []model.NodeID{node}}, period)
}

// isRunning reports whether nothing shows that p, whose log is not closed, has ended.
func (m *faultModel) isRunning(p *process) bool {
	isFile := p.streams[0].segments[0].recorded == nil
	return isFile && p.successor == nil && !m.hasNodeFault(p.node, interval{maxTime, maxTime})
}

// isStopping reports whether node, or any node if it is 0, was shutting down at time.
func (m *faultModel) isStopping(node model.NodeID, time int64) bool {
	return slices.ContainsFunc(m.survey.processes, func(p *process) bool {
		return (node == 0 || p.node == node) && time <= p.closeTime && p.closeTime-time <= recoveryMargin
	})
}

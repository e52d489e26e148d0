package verify

import "slices"

// hasClockConflict reports whether a process received a Timestamp from its future, or an effect precedes its cause.
func (v *verifier) hasClockConflict(clocks []*clockAnchor) bool {
	for _, clock := range clocks {
		for _, bounds := range clock.links {
			if bounds.start > v.clockTolerance {
				return true
			}
		}
	}
	return slices.ContainsFunc(v.listSegments(), func(s *segment) bool {
		return s.recordCount > 0 && s.maxTimestampOffset-s.stream.process.steadyOffset > v.clockTolerance
	})
}

// hasUnconfirmedRestart reports whether a node restarted, outside the fault schedule, after the last record
// of all processes with lock requests. No record could then show that its wall clock was ahead.
func (v *verifier) hasUnconfirmedRestart() bool {
	var lastActiveTime int64
	for _, s := range v.listSegments() {
		if len(s.sampler.txns) > 0 {
			lastActiveTime = max(lastActiveTime, s.stream.process.lastTime)
		}
	}
	schedule := &faultModel{clockTolerance: v.clockTolerance}
	schedule.addFaults(v.scheduledFaults)
	return slices.ContainsFunc(v.survey.processes, func(p *process) bool {
		next := p.successor
		return next != nil && next.firstTime > lastActiveTime &&
			!schedule.hasNodeFault(p.node, interval{p.lastTime, next.firstTime})
	})
}

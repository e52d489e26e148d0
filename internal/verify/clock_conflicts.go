package verify

import "slices"

// hasClockConflict reports whether some clock may be wrong. Every message carries a Timestamp, so
// clocks that all stay near the Timestamps of their own records or transactions agree with each other.
func (v *verifier) hasClockConflict() bool {
	exceedsTolerance := func(offset int64) bool { return max(offset, -offset) > v.clockTolerance }
	for _, s := range v.listSegments() {
		offsets, expected := s.timestampOffsets, s.stream.process.steadyOffset
		if s.recordCount > 0 && (exceedsTolerance(offsets.start-expected) || exceedsTolerance(offsets.end-expected)) {
			return true
		}
	}
	for _, p := range v.survey.processes {
		if p.successor != nil && p.lastTime-p.successor.firstTime > v.clockTolerance {
			return true
		}
	}
	return exceedsTolerance(v.clients.maxTimestampError) || v.hasUnconfirmedRestart()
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

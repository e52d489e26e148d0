package diskio

import "time"

// probeInterval is the pause between probes.
const probeInterval = 400 * time.Millisecond

// RunProbes calls probe, a small durable write, until closed is closed. Other writes may be seconds apart, or
// large or throttled, so only Stats.ProbeDuration shows whether the disk is stalled.
func (m *Monitor) RunProbes(closed <-chan struct{}, probe func()) {
	for Sleep(closed, probeInterval) {
		m.setProbeStart(time.Now())
		probe()
		m.setProbeStart(time.Time{})
	}
}

func (m *Monitor) setProbeStart(start time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.probeStart = start
}

package diskio

import "time"

// probeInterval is the pause between probes, and the least Stats.StallDuration at which one syncs.
const probeInterval = 400 * time.Millisecond

// RunProbes calls probe, a small write, until closed is closed. A frozen file system blocks even one without a sync, which costs no disk time.
// needsSync is set while a measured write is long. That one may be large or throttled, so only Stats.ProbeDuration shows whether the disk is stalled.
func (m *Monitor) RunProbes(closed <-chan struct{}, probe func(needsSync bool)) {
	for Sleep(closed, probeInterval) {
		m.setProbeStart(time.Now())
		probe(m.GetStats().StallDuration >= probeInterval)
		m.setProbeStart(time.Time{})
	}
}

func (m *Monitor) setProbeStart(start time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.probeStart = start
}

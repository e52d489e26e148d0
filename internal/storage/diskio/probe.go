package diskio

import "time"

// probeInterval is the pause between probes, and the least Stats.StallDuration that causes one.
const probeInterval = 400 * time.Millisecond

// RunProbes calls probe, a small durable write, while a measured write is long. That write may be large or
// throttled, so only Stats.ProbeDuration shows whether the disk is stalled. It returns after closed is closed.
func (m *Monitor) RunProbes(closed <-chan struct{}, probe func()) {
	for Sleep(closed, probeInterval) {
		if m.GetStats().StallDuration >= probeInterval {
			m.setProbeStart(time.Now())
			probe()
			m.setProbeStart(time.Time{})
		}
	}
}

func (m *Monitor) setProbeStart(start time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.probeStart = start
}

package client

import (
	"sync"
	"time"
)

// roundTripRetention spans two of the pings that each stream in use sends per placementInterval.
const roundTripRetention = 2 * placementInterval

// roundTripMeter keeps the longest recent time from a ping to the next answer. Overlapping pings give samples that are too short.
type roundTripMeter struct {
	mutex sync.Mutex
	// pingTime is that of the first ping since the last answer, or zero.
	pingTime   time.Time
	longest    time.Duration
	measuredAt time.Time
}

func (m *roundTripMeter) recordPing() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.pingTime.IsZero() {
		m.pingTime = time.Now()
	}
}

// recordAnswer ignores a sample above suspectTimeout, which measures a pause.
func (m *roundTripMeter) recordAnswer() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if sample := time.Since(m.pingTime); sample < suspectTimeout && (sample > m.longest || time.Since(m.measuredAt) > roundTripRetention) {
		m.longest, m.measuredAt = sample, time.Now()
	}
	m.pingTime = time.Time{}
}

// getSilenceTimeout returns how long a running node can take to answer a ping. It is at least minTimeout.
func (m *roundTripMeter) getSilenceTimeout(minTimeout time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return max(2*m.longest, minTimeout)
}

package client

import (
	"sync"
	"time"
)

// roundTripRetention spans two of the pings that each stream in use sends per placementInterval.
const roundTripRetention = 2 * placementInterval

// roundTripMeter keeps the longest recent time from a ping to its answer. A placement without a ping gives samples that are too short.
type roundTripMeter struct {
	mutex sync.Mutex
	// pingTimes has the pings without an answer, oldest first.
	pingTimes  []time.Time
	longest    time.Duration
	measuredAt time.Time
	// fastPingTime is when the latest ping was sent whose round trip was below checkInterval.
	fastPingTime time.Time
}

func (m *roundTripMeter) recordPing() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pingTimes = append(m.pingTimes, time.Now())
}

// recordAnswer discards all pings after a sample above suspectTimeout, because they measure a pause.
func (m *roundTripMeter) recordAnswer() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.pingTimes) == 0 || time.Since(m.pingTimes[0]) >= suspectTimeout {
		m.pingTimes = nil
		return
	}
	sample := time.Since(m.pingTimes[0])
	if sample > m.longest || time.Since(m.measuredAt) > roundTripRetention {
		m.longest, m.measuredAt = sample, time.Now()
	}
	if sample < checkInterval {
		m.fastPingTime = m.pingTimes[0]
	}
	m.pingTimes = m.pingTimes[1:]
}

// hasFastPingSince reports whether a ping that was sent after start had a round trip below checkInterval.
func (m *roundTripMeter) hasFastPingSince(start time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.fastPingTime.After(start)
}

// getSilenceTimeout returns how long a running node can take to answer a ping. It is at least minTimeout.
func (m *roundTripMeter) getSilenceTimeout(minTimeout time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return max(2*m.longest, minTimeout)
}

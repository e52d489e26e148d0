package admission

import "time"

const (
	// maxAddedLatency is how much longer than at best the cluster may take for a transaction, while its threads wait for cores.
	maxAddedLatency = 80 * time.Millisecond
	// slowStartAddedLatency ends the doubling earlier, because the latency of a round is known only when the next, twice as large, has begun.
	slowStartAddedLatency = maxAddedLatency / 4
	// minInflatedBytes of keys and values must be in flight. Small transactions gain more from large
	// batches than their delay costs, and other programs on a busy host must not reduce them to the lowest window.
	minInflatedBytes   = 1 << 20
	latencySampleCount = 16
	// bestLatencyPeriod bounds the time for which a class is limited after its transactions have become longer for another reason.
	bestLatencyPeriod = 5 * time.Second
)

// latencyMeter follows the time for which the transactions of one limiter wait for the cluster, without clients and locks.
type latencyMeter struct {
	mean      time.Duration
	meanBytes int
	// best and previousBest are the lowest mean of the period that ends at periodEnd, and of the one before.
	best, previousBest, periodEnd time.Duration
}

func (m *latencyMeter) addSample(latency time.Duration, byteCount int, now time.Duration) {
	if m.periodEnd == 0 || now >= m.periodEnd+bestLatencyPeriod {
		m.mean, m.best, m.meanBytes = latency, latency, byteCount
	}
	m.mean += (latency - m.mean) / latencySampleCount
	m.meanBytes += (byteCount - m.meanBytes) / latencySampleCount
	if now >= m.periodEnd {
		m.best, m.previousBest, m.periodEnd = m.mean, m.best, now+bestLatencyPeriod
	}
	m.best = min(m.best, m.mean)
}

func (m *latencyMeter) getAddedLatency() time.Duration { return m.mean - min(m.best, m.previousBest) }

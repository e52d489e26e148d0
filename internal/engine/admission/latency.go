package admission

import "time"

const (
	// maxAddedLatency is how much longer than at best the cluster may take for a transaction, while its threads wait for cores.
	maxAddedLatency    = 80 * time.Millisecond
	latencySampleCount = 16
	// bestLatencyPeriod bounds the time for which a class is limited after its transactions have become longer for another reason.
	bestLatencyPeriod = 5 * time.Second
)

// latencyMeter follows the time for which the transactions of one limiter wait for the cluster, without clients and locks.
type latencyMeter struct {
	mean time.Duration
	// best and previousBest are the lowest mean of the period that ends at periodEnd, and of the one before.
	best, previousBest, periodEnd time.Duration
}

func (m *latencyMeter) addSample(latency, now time.Duration) {
	if m.periodEnd == 0 || now >= m.periodEnd+bestLatencyPeriod {
		m.mean, m.best = latency, latency
	}
	m.mean += (latency - m.mean) / latencySampleCount
	if now >= m.periodEnd {
		m.best, m.previousBest, m.periodEnd = m.mean, m.best, now+bestLatencyPeriod
	}
	m.best = min(m.best, m.mean)
}

func (m *latencyMeter) isInflated() bool { return m.mean > min(m.best, m.previousBest)+maxAddedLatency }

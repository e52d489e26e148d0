package sim

import "time"

const (
	rampStepTime = 2 * time.Second
	// minCapacitySampleCount commits keep the random error of a rate near 2%.
	minCapacitySampleCount = 2000
)

// capacityMeter finds the best goodput of a fixed number of clients, on clusters of its own.
type capacityMeter struct {
	load       *LoadCase
	violations []Violation
	// bestClientCount is that of the best step of the ramp.
	bestClientCount int
}

// rampStep is the goodput of clientCount clients in a short interval.
type rampStep struct {
	clientCount, sampleCount int
	goodput                  float64
}

// measureCapacity repeats the best step of a ramp for as long as the overload lasts, unless that step was accurate.
// The maximum of short steps is one between two checkpoints, or a random peak of few commits, which no load sustains.
func (m *capacityMeter) measureCapacity() float64 {
	var best rampStep
	m.runCluster(func(traffic *loadTraffic) { best = findBestRampStep(traffic) })
	m.bestClientCount = best.clientCount
	if best.sampleCount >= minCapacitySampleCount && m.load.Limit != LimitLink && !m.load.defersWrites() {
		return best.goodput
	}
	return m.measureBestGoodput(time.Duration(m.load.Seconds) * time.Second)
}

func (m *capacityMeter) measureBestGoodput(duration time.Duration) float64 {
	return max(m.measureSustainedGoodput(m.bestClientCount, duration), m.measureSustainedGoodput(2*m.bestClientCount, duration))
}

func (m *capacityMeter) runCluster(run func(*loadTraffic)) {
	w := m.load.newWorld(Options{})
	defer func() { m.violations = append(m.violations, w.violations...) }()
	defer w.reportPanic()
	traffic := w.startLoadTraffic(m.load)
	initialStats := w.sumReplicationStats()
	run(traffic)
	w.checkStability(initialStats)
}

// findBestRampStep doubles the clients until that has twice gained little.
func findBestRampStep(t *loadTraffic) (best rampStep) {
	const minGain = 1.05
	for clientCount, flatCount := 0, 0; flatCount < 2 && len(t.violations) == 0; {
		for range max(clientCount, 4) {
			t.startFloodClient()
			clientCount++
		}
		t.runFor(warmUpTime)
		start, earlierCount := t.readUsage(), len(t.flood.samples)
		t.pollUntil(rampStepTime, func() bool { return len(t.flood.samples) >= earlierCount+max(minCapacitySampleCount, 10*clientCount) })
		goodput := t.measureThroughput(start).Goodput
		if flatCount++; goodput > minGain*best.goodput {
			flatCount = 0
		}
		if goodput > best.goodput {
			best = rampStep{clientCount, len(t.flood.samples) - earlierCount, goodput}
		}
	}
	return best
}

func (m *capacityMeter) measureSustainedGoodput(clientCount int, duration time.Duration) (goodput float64) {
	m.runCluster(func(t *loadTraffic) {
		for range clientCount {
			t.startFloodClient()
		}
		t.runFor(warmUpTime)
		if !m.load.defersWrites() { // Credit windows grow per round trip, and clients gather at the slowest node only gradually.
			t.pollUntil(completionTimeout, func() bool { return len(t.flood.samples) >= m.load.NodeCount*clientCount })
		}
		start := t.readUsage()
		t.runFor(duration - warmUpTime)
		goodput = t.measureThroughput(start).Goodput
	})
	return goodput
}

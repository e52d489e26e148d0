package transport

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minPingWritesPerTick is the traffic below which this node is not the cause of a delay, and sends no kindPing.
	minPingWritesPerTick = 10
	// delaySampleCount pings to random neighbors must all be late, so that a slow neighbor does not count.
	delaySampleCount = 4
	// Each sample raises a connection's base round trip by up to maxBaseIncrease, so that a longer path stops counting as a queue.
	maxBaseIncrease = time.Millisecond
)

// congestionMeter measures how long this node's packets wait outside the process: in the kernel, a tunnel or
// the network interface. A node with many peers can saturate those while its event loops are mostly idle.
type congestionMeter struct {
	queueDelay atomic.Int64

	mutex       sync.Mutex // guards samples, sampleCount and each connection's baseRoundTrip
	samples     [delaySampleCount]time.Duration
	sampleCount int

	// The remaining fields belong to the monitor goroutine.
	previousWriteCount uint64
	meanWritesPerTick  float64
}

// GetQueueDelay returns by how much round trips to all neighbors exceed their usual time.
// It is 0 in a full mesh, where each write carries more frames as the load rises.
func (t *Transport) GetQueueDelay() time.Duration {
	return time.Duration(t.congestion.queueDelay.Load())
}

func (t *Transport) sendDuePing() {
	const tickWeight = 0.25
	meter, writeCount, edges := &t.congestion, t.counters.writes.Load(), *t.routes.edges.Load()
	meter.meanWritesPerTick += tickWeight * (float64(writeCount-meter.previousWriteCount) - meter.meanWritesPerTick)
	meter.previousWriteCount = writeCount
	if meter.meanWritesPerTick < minPingWritesPerTick || len(edges) == 0 || t.peers.Load().isFullMesh {
		meter.mutex.Lock()
		defer meter.mutex.Unlock()
		meter.addSample(0)
	} else if edge := edges[rand.IntN(len(edges))]; edge.isWorking() {
		edge.writePacket(&packet{kind: kindPing, sequence: uint64(time.Since(t.startTime))})
	}
}

func (m *congestionMeter) recordRoundTrip(source *connection, roundTrip time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	base := &source.health.baseRoundTrip
	*base = min(*base+maxBaseIncrease, roundTrip)
	m.addSample(roundTrip - *base)
}

// addSample requires that the caller holds mutex.
func (m *congestionMeter) addSample(delay time.Duration) {
	m.samples[m.sampleCount%delaySampleCount] = delay
	m.sampleCount++
	m.queueDelay.Store(int64(slices.Min(m.samples[:])))
}

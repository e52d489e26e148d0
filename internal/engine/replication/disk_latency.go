package replication

import (
	"slices"
	"time"
)

// The values are discussed in journal/slow-disks.md.
const (
	latencySampleInterval = 100 * time.Millisecond
	latencySampleCount    = 11
	// idleIntervalsPerSample makes intervals without a sync count less, because they show nothing about the disk.
	idleIntervalsPerSample = 10

	// A leader hands over if its median latency exceeds latencyRatio times its followers' peak by slowLatency.
	// A follower is avoided if its median reaches both latencyRatio times its leader's peak and degradedLatency.
	latencyRatio    = 2
	slowLatency     = 100 * time.Millisecond
	degradedLatency = 25 * time.Millisecond
	// slowHoldTicks is how long a Host reports at least slowLatency after such a handover,
	// because its disk may be fast only for as long as it leads nothing.
	slowHoldTicks = 100
	// roundTripDecayDivisor keeps a round trip near 1/latencyRatio of its value for as long as a sample affects the median.
	roundTripDecayDivisor = 8
)

// SyncTimer measures the syncs of one file, which must complete in order. The zero value is ready.
type SyncTimer struct {
	startTimes []time.Duration // of the pending syncs
	longest    time.Duration   // of the syncs completed since takeSample
}

// RecordStart records the request of a sync.
func (t *SyncTimer) RecordStart(now time.Duration) { t.startTimes = append(t.startTimes, now) }

// RecordCompletion records the end of the oldest pending sync.
func (t *SyncTimer) RecordCompletion(now time.Duration) {
	t.longest = max(t.longest, now-t.startTimes[0], time.Nanosecond)
	t.startTimes = removeFirst(t.startTimes)
}

// takeSample returns the longest duration of the syncs that are pending or have completed since the last call; 0 if there is none.
func (t *SyncTimer) takeSample(now time.Duration) (longest time.Duration) {
	longest, t.longest = t.longest, 0
	if len(t.startTimes) > 0 {
		longest = max(longest, now-t.startTimes[0])
	}
	return longest
}

// diskLatency summarizes the last latencySampleCount samples of a Host.
type diskLatency struct{ median, peak time.Duration }

// isDegraded compares a median with a peak, so that neither one long sync nor a stall of both disks satisfies it.
func (l diskLatency) isDegraded(reference diskLatency) bool {
	return l.median >= max(degradedLatency, latencyRatio*reference.peak)
}

// diskMonitor holds the recent sync latencies of a Host.
type diskMonitor struct {
	samples                        [latencySampleCount]time.Duration
	sampleIndex, idleIntervalCount int
	latency                        diskLatency
	holdExpiryTick                 int
}

func (m *diskMonitor) addSample(sample time.Duration) {
	m.idleIntervalCount++
	if sample == 0 && m.idleIntervalCount < idleIntervalsPerSample {
		return
	}
	m.samples[m.sampleIndex] = sample
	m.sampleIndex, m.idleIntervalCount = (m.sampleIndex+1)%latencySampleCount, 0
	sorted := m.samples
	slices.Sort(sorted[:])
	m.latency = diskLatency{median: sorted[latencySampleCount/2], peak: sorted[latencySampleCount-1]}
}

func (m *diskMonitor) getReportedLatency(tickCount int) diskLatency {
	latency := m.latency
	if tickCount < m.holdExpiryTick {
		latency.median = max(latency.median, slowLatency)
	}
	return latency
}

package health

import (
	"cmp"
	"slices"
	"time"
)

// windowLength is the number of samples, one per tick, from which a delay is computed.
const windowLength = 11

// sampleWindow holds the latest samples of a delay. A node's median is compared with the upper quartile of others:
// one pause cannot move a median, and in a stall that all nodes share, the quartiles rise first.
type sampleWindow struct {
	samples               [windowLength]time.Duration
	nextIndex             int
	median, upperQuartile time.Duration
}

func (w *sampleWindow) addSample(sample time.Duration) {
	w.samples[w.nextIndex] = sample
	w.nextIndex = (w.nextIndex + 1) % windowLength
	sorted := w.samples
	slices.Sort(sorted[:])
	w.median, w.upperQuartile = sorted[windowLength/2], sorted[windowLength*3/4]
}

// getRecentMax returns the larger of the last two samples.
func (w *sampleWindow) getRecentMax() time.Duration {
	return max(w.samples[(w.nextIndex+windowLength-1)%windowLength], w.samples[(w.nextIndex+windowLength-2)%windowLength])
}

// getRecentMin returns the smaller of the last two samples.
func (w *sampleWindow) getRecentMin() time.Duration {
	return min(w.samples[(w.nextIndex+windowLength-1)%windowLength], w.samples[(w.nextIndex+windowLength-2)%windowLength])
}

// SyncTimer measures the syncs of one file, which must complete in order. The zero value is ready.
type SyncTimer struct {
	startTimes []time.Duration
	// firstPendingIndex is the index in startTimes of the oldest pending sync.
	firstPendingIndex int
	minDuration       time.Duration // 0 if no sync has completed since takeSample
}

// RecordStart records the request of a sync.
func (t *SyncTimer) RecordStart(now time.Duration) { t.startTimes = append(t.startTimes, now) }

// RecordCompletion records the end of the oldest pending sync, and returns its duration.
func (t *SyncTimer) RecordCompletion(now time.Duration) time.Duration {
	duration := max(now-t.startTimes[t.firstPendingIndex], 0)
	if t.firstPendingIndex++; 2*t.firstPendingIndex >= len(t.startTimes) {
		t.startTimes, t.firstPendingIndex = slices.Delete(t.startTimes, 0, t.firstPendingIndex), 0
	}
	if t.minDuration == 0 || duration < t.minDuration {
		t.minDuration = max(duration, 1)
	}
	return duration
}

// takeSample returns the shortest sync since the previous call, or else the age of a pending one.
// A saturated disk that is throttled in time slices stalls in every tick too, but is fast in between.
func (t *SyncTimer) takeSample(now time.Duration) (sample time.Duration) {
	sample, t.minDuration = t.minDuration, 0
	return cmp.Or(sample, t.getPendingTime(now))
}

// getPendingTime returns the age of the oldest pending sync, or 0.
func (t *SyncTimer) getPendingTime(now time.Duration) time.Duration {
	if len(t.startTimes) == 0 {
		return 0
	}
	return now - t.startTimes[t.firstPendingIndex]
}

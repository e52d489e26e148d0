package loop

import (
	"slices"
	"time"
)

// HistogramBounds are the upper bounds of the buckets of a Histogram.
var HistogramBounds = [...]time.Duration{
	time.Millisecond, 2 * time.Millisecond, 5 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond,
	50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second,
}

// Histogram counts durations.
type Histogram struct {
	// Counts is not cumulative. Its last element counts durations above every bound.
	Counts [len(HistogramBounds) + 1]uint64 `json:"counts"`
	Sum    time.Duration                    `json:"sum_ns"`
}

// Observe counts duration.
func (h *Histogram) Observe(duration time.Duration) {
	index, _ := slices.BinarySearch(HistogramBounds[:], duration)
	h.Counts[index]++
	h.Sum += duration
}

// Add merges other into h.
func (h *Histogram) Add(other *Histogram) {
	for index, count := range other.Counts {
		h.Counts[index] += count
	}
	h.Sum += other.Sum
}

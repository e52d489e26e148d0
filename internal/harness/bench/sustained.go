package bench

import (
	"fmt"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
)

// The limits of a sustained rate. See docs/benchmarking.md.
const (
	windowSeconds    = 10
	maxLateShare     = 0.01
	latencyLimit     = 500 * time.Millisecond
	slowLatencyLimit = 15 * time.Second
	// maxBacklogGrowthSeconds of a stream's arrivals allow for the noise of its backlog.
	maxBacklogGrowthSeconds = 0.1
)

// Sustained tells whether the cluster kept up with an open-loop load.
type Sustained struct {
	IsSustained bool `json:"is_sustained"`
	// Reasons is empty if IsSustained.
	Reasons []string `json:"reasons"`
	// Windows has each stream's counts, so that those of a load's parts can be added.
	Windows map[string]StreamWindows `json:"windows"`
}

// StreamWindows counts a stream's transactions by the window of their scheduled arrival, without the seconds that a fault exempts.
type StreamWindows struct {
	LimitSeconds float64  `json:"limit_seconds"`
	Arrivals     []uint64 `json:"arrivals"`
	Late         []uint64 `json:"late"`
}

// streamTimeline counts the transactions of one stream by second.
type streamTimeline struct {
	// isSlow means that some of them sleep or wait at a barrier, so that others wait for those.
	isSlow bool
	ends   secondCounts
	// These are indexed by the scheduled arrival. late exceeded latencyLimit, and veryLate exceeded slowLatencyLimit.
	arrivals, late, veryLate secondCounts
}

// addTransaction takes the time of its end in microseconds from the start of the run.
func (t *streamTimeline) addTransaction(transaction *trace.Transaction, outcome model.Outcome, endTime int64) {
	t.isSlow = t.isSlow || slices.ContainsFunc(transaction.Steps, func(step trace.Step) bool { return step.Op == trace.OpSleep || isBarrier(step) })
	arrivalTime := transaction.Start.Microseconds()
	t.arrivals.addEvent(arrivalTime)
	t.ends.addEvent(endTime)
	if outcome != model.OutcomeCommitted || endTime-arrivalTime > latencyLimit.Microseconds() {
		t.late.addEvent(arrivalTime)
	}
	if outcome != model.OutcomeCommitted || endTime-arrivalTime > slowLatencyLimit.Microseconds() {
		t.veryLate.addEvent(arrivalTime)
	}
}

// countWindows applies the stream's limit.
func (t *streamTimeline) countWindows(faultTimes []time.Duration) StreamWindows {
	late, limit := &t.late, latencyLimit
	if t.isSlow {
		late, limit = &t.veryLate, slowLatencyLimit
	}
	windows := StreamWindows{LimitSeconds: limit.Seconds()}
	for start := 0; start < len(t.arrivals.counts); start += windowSeconds {
		var arrivalCount, lateCount uint64
		for second := start + 1; second <= start+windowSeconds; second++ {
			if !isExempt(second, faultTimes) {
				arrivalCount, lateCount = arrivalCount+t.arrivals.getCount(second), lateCount+late.getCount(second)
			}
		}
		windows.Arrivals, windows.Late = append(windows.Arrivals, arrivalCount), append(windows.Late, lateCount)
	}
	return windows
}

// checkLatency returns an empty string if every window meets the limit.
func (w *StreamWindows) checkLatency() string {
	var failedCount, worstStart int
	var worstShare float64
	for index, arrivalCount := range w.Arrivals {
		share := computeRatio(float64(w.Late[index]), float64(arrivalCount))
		if share > maxLateShare {
			failedCount++
		}
		if share > worstShare {
			worstShare, worstStart = share, index*windowSeconds
		}
	}
	if failedCount == 0 {
		return ""
	}
	return fmt.Sprintf("%d of %d windows were late; in that from %d s, %.1f%% did not commit within %v",
		failedCount, len(w.Arrivals), worstStart, 100*worstShare, time.Duration(w.LimitSeconds*float64(time.Second)))
}

// isExempt reports whether second, from 1, has a fault or is one of the next windowSeconds - 1.
func isExempt(second int, faultTimes []time.Duration) bool {
	return slices.ContainsFunc(faultTimes, func(faultTime time.Duration) bool {
		offset := second - 1 - int(faultTime/time.Second)
		return offset >= 0 && offset < windowSeconds
	})
}

// checkBacklog returns an empty string unless the backlog grows: the transactions that were due and had not ended, wherever they waited.
// Fewer machines have longer waits, so a fault begins a new period if two windows precede and follow it.
func (t *streamTimeline) checkBacklog(scheduledSeconds int, faultTimes []time.Duration) string {
	const minPeriodSeconds = 2 * windowSeconds
	periods := [][]uint64{nil}
	var arrivalCount, endCount uint64
	for second := 1; second <= scheduledSeconds; second++ {
		arrivalCount, endCount = arrivalCount+t.arrivals.getCount(second), endCount+t.ends.getCount(second)
		if last := len(periods) - 1; !isExempt(second, faultTimes) {
			periods[last] = append(periods[last], arrivalCount-min(endCount, arrivalCount))
		} else if len(periods[last]) >= minPeriodSeconds {
			periods = append(periods, nil)
		}
	}
	if last := len(periods) - 1; last > 0 && len(periods[last]) < minPeriodSeconds {
		periods = append(periods[:last-1], slices.Concat(periods[last-1:]...))
	}
	tolerance := uint64(max(maxBacklogGrowthSeconds*float64(arrivalCount)/float64(scheduledSeconds), 1))
	for _, backlogs := range periods {
		if first, last := findBacklogGrowth(backlogs, tolerance); last > 0 {
			return fmt.Sprintf("the backlog grew from %d to %d", first, last)
		}
	}
	return ""
}

// findBacklogGrowth compares medians of late windows with peaks of early ones, and returns zeros unless they differ by over tolerance.
// It finds a trend by three quarters of the windows of the first and the last third, and a late rise by the last window alone.
func findBacklogGrowth(backlogs []uint64, tolerance uint64) (first, last uint64) {
	if len(backlogs) <= windowSeconds {
		return 0, 0
	}
	var peaks, medians []uint64
	windowCount := max(len(backlogs)/windowSeconds/3, 1)
	for index := range windowCount {
		peaks = append(peaks, slices.Max(backlogs[index*windowSeconds:][:windowSeconds]))
		medians = append(medians, findMedian(slices.Clone(backlogs[len(backlogs)-(index+1)*windowSeconds:][:windowSeconds])))
	}
	earlyEnd := max(len(backlogs)*2/3, windowSeconds)
	earlyStart := min(windowSeconds, earlyEnd-windowSeconds) // A burst in the first window would hide the rise.
	if first, last = slices.Max(backlogs[earlyStart:earlyEnd]), medians[0]; last > first+tolerance {
		return first, last
	}
	slices.Sort(peaks)
	slices.Sort(medians)
	if first, last = peaks[windowCount-1-windowCount/4], medians[windowCount/4]; last > first+tolerance {
		return first, last
	}
	return 0, 0
}

// evaluateSustained returns nil for a closed loop, and for a run that is too short for two windows.
func (s *statistics) evaluateSustained(summary *Summary, faultTimes []time.Duration) *Sustained {
	scheduledSeconds := int(summary.ScheduledSeconds)
	if summary.Clients > 0 || scheduledSeconds < 2*windowSeconds-1 { // The last arrival precedes the end of the duration.
		return nil
	}
	reasons, windowsByStream := []string{}, map[string]StreamWindows{}
	for index, name := range s.streams.names {
		timeline := &s.streamTimelines[index]
		windows := timeline.countWindows(faultTimes)
		windowsByStream[name] = windows
		for _, reason := range []string{windows.checkLatency(), timeline.checkBacklog(scheduledSeconds, faultTimes)} {
			if reason != "" {
				reasons = append(reasons, fmt.Sprintf("stream %q: %s", name, reason))
			}
		}
	}
	if summary.Committed < summary.Transactions {
		reasons = append(reasons, fmt.Sprintf("%d transactions did not commit", summary.Transactions-summary.Committed))
	}
	return &Sustained{IsSustained: len(reasons) == 0, Reasons: reasons, Windows: windowsByStream}
}

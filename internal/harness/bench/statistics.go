package bench

import (
	"fmt"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/verify/history"
)

const (
	microsecondsPerSecond    = 1_000_000
	maxHistogramMicroseconds = int64(24 * time.Hour / time.Microsecond)
	histogramDigits          = 3
)

// histogram counts durations in microseconds.
type histogram struct{ *hdrhistogram.Histogram }

func newHistogram() histogram {
	return histogram{hdrhistogram.New(1, maxHistogramMicroseconds, histogramDigits)}
}

func (h histogram) add(microseconds int64) {
	_ = h.RecordValue(min(max(microseconds, 0), maxHistogramMicroseconds)) // Only a value out of range fails.
}

func (h histogram) summarize() Distribution {
	getMilliseconds := func(percentile float64) float64 { return float64(h.ValueAtPercentile(percentile)) / 1000 }
	return Distribution{
		Count: h.TotalCount(), P50: getMilliseconds(50), P90: getMilliseconds(90),
		P99: getMilliseconds(99), P999: getMilliseconds(99.9), Max: getMilliseconds(100),
	}
}

// secondCounts counts events by the second of the run in which they happened.
type secondCounts struct{ counts []uint64 }

func (c *secondCounts) addEvent(elapsedMicroseconds int64) {
	if index := elapsedMicroseconds / microsecondsPerSecond; index < maxTimelineSeconds {
		for int64(len(c.counts)) <= index {
			c.counts = append(c.counts, 0)
		}
		c.counts[index]++
	}
}

// getCount numbers seconds from 1.
func (c *secondCounts) getCount(second int) uint64 {
	if second > len(c.counts) {
		return 0
	}
	return c.counts[second-1]
}

// statistics aggregates the attempts of the load.
type statistics struct {
	// origin is the start of the run in Unix microseconds.
	origin                             int64
	attemptOutcomes, finalOutcomes     [model.OutcomeCount]uint64
	maxAttemptCount                    int
	abandonedCount, outOfAttemptsCount uint64
	arrivalsBySecond, commitsBySecond  secondCounts
	netDelta                           int64
	// invalidCount counts attempts that could not follow their steps.
	invalidCount     uint64
	firstInvalidText string

	transactions, locks, commits, deadlockWaits, lag histogram
	streams, admittedStreams                         streamLatencies
	// streamTimelines is indexed like streams.
	streamTimelines [maxStreamCount]streamTimeline
	// endTimes count from origin.
	endTimes histogram
}

func newStatistics(origin int64) *statistics {
	return &statistics{
		origin: origin, transactions: newHistogram(), locks: newHistogram(),
		commits: newHistogram(), deadlockWaits: newHistogram(), lag: newHistogram(), endTimes: newHistogram(),
	}
}

func (s *statistics) addAttempt(attempt *record) {
	s.attemptOutcomes[attempt.Outcome]++
	var lastLockDuration int64
	for index := range attempt.Locks {
		lastLockDuration = attempt.Locks[index].EndTime - attempt.Locks[index].StartTime
		s.locks.add(lastLockDuration)
	}
	if attempt.Finish == history.FinishCommit {
		s.commits.add(attempt.EndTime - attempt.FinishTime)
	}
	switch {
	case attempt.Outcome == model.OutcomeCommitted:
		s.addCommit(attempt)
	case attempt.Outcome == model.OutcomeDeadlock:
		s.deadlockWaits.add(lastLockDuration)
	case attempt.Outcome == model.OutcomeInvalidArgument, attempt.Outcome == model.OutcomeRolledBack && attempt.err != nil:
		s.invalidCount++
		if s.invalidCount == 1 {
			s.firstInvalidText = fmt.Sprintf("%q: %v", attempt.Label, attempt.err)
		}
	}
}

func (s *statistics) addCommit(attempt *record) {
	for _, changed := range attempt.changes {
		s.netDelta += changed.newValue - changed.oldValue
	}
	s.commitsBySecond.addEvent(attempt.EndTime - s.origin)
	if len(attempt.Locks) > 0 {
		s.admittedStreams.addTransaction(attempt.Label, attempt.EndTime-attempt.Locks[0].EndTime)
	}
}

func (s *statistics) addTransaction(last *record, attempts []attemptResult, transaction *trace.Transaction) (lag time.Duration) {
	s.finalOutcomes[last.Outcome]++
	if last.isAbandoned {
		s.abandonedCount++
	}
	if last.isOutOfAttempts {
		s.outOfAttemptsCount++
	}
	s.arrivalsBySecond.addEvent(transaction.Start.Microseconds())
	s.maxAttemptCount = max(s.maxAttemptCount, len(attempts))
	scheduledTime := s.origin + transaction.Start.Microseconds()
	s.transactions.add(last.EndTime - scheduledTime)
	s.endTimes.add(last.EndTime - s.origin)
	if index := s.streams.addTransaction(last.Label, last.EndTime-scheduledTime); index >= 0 {
		s.streamTimelines[index].addTransaction(transaction, last.Outcome, last.EndTime-s.origin)
	}
	s.lag.add(attempts[0].startTime - scheduledTime)
	return time.Duration(attempts[0].startTime-scheduledTime) * time.Microsecond
}

func (s *statistics) addToSummary(summary *Summary) {
	summary.Outcomes, summary.Attempts = countOutcomesByName(&s.attemptOutcomes)
	summary.FinalOutcomes, summary.Transactions = countOutcomesByName(&s.finalOutcomes)
	summary.Committed = s.finalOutcomes[model.OutcomeCommitted]
	summary.MaxAttempts = s.maxAttemptCount
	summary.Abandoned, summary.OutOfAttempts = s.abandonedCount, s.outOfAttemptsCount
	summary.NetDelta = s.netDelta
	summary.MeanAttempts = computeRatio(float64(summary.Attempts), float64(summary.Transactions))
	summary.CommitsPerSecond = computeRatio(float64(summary.Committed), summary.ElapsedSeconds)
	summary.BenchCPUPerTransaction = computeRatio(summary.BenchCPUSeconds*microsecondsPerSecond, float64(summary.Transactions))
	ends := s.endTimes.summarize()
	summary.Finish = FinishTimes{HalfSeconds: ends.P50 / 1000, NinetyPercentSeconds: ends.P90 / 1000, AllSeconds: ends.Max / 1000}
	summary.ScheduleLag = s.lag.summarize()
	summary.Latency = Latencies{
		Transaction: s.transactions.summarize(), Lock: s.locks.summarize(),
		Commit: s.commits.summarize(), DeadlockWait: s.deadlockWaits.summarize(),
		Streams: s.streams.summarize(), AdmittedStreams: s.admittedStreams.summarize(),
	}
	var loadedSeconds []uint64
	for index := range summary.Timeline {
		sample := &summary.Timeline[index]
		sample.Arrivals, sample.Commits = s.arrivalsBySecond.getCount(sample.Second), s.commitsBySecond.getCount(sample.Second)
		if float64(sample.Second) <= summary.ScheduledSeconds {
			loadedSeconds = append(loadedSeconds, sample.Commits)
		}
	}
	summary.MedianCommitsPerSecond = findMedian(loadedSeconds)
	if s.invalidCount > 0 {
		summary.addFailure("%d transactions could not run their steps; the first is %s", s.invalidCount, s.firstInvalidText)
	}
}

func countOutcomesByName(counts *[model.OutcomeCount]uint64) (byName map[string]uint64, total uint64) {
	byName = map[string]uint64{}
	for outcome, count := range counts {
		if count > 0 {
			byName[model.Outcome(outcome).String()] = count
			total += count
		}
	}
	return byName, total
}

// findMedian sorts values. It returns 0 if there are none.
func findMedian(values []uint64) uint64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// computeRatio returns 0 for a zero denominator, because JSON has no NaN.
func computeRatio(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}

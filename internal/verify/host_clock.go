package verify

import (
	"cmp"
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// samplePeriod is the time between two estimates of a client host's clock offset.
const samplePeriod = 2 * second

// hostClock maps the times of one client host to those of the first host. A Grant
// record lies between its call and its reply, so two hosts' shortest calls to the same
// node process bound the offset between their clocks, as in NTP.
type hostClock struct {
	// clockAnchor is the coarser offset that places the outcomes among the faults.
	clockAnchor
	samples map[sampleSlot]*clockSample
	// offsets are ordered by time. There are none for the first host.
	offsets []clockOffset
}

type clockOffset struct{ time, offset int64 }

// sampleSlot groups the calls of which only the shortest is kept.
type sampleSlot struct {
	periodIndex int64
	coordinator model.NodeID
}

// clockSample is the first lock call of a transaction.
type clockSample struct {
	txn  model.TxnID
	key  string
	call interval
	// granted is set by the log replay.
	granted instant
}

func sampleAttempt(samples map[sampleSlot]*clockSample, attempt *history.Attempt) {
	if len(attempt.Locks) > 0 && attempt.Locks[0].Granted {
		call := &attempt.Locks[0]
		keepShortestSample(samples, clockSample{
			txn: attempt.Txn, key: call.Key, call: interval{call.StartTime * microsecond, (call.EndTime + 1) * microsecond},
		})
	}
}

func keepShortestSample(samples map[sampleSlot]*clockSample, sample clockSample) {
	slot := sampleSlot{sample.call.start / samplePeriod, getCoordinatorNode(sample.txn)}
	if kept := samples[slot]; kept == nil ||
		cmp.Or(cmp.Compare(sample.call.getDuration(), kept.call.getDuration()), sample.txn.Compare(kept.txn)) < 0 {
		samples[slot] = new(sample)
	}
}

func (s *historySurvey) indexClockSamples() {
	s.clockSamples = make(map[model.TxnID]*clockSample)
	for _, clock := range s.clocks {
		for _, sample := range clock.samples {
			s.clockSamples[sample.txn] = sample
		}
	}
}

// observeGrant is called by the shard partitions. Only one of them sees a sample's key.
func (s *historySurvey) observeGrant(e *event) {
	if len(s.clockSamples) == 0 {
		return
	}
	if sample := s.clockSamples[e.txn]; sample != nil && sample.key == e.key && !sample.granted.isSet() {
		sample.granted = e.instant
	}
}

// processPeriod is one samplePeriod on the clock of a node process.
type processPeriod struct {
	process     *process
	periodIndex int64
}

// computeBounds returns bounds on a process's clock minus the host's clock.
func (c *hostClock) computeBounds() map[processPeriod]interval {
	bounds := make(map[processPeriod]interval)
	for _, sample := range c.samples {
		if at := sample.granted; at.isSet() {
			narrowBounds(bounds, processPeriod{at.stream.process, at.time / samplePeriod},
				interval{at.time - sample.call.end, at.time - sample.call.start})
		}
	}
	return bounds
}

func narrowBounds[K comparable](bounds map[K]interval, key K, bound interval) {
	if previous, exists := bounds[key]; exists {
		bound = bound.intersect(previous)
	}
	bounds[key] = bound
}

// estimateOffsets runs after the log replay. It reports whether every host has an estimate.
func (s *historySurvey) estimateOffsets() (isComplete bool) {
	referenceBounds := s.clocks[0].computeBounds()
	isComplete = true
	for _, clock := range s.clocks[1:] {
		offsetBounds := make(map[int64]interval)
		for key, own := range clock.computeBounds() {
			if reference, exists := referenceBounds[key]; exists {
				narrowBounds(offsetBounds, key.periodIndex, interval{own.start - reference.end, own.end - reference.start})
			}
		}
		for _, periodIndex := range slices.Sorted(maps.Keys(offsetBounds)) {
			bound := offsetBounds[periodIndex]
			clock.offsets = append(clock.offsets,
				clockOffset{periodIndex*samplePeriod + samplePeriod/2, (bound.start + bound.end) / 2})
		}
		isComplete = isComplete && len(clock.offsets) > 0
	}
	return isComplete
}

// convertTime returns time on the first host's clock. Interpolation keeps the mapping monotonic.
func (c *hostClock) convertTime(time int64) int64 {
	if len(c.offsets) == 0 {
		return time
	}
	index, _ := slices.BinarySearchFunc(c.offsets, time, func(o clockOffset, time int64) int { return cmp.Compare(o.time, time) })
	before, after := c.offsets[max(index-1, 0)], c.offsets[min(index, len(c.offsets)-1)]
	if before == after {
		return time + before.offset
	}
	return time + before.offset + int64(float64(after.offset-before.offset)*float64(time-before.time)/float64(after.time-before.time))
}
